//! Watching a phone.

use std::sync::Arc;

use kinfold::{JournalId, Key, Margin, Notice, OperationId, PeerKey};
use tokio::sync::Mutex;

use crate::operations::OperationState;
use crate::phone::Phone;

/// The events of one phone, from the moment of `watch`. The phone stays open for as long as the app
/// keeps this, unless it is shut down.
#[derive(uniffi::Object)]
pub struct Watcher {
    events: Mutex<kinfold::Events>,
    /// A garbage collector may free the app's `Phone` while the app only watches.
    _phone: kinfold::Phone,
}

/// Something that an app may want to show or act on.
#[derive(uniffi::Enum)]
pub enum Event {
    /// These keys were written, here or on another device.
    Changed { keys: Vec<Key> },
    /// More facts are settled. On the owner's devices, pending saves may now be acknowledged.
    Settled { journal: JournalId },
    /// A rotation, a roster change or a recovery took effect.
    Committed { journal: JournalId },
    /// An operation of this phone changed state.
    Progressed { id: OperationId, state: OperationState },
    /// The questions about this journal changed. Call `questions`.
    Asked { journal: JournalId },
    /// This phone may no longer sign for this journal, and needs a new seat.
    SeatLost { journal: JournalId },
    /// A lying guardian has caused two commits on one prior state. The journal has stopped.
    Halted { journal: JournalId },
    /// Overwritten and deleted values have begun their wait to be dropped. Call `space`.
    CompactionWaits,
    /// The journal has used four fifths of its quota. It comes once a day at most.
    SpaceLow { used_bytes: u64, quota_bytes: u64 },
    /// This device's identity will be deleted in 30 days. Tell the user, who may cancel that.
    DeletionWaits,
    /// A wait is over, and ends only with the guardians' yeses. Have the user read them the code.
    YesesNeeded { code: String },
    /// This identity has been deleted, and this phone has dropped its data.
    Deleted { journal: JournalId },
    /// More happened than can be listed, or the watcher fell behind. `changes` says which keys to read again.
    Missed,
    /// A guardian or friend of this journal has removed their phone, so its seat no longer counts.
    Revoked { journal: JournalId },
    /// Guardians of this device's identity are lost. It comes with each daily challenge.
    GuardiansLost { margin: Margin },
    /// The removal of this device of the own identity has been asked for. If that is this very
    /// phone, warn its owner: a thief may be the one who asks.
    Leaving { phone: PeerKey },
    /// This phone's recovery has all the data, which the scope `Restored` now reads.
    RecoveryWhole,
}

#[uniffi::export]
impl Phone {
    /// Starts watching. A slow watcher never holds up the phone: it gets `Missed`.
    pub fn watch(&self) -> Arc<Watcher> {
        Arc::new(Watcher { events: Mutex::new(self.0.events()), _phone: self.0.clone() })
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Watcher {
    /// Waits for the next event. There is none once the phone is shut down.
    pub async fn next(&self) -> Option<Event> {
        let mut events = self.events.lock().await;
        loop {
            if let Some(event) = for_app(events.next().await?) {
                return Some(event);
            }
        }
    }
}

fn for_app(notice: Notice) -> Option<Event> {
    let Notice::Event(event) = notice else { return Some(Event::Missed) };
    Some(match event {
        kinfold::Event::Changed(Some(keys)) => Event::Changed { keys },
        kinfold::Event::Changed(None) => Event::Missed,
        kinfold::Event::Settled(journal) => Event::Settled { journal },
        kinfold::Event::Committed { journal, .. } => Event::Committed { journal },
        kinfold::Event::Operation(id, state) => Event::Progressed { id, state: state.into() },
        kinfold::Event::Asked(journal) => Event::Asked { journal },
        kinfold::Event::SeatLost(journal) => Event::SeatLost { journal },
        kinfold::Event::Halted(journal) => Event::Halted { journal },
        kinfold::Event::CompactionWaits => Event::CompactionWaits,
        kinfold::Event::SpaceLow { used_bytes, quota_bytes } => {
            Event::SpaceLow { used_bytes, quota_bytes }
        }
        kinfold::Event::Revoked(journal) => Event::Revoked { journal },
        kinfold::Event::DeletionWaits => Event::DeletionWaits,
        kinfold::Event::YesesNeeded { code } => Event::YesesNeeded { code },
        kinfold::Event::Deleted(journal) => Event::Deleted { journal },
        kinfold::Event::GuardiansLost(margin) => Event::GuardiansLost { margin },
        kinfold::Event::Leaving(phone) => Event::Leaving { phone },
        kinfold::Event::RecoveryWhole => Event::RecoveryWhole,
        kinfold::Event::Held(..) => return None,
    })
}
