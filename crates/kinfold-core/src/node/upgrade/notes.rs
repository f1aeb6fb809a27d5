//! Reading the notes about wards that earlier releases saved.

use crate::ids::decode;
use crate::node::owner::values::wards::Note;
use crate::upgrade::tokens::take_invitation;

impl Note {
    /// Earlier releases noted invitations of their own versions, and 0.5.0 no revocations.
    pub(in crate::node) fn read(bytes: &[u8]) -> Option<Self> {
        let of_version = |version| {
            let (invitation, rest) = take_invitation(version, bytes)?;
            let revocations = if version > 1 { decode(&rest)? } else { Vec::new() };
            Some(Self { invitation, revocations })
        };
        decode(bytes).or_else(|| of_version(2)).or_else(|| of_version(1))
    }
}
