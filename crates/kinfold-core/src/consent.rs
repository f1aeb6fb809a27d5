//! When a guardian may destroy data without asking its person (R17, R18).
//!
//! Only statements that have arrived count in favour. So a lost message can delay a release or the
//! end, but never allow one.

mod answers;

use serde::{Deserialize, Serialize};

pub use self::answers::{Answers, Bar};
use crate::Role;
use crate::statement::{Letter, Topic};

/// What is known of one wait that is over.
#[derive(Clone, Debug)]
pub struct Case {
    /// Whether a quorum said yes before it began.
    pub had_yeses: bool,
    /// Whether a device has lost its seat since then, other than by replacing its own key.
    pub has_lost_device: bool,
    /// Each current device.
    pub devices: Vec<Witness>,
}

/// What one current device has said about a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witness {
    /// Whether it has signed its consent.
    pub consents: bool,
    /// Whether its app has read or saved since it heard of the wait. One in a drawer notices nothing.
    pub is_used: bool,
    /// Whether it was seated when this generation began. A thief can seat any number since.
    pub is_established: bool,
}

/// The statement in which a device gives its consents.
#[derive(Serialize, Deserialize)]
pub(crate) struct Signed(pub Vec<Consent>);

/// A device's consent to the end of one wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Consent {
    /// The epoch that the wait began.
    pub epoch: u64,
    /// A consent that is given in advance must not fit a compaction that wins in the deletion's place.
    pub deletes: bool,
    /// Whether the device's app has read or saved since it heard of the wait.
    pub is_used: bool,
}

impl Letter for Signed {
    const TOPIC: Topic = Topic(0);
    const AUTHORS: &[Role] = &[Role::Device];
}

/// The statement in which a guardian tells of its [`Bar`]s.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Barred {
    /// The waits that need its yes. This only tells the devices what to ask for.
    pub waits: Vec<u64>,
    /// Each wait that it [clears](Answers::clears), with the epoch that the last guardian change began.
    pub cleared: Vec<(u64, u64)>,
}

impl Letter for Barred {
    const TOPIC: Topic = Topic(8);
    const AUTHORS: &[Role] = &[Role::Guardian];
}

impl Case {
    /// Whether the wait may end without a second yes.
    pub fn has_consent(&self) -> bool {
        let watchers = self.devices.iter().filter(|it| it.is_established && it.is_used);
        !self.has_lost_device
            && self.devices.iter().all(|it| it.consents)
            && (self.had_yeses || watchers.count() >= 2)
    }

    /// Whether it could, if every device woke and were used.
    pub fn may_get_consent(&self) -> bool {
        let at_best = |it: &Witness| Witness { consents: true, is_used: true, ..*it };
        Self { devices: self.devices.iter().map(at_best).collect(), ..*self }.has_consent()
    }
}
