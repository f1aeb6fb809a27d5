//! What a wake came to.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Contact, JournalId};

/// What the present wake has come to so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Whether staying online is of no more use.
    pub is_over: bool,
    /// What is left if the wake ends now, with the causes that last longest first.
    pub shortfalls: Vec<Shortfall>,
}

impl Outcome {
    /// Whether, for each journal, a peer has shown in this wake that it holds what this phone does,
    /// and no peer is known to hold more. Only [guardians](crate::Completeness) can say that nothing is missing.
    pub fn is_caught_up(&self) -> bool {
        self.shortfalls.is_empty()
    }
}

/// One reason why a phone has not caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// What went wrong.
    pub cause: Cause,
    /// The relay or phone that it went wrong with, unless it lies with this phone alone.
    pub peer: Option<Contact>,
    /// The journals that it holds up.
    pub journals: Vec<JournalId>,
}

/// Why a wake left work undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Something answers at the relay's address, but not as a relay does. An overloaded relay of
    /// 0.8.0 answers the same way.
    NotARelay,
    /// What answers at the relay's address has another key.
    AnotherKey,
    /// The peer runs an older release, and needs an upgrade before the two can sync.
    AnotherVersion,
    /// The peer runs a newer release, and this app needs an upgrade before the two can sync.
    NeedsUpgrade,
    /// The phone's HTTP proxy could not be reached, or refused to connect it to the peer.
    Proxy,
    /// The relay gives the journal no mailbox without a pass, and took none that this phone has.
    NoPass,
    /// The relay's operator has banned the journal.
    Banned,
    /// The peer has no room for the journal. With no peer, this phone has none.
    Full,
    /// The peer's disk is full, whatever its limits allow. With no peer, this phone's is.
    DiskFull,
    /// The peer does not hold the journal, or does not know this phone's seat in it.
    Denied,
    /// Large values wait for an unmetered link.
    Metered,
    /// The mailbox may lack acknowledged facts, and too few guardians have filled it since.
    Refilling,
    /// This phone does not know the journal's home, and no device of the journal is known to use this relay.
    NotHome,
    /// The peer could not be reached, or its link was cut and could not be made again.
    Unreachable,
    /// The peer named facts that it could not hand over. With no peer, this phone once held facts
    /// that nobody has offered.
    Missing,
    /// Too few guardians have answered this device's challenge, or it lacks some of what they name.
    Unproven,
    /// The peer asked this phone to come back later.
    Busy,
    /// This device cancelled after it had consented, and the guardians have yet to commit that.
    LateCancel,
    /// Work was still under way.
    OutOfTime,
    /// The identity is not founded, so no peer takes its saves. They are on this phone alone.
    Draft,
    /// The peer holds another identity under this journal's id, because one draft was founded twice.
    AnotherIdentity,
}

const LATE_CANCEL: &str = "this device cancelled after a consent or an approval, so that can come too \
                           late until the guardians have committed it";

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(Contact { key, address }) = &self.peer else {
            return f.write_str(match self.cause {
                Cause::Full => "this phone has no room for some facts",
                Cause::DiskFull => "this phone's disk is too full for some facts",
                Cause::Missing => "this phone once held facts that no peer has offered",
                Cause::LateCancel => LATE_CANCEL,
                Cause::Draft => "the saves are on this phone alone until the identity is founded",
                Cause::OutOfTime => "time ran out with work left",
                Cause::Unproven => "no quorum of guardians has shown yet that nothing is missing",
                _ => "this phone knows no relay or phone that it could reach",
            });
        };
        let peer = address.as_ref().map_or(format!("{key:.8}"), |at| format!("{key:.8}@{at}"));
        match self.cause {
            Cause::NotARelay => write!(
                f,
                "what answers for {peer} is not a relay, or is an overloaded one of 0.8.0"
            ),
            Cause::AnotherKey => write!(f, "what answers for {peer} has another key"),
            Cause::AnotherIdentity => {
                write!(f, "{peer} holds another identity, because one draft was founded twice")
            }
            Cause::AnotherVersion => {
                write!(f, "{peer} is older than this app, and needs an upgrade")
            }
            Cause::NeedsUpgrade => write!(f, "this app is older than {peer}, and needs an upgrade"),
            Cause::Proxy => write!(f, "the proxy is unreachable, or refuses to connect to {peer}"),
            Cause::NoPass => {
                write!(f, "{peer} needs a pass from its operator before it holds this journal")
            }
            Cause::Banned => write!(f, "the operator of {peer} has banned this journal"),
            Cause::Full => write!(f, "{peer} is full"),
            Cause::DiskFull => write!(f, "the disk of {peer} is full"),
            Cause::Denied => write!(f, "{peer} holds no such journal for this phone"),
            Cause::Metered => {
                write!(f, "large values to or from {peer} wait for an unmetered link")
            }
            Cause::Refilling => {
                write!(f, "{peer} is out of date until more of the journal's phones have synced")
            }
            Cause::NotHome => write!(
                f,
                "no device of the journal's owner is known to use {peer}. If this lasts, ask the \
                 owner for a new invitation, which names the right relays"
            ),
            Cause::Unreachable => write!(f, "{peer} is unreachable"),
            Cause::Missing => write!(f, "{peer} named facts that it cannot hand over yet"),
            Cause::Unproven => write!(f, "{peer} has not shown that nothing is missing"),
            Cause::Busy => write!(f, "{peer} is busy"),
            Cause::LateCancel => f.write_str(LATE_CANCEL),
            Cause::Draft => write!(
                f,
                "the saves are on this phone alone: {peer} takes none until the identity is founded"
            ),
            Cause::OutOfTime => write!(f, "time ran out with work left with {peer}"),
        }
    }
}
