//! What people pass by hand: invitations, acceptances, recovery links and requests.

use kinfold_core::{Acceptance, Invitation, PeerKey, RecoveryLink, Request};
use serde::{Deserialize, Serialize};

/// Something that one phone's user hands to another's. It never holds journal data or votes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Letter {
    /// The sender.
    pub from: String,
    /// The receiver.
    pub to: String,
    pub(super) body: Body,
}

impl Letter {
    /// The answer that the sender gets when the receiver is lost, if the sender waits for one.
    pub fn bounce(self) -> Option<Self> {
        let waits = matches!(self.body, Body::Ask(_, Ask::Join { .. } | Ask::Link));
        let body = Body::Reply(Reply::Unable(super::LOST.into()));
        waits.then_some(Self { from: self.to, to: self.from, body })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// About the identity of this name.
    Ask(String, Ask),
    Reply(Reply),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Ask {
    /// Accept this invitation, unless you are among `seated` and can still use your seat.
    Join { invitation: Box<Invitation>, seated: Vec<PeerKey> },
    /// Give me a recovery link.
    Link,
    /// Approve this request. There is no reply.
    Approve(Box<Request>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Accepted(Box<Acceptance>),
    Seated(PeerKey),
    Link(Box<RecoveryLink>),
    Unable(String),
}
