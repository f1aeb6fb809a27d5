//! Telling apart the identities that share a journal's id.
//!
//! A founder whose disk is put back to her draft can sign a second genesis, with the same seats. No receipt
//! names its genesis, so the replicas of one must take nothing from those of the other. Each side therefore names
//! its identity ahead of an answer that may bring goods, and ahead of the goods that a phone sends unasked.

use crate::chain::Beginning;
use crate::journal::Journal;
use crate::wire::{Digest, Message};
use crate::{Hash, IdentityId};

impl IdentityId {
    /// What stands for it in [`Message::Identity`].
    pub(crate) fn short_name(self) -> Digest {
        Hash(self.0).short().to_le_bytes()
    }
}

impl Journal {
    /// The identity that its genesis makes, if it has one.
    pub fn identity(&self) -> Option<IdentityId> {
        (self.root.chain > 0).then_some(self.epoch.identity)
    }

    /// Appends its identity to a frame. Unasked goods must follow in the same one.
    pub fn name_identity(&self, out: &mut Vec<u8>) {
        if let Some(identity) = self.identity() {
            Message::Identity(identity.short_name()).write(out);
        }
    }
}

impl Message {
    /// The short name of the identity that its sender holds, if it shows that.
    pub fn identity(&self) -> Option<Digest> {
        match self {
            Self::Identity(name) => Some(*name),
            Self::Commit(0, beginning) => match &**beginning {
                Beginning::Genesis(genesis) => Some(genesis.identity().short_name()),
                Beginning::Commit(_) => None,
            },
            _ => None,
        }
    }
}

/// Whether a peer that has named `theirs` holds another identity than `ours`.
pub(crate) fn is_another_identity(ours: Option<IdentityId>, theirs: Option<Digest>) -> bool {
    ours.zip(theirs).is_some_and(|(ours, theirs)| ours.short_name() != theirs)
}
