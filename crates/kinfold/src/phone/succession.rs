//! A successor, for an identity that has lost its quorum or whose journal has halted.

use kinfold_core::{FormerJournal, Invitation, Succeeded, Succession};

use super::{Phone, forward};

impl Phone {
    forward! {
        by call_to_read;
        /// The journal of the identity that this phone's own succeeds, until it is abandoned.
        fn former_journal() -> Option<FormerJournal>;
        /// What this phone knows of the identity that `invitation` claims to succeed, if any.
        fn succession_of(invitation: &Invitation) -> Option<Succession>;
    }

    forward! {
        by call;
        /// Makes a new identity as a draft, with a copy of each value of this phone's present one.
        /// On a phone that keeps a former identity already, it copies what has not been copied yet.
        /// Unless `partial`, it is refused if this phone knows of a save that it lacks, or has an open cancel.
        fn succeed(partial: bool) -> Succeeded;
        /// Gives up the former identity, once its successor is founded. Unless `partial`, all that
        /// this phone holds of it must have been copied, the copies acknowledged, and its cancel committed.
        fn abandon_former(partial: bool) -> ();
    }
}
