//! The journal's quota: `space` and `compact`.

use indicatif::HumanBytes;
use kinfold::Operation;

use super::operations::Waiting;
use crate::arguments::Globals;
use crate::control::Client;
use crate::failure::Result;
use crate::output::{Report, wall_s, when};

#[derive(clap::Args)]
pub struct Compact {
    /// Keep the values that wait to be dropped, for at least 90 more days
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    waiting: Waiting,
}

impl Compact {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let operation = if self.cancel { Operation::CancelCompactions } else { Operation::Compact };
        self.waiting.run(globals, operation)
    }
}

pub fn show(globals: &Globals) -> Result<Report> {
    let space = globals.phone()?.space()?;
    let [used, quota, reclaimable, waiting] =
        [space.used_bytes, space.quota_bytes, space.reclaimable_bytes, space.waiting_bytes]
            .map(HumanBytes);
    let release = space.release_s.map(|at_s| {
        format!("Of those, {waiting} wait to be dropped. The first can go {}.", end_of_wait(at_s))
    });
    Ok(Report::new(space)
        .line(format!("{used} of {quota} are used."))
        .line(format!("Overwritten and deleted values take {reclaimable}."))
        .lines(release)
        .hint_if(space.reclaimable_bytes > 0, if space.frees_unasked { UNASKED } else { ASKED }))
}

const UNASKED: &str = "They go by themselves after 90 days, if two devices are in use and all wake. \
    `kinfold compact` makes that 30, and `kinfold compact --cancel` starts the wait again.";
const ASKED: &str = "They go only with your guardians' yeses, because fewer than two devices were \
    seated at the last guardian change. This device asks from three fifths of the quota, and \
    `kinfold compact` asks now. After adding a device, run `kinfold guardians deal`.";

/// When a release or a deletion will come whose wait is over `at_s`, or what it still waits for.
pub fn end_of_wait(at_s: u64) -> String {
    if at_s > wall_s() {
        return when(Some(at_s));
    }
    "once the devices have consented or the guardians have said yes again (a device's objection \
     holds that back, and so does a yes to a recovery in the last 30 days)"
        .into()
}

/// The code that this device's owner must read to the guardians. Questions cost less to read than a status.
pub fn release_code(phone: &mut Client) -> Result<Option<String>> {
    let Some(own) = phone.own_journal()? else { return Ok(None) };
    if phone.questions()?.iter().all(|it| it.journal != own) {
        return Ok(None);
    }
    Ok(phone.status(own)?.release_code)
}
