//! What the audit makes of three disks that a test fills by hand.

use super::*;
use crate::chain::Beginning;
use crate::journal::tests::People;
use crate::journal::{Admission, Verdict};

struct Sites {
    people: People,
    disks: [MemoryDisk; SITES],
    copies: Copies,
}

impl Sites {
    fn new() -> Self {
        let (people, disks) = (People::new(1), <[MemoryDisk; SITES]>::default());
        let mut copies = Copies::new(people.id);
        for (site, disk) in disks.iter().enumerate() {
            copies.watch((site, site), disk.clone());
            copies.set_owing(site, true);
        }
        Self { people, disks, copies }
    }

    /// Has a site store and sync the genesis and `goods`, and returns its digest.
    fn sync(&mut self, site: usize, goods: &[&Message]) -> Digest {
        let (id, depot) = (self.people.id, StoreDepot::new(self.disks[site].store()).unwrap());
        let mut rows = Rows::new(depot.open(Bin::Mailbox(id)).unwrap());
        let mut journal = Journal::load(&mut rows, id).unwrap();
        let genesis = Beginning::Genesis(self.people.genesis.clone());
        journal.offer_beginning(&mut rows, 0, &genesis, || 1).unwrap();
        for goods in goods {
            let verdict = match goods {
                Message::Run(run) => {
                    journal.offer_run(&mut rows, run.clone(), run.ids(id), Admission::UNLIMITED)
                }
                Message::Statement(statement) => journal.offer_statement(&mut rows, statement),
                _ => unreachable!(),
            };
            assert_eq!(verdict, Ok(Verdict::Stored));
        }
        journal.save(&mut rows).and_then(|()| rows.commit()).unwrap();
        depot.sync().unwrap();
        self.copies.follow(site, false, 1);
        journal.digest()
    }

    fn wipe(&mut self, site: usize) {
        self.disks[site].wipe();
        self.copies.follow(site, true, 1);
    }

    /// The first facts of a log, as one run.
    fn facts(&self, count: u8) -> Message {
        Message::Run(self.people.run(0, None, &[], &Vec::from_iter(0..count)).0)
    }

    fn lacks(&self, digest: Digest, item: ItemId) -> bool {
        self.copies.lacks(self.copies.state_of(digest).unwrap(), item)
    }
}

#[test]
fn facts_that_are_cut_anew_were_synced_where_they_were_before_a_loss() {
    for (holders, is_safe) in [(&[0, 1][..], true), (&[0], false)] {
        let mut sites = Sites::new();
        let [three, four, five] = [3, 4, 5].map(|count| sites.facts(count));
        sites.copies.note(&four);
        let before = holders.iter().map(|site| sites.sync(*site, &[&four])).last().unwrap();
        holders.iter().for_each(|site| sites.wipe(*site));
        let after = sites.sync(0, &[]);

        let [old, new] = [three, five].map(|run| sites.copies.note(&run));
        assert_eq!([old, new].map(|item| sites.copies.is_safe(item)), [is_safe, false]);
        assert_eq!([old, new].map(|item| sites.lacks(before, item)), [false, true]);
        assert_eq!([old, new].map(|item| sites.lacks(after, item)), [true, true]);
    }
}

#[test]
fn a_receipt_that_is_passed_over_for_want_of_its_facts_is_not_held() {
    let mut sites = Sites::new();
    let (run, head) = sites.people.run(0, None, &[], &[1]);
    let receipt = |version, heads| Message::Statement(sites.people.receipt(0, 0, version, heads));
    let (run, older, later) = (Message::Run(run), receipt(1, &[head]), receipt(2, &[]));
    let item = sites.copies.note(&older);
    for site in [0, 1] {
        let digest = sites.sync(site, &[&later]);
        assert!(sites.lacks(digest, item) && sites.copies.is_early(site, item));
    }
    for site in [0, 1] {
        assert!(!sites.copies.is_safe(item));
        let digest = sites.sync(site, &[&run, &older]);
        assert!(!sites.lacks(digest, item));
    }
    assert!(sites.copies.is_safe(item) && !sites.copies.items[item].was_refused);
}

#[test]
fn a_salvage_is_seen_though_its_mailbox_is_whole_again_at_the_next_sync() {
    let mut sites = Sites::new();
    let facts = sites.facts(3);
    let item = sites.copies.note(&facts);
    (0..SITES).for_each(|site| _ = sites.sync(site, &[&facts]));
    let sound = sites.disks[0].snapshot();
    for site in [0, 1] {
        sites.disks[site].rot(0).unwrap();
        sites.copies.follow(site, false, 2);
    }
    sites.disks[0].restore_blocks(&sound);
    (0..SITES).for_each(|site| sites.copies.follow(site, false, 3));

    let since = |tick| [0, 1, 2].map(|site| sites.copies.has_salvaged_since(site, tick));
    assert_eq!([3, 4].map(since), [[true, false, false], [false; 3]]);
    assert_eq!(sites.copies.items[item].lost, None);
}
