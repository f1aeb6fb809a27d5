//! How long a lone relay lets work gather between two syncs.

use super::{NOW_S, found, make, open};
use crate::Time;
use crate::memory::MemoryDisk;

/// The pause after 20 saves at one instant, which take turns among so many journals.
fn pause_ms(journals: usize) -> u64 {
    let mailboxes = open(&MemoryDisk::default()).0;
    let mut band = found(&mailboxes, 2);
    for turn in 0..20 {
        make(&mailboxes, band.save(|journal| (journal == turn % journals).into())).unwrap();
    }
    mailboxes.commit_pause_ms(Time::at(NOW_S))
}

#[test]
fn a_crowds_saves_wait_for_each_other_but_one_journals_never_do() {
    assert_eq!(pause_ms(1), 0);
    assert!(pause_ms(2) > 0);
}
