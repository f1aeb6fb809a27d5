//! The journal's quota: `space` and `compact`.

use indicatif::HumanBytes;
use kinfold::Operation;

use super::operations::Waiting;
use crate::arguments::Globals;
use crate::failure::Result;
use crate::output::{Report, when};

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
        format!("Of those, {waiting} wait to be dropped. The first wait ends {}.", when(Some(at_s)))
    });
    Ok(Report::new(space)
        .line(format!("{used} of {quota} are used."))
        .line(format!("Overwritten and deleted values take {reclaimable}."))
        .lines(release)
        .hint_if(
            space.reclaimable_bytes > 0,
            "They go by themselves after 90 days. `kinfold compact` makes that 30, and `kinfold compact --cancel` starts the wait again.",
        ))
}
