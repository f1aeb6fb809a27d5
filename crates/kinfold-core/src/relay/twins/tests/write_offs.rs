//! Mailboxes that reach a cell only after it has written off its disks.

use super::certainty::OUT_MS;
use super::*;
use crate::memory::Snapshot;

impl Trio {
    /// A cell that has lost all three disks, and what C's was before a save.
    fn after_total_loss(people: &People) -> (Self, Snapshot) {
        let mut trio = Self::with(people);
        let old = trio.disks[2].snapshot();
        assert!(trio.upload(A, people, [save(people, 0, None, 1).0]));
        Site::ALL.into_iter().for_each(|site| trio.kill(site));
        trio.disks.iter().for_each(MemoryDisk::wipe);
        Site::ALL.into_iter().for_each(|site| trio.start(site));
        trio.run(2 * OUT_MS);
        assert_eq!(trio.certainties(), [Sure; 3]);
        (trio, old)
    }
}

#[test]
fn what_an_old_disk_brings_back_later_is_lost_until_its_guardians_have_filled_it() {
    let people = People::new(1);
    let (mut trio, old) = Trio::after_total_loss(&people);
    Site::ALL.into_iter().for_each(|site| trio.kill(site));
    trio.disks[2].restore_data(&old);
    Site::ALL.into_iter().for_each(|site| trio.start(site));
    // It is asked before it has caught up, so only that round can tell it.
    [A, C].into_iter().for_each(|site| trio.rejoin(site));
    assert!(trio.doubts(C, &people));
    [(A, B), (A, C), (B, C)].into_iter().for_each(|(one, other)| trio.link(one, other));
    trio.run(OUT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert_eq!(trio.gaps_everywhere(&people), [Some(Gap::Lost); 3]);
    (0..3).for_each(|index| trio.witness(C, &people, index, Vec::new()));
    assert_eq!(trio.gaps_everywhere(&people), [None; 3]);
}

#[test]
fn a_journal_that_is_founded_afterwards_is_current_and_the_only_one_that_counts() {
    let (mut trio, others) = (Trio::after_total_loss(&People::new(1)).0, People::new(2));
    trio.found(&others);
    assert_eq!(trio.gaps_everywhere(&others), [None; 3]);
    let relay = trio.relay(B).mailboxes();
    assert_eq!((relay.journal_count(), relay.next_journal(None)), (Ok(1), Ok(Some(others.id))));
}

#[test]
fn partitions_that_move_and_those_that_stay_each_get_a_placard() {
    let people = People::new(1);
    let (mut trio, _) = Trio::after_total_loss(&people);
    let counts = |trio: &mut Trio| {
        Site::ALL.map(|site| trio.relay(site).mailboxes().depot.mailbox_count().unwrap())
    };
    assert_eq!(counts(&mut trio), [1; 3]);
    trio.give_away(&people, crate::layout::Stage::Copying);
    assert_eq!(counts(&mut trio), [4; 3]);
}

#[test]
fn a_backup_has_no_placard() {
    let (mut trio, others) = (Trio::after_total_loss(&People::new(1)).0, People::new(2));
    trio.found(&others);
    assert_eq!(trio.list(A, super::backups::ALL).ids, [others.id].into());
}
