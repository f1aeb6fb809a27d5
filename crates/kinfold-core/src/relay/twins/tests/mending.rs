//! Damage is mended from twins, whatever else goes on.

use super::certainty::OUT_MS;
use super::*;
use crate::journal::Journal;
use crate::layout::{Move, Partition, Partitions, Stage};
use crate::relay::Bin;
use crate::rows::{RowKey, Table};

impl Trio {
    /// Has the journal's partition be at that stage of a move to a second cell, which never starts.
    pub(super) fn give_away(&mut self, people: &People, stage: Stage) {
        let relays = (0..6).map(|it| (PeerKey([it + 1; 32]), format!("host-{it}:1")));
        let (mut plan, going) = (Plan::in_turn(2, relays), Partition::of(&people.id.0));
        let (staying, partitions) =
            (Partition::all().filter(|it| *it != going), Partitions::runs([going]));
        let holding = |cell, partitions| crate::layout::Holding { partitions, cell, generation: 1 };
        plan.holdings = Partitions::runs(staying).into_iter().map(|it| holding(0, it)).collect();
        plan.holdings.push(holding((stage == Stage::HandedOver).into(), partitions[0]));
        plan.moving = Some(Move { number: 2, partitions, from: 0, to: 1, stage });
        let layout =
            Layout::sign(3, plan, PeerKey([0xee; 32]), &SigningSecret::from_bytes([9; 32]));
        self.layout = Arc::new(layout.unwrap());
        Site::ALL.into_iter().for_each(|site| self.restart(site));
        self.run(MOMENT_MS);
    }

    /// Spoils the row of the disk in `site` that has this key, or the last that begins with it.
    fn rot(&mut self, site: Site, key: &[u8]) {
        let disk = &self.disks[site.index()];
        let rows = disk.snapshot();
        let place = rows.rows().enumerate().filter(|(_, row)| row.0.starts_with(key)).last();
        disk.rot(place.unwrap().0 as u64);
    }

    fn tend(&mut self, site: Site) {
        let now = self.now();
        self.relay(site).mailboxes().tend(now).unwrap();
    }
}

#[test]
fn a_former_relay_refills_a_damaged_mailbox_and_confirms_nothing_after_the_handover() {
    for stage in [Stage::Leaving, Stage::HandedOver] {
        let people = People::new(1);
        let (mut trio, head) = Trio::with_save(&people);
        trio.give_away(&people, stage);
        trio.damage(A, &people);
        let phone = trio.give(A, &people, [save(&people, 1, None, 1).0]);
        trio.run(2 * OUT_MS);
        assert_eq!(trio.figures(A).damaged_mailboxes, 0, "{stage:?}");
        assert!(trio.holds(A, &people, head) && !trio.is_confirmed(phone));
    }
}

#[test]
fn a_damaged_list_of_seats_is_made_again() {
    let people = People::new(1);
    let (mut trio, phone) = (Trio::with(&people), guardian(&people, 0));
    trio.rot(A, &StoreDepot::prefix(Bin::Seats(phone)));
    let seats = |trio: &mut Trio| {
        trio.relay(A).mailboxes().depot.seats(phone, JournalId([0; 32]), 9).unwrap()
    };
    assert_eq!(seats(&mut trio), []);
    (0..2).for_each(|_| trio.tend(A));
    assert_eq!(seats(&mut trio), [people.id]);
}

#[test]
fn a_full_relay_takes_the_commits_that_come_with_facts() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.isolate(C);
    trio.full[2].store(true, SeqCst);
    let (goods, epoch) = agreement(&people, &people.genesis.begin().unwrap(), Change::Delete);
    assert!(trio.upload(A, &people, goods.into_iter().chain([save(&people, 0, None, 1).0])));
    trio.rejoin(C);
    trio.fetch(A, &people);
    let (now, relay) = (trio.now(), trio.relay(C).mailboxes());
    let number = relay.look_into(people.id, now, |_, it| Ok(it.journal.epoch.number));
    assert_eq!(number, Ok(Some(epoch.number)));
}

#[test]
fn a_save_outlasts_damage_to_other_rows_on_both_relays_that_have_it() {
    // The saves that rot on A and on B. C has only the first.
    for (rotten, is_c_away) in [([0, 0], false), ([1, 2], false), ([2, 1], true)] {
        let people = People::new(1);
        let (mut trio, first) = Trio::with_save(&people);
        trio.run(2 * OUT_MS);
        trio.isolate(C);
        let mut heads = vec![first];
        for body in 2..5 {
            let (goods, head) = save(&people, 0, heads.last().copied(), body);
            assert!(trio.upload(A, &people, [goods]));
            heads.push(head);
        }
        trio.run(2 * OUT_MS);
        for (site, save) in [A, B].into_iter().zip(rotten) {
            let row = RowKey::new(1, Table::Segment).index(0).number(heads[save].seq);
            trio.rot(site, &[StoreDepot::prefix(Bin::Mailbox(people.id)), row.into()].concat());
            trio.damage(site, &people);
        }
        (!is_c_away).then(|| trio.rejoin(C));
        trio.run(4 * OUT_MS);
        let copies = if is_c_away { 2 } else { 3 };
        assert_eq!(trio.synced_copies(&people, heads[3]), copies, "{rotten:?}");
        assert!(trio.doubts(A, &people), "nothing shows that this was all");
        for site in [A, B] {
            let (now, relay) = (trio.now(), trio.relay(site).mailboxes());
            let tails = relay.look_into(people.id, now, |_, it| Ok(it.journal.tails().count()));
            assert_eq!(tails, Ok(Some(0)));
        }
    }
}

/// A small mailbox is all in the layers of its head, of which each is a change to those before.
#[test]
#[should_panic = "the save is gone"]
fn known_issue_a_save_outlasts_damage_to_the_summary_on_both_relays_that_have_it() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    trio.isolate(C);
    assert!(trio.upload(A, &people, [goods]));
    for site in [A, B] {
        let row = Journal::root_key(people.id);
        trio.rot(site, &[StoreDepot::prefix(Bin::Mailbox(people.id)), row.into()].concat());
        trio.damage(site, &people);
    }
    trio.run(2 * OUT_MS);
    assert!(trio.synced_copies(&people, head) > 0, "the save is gone");
}
