//! Damage is mended from twins, whatever else goes on.

use super::certainty::OUT_MS;
use super::objects::{HAUL_MS, with_bucket};
use super::*;
use crate::ids::{decode, encode};
use crate::journal::{Away, Journal, Segment};
use crate::layout::{Move, Partition, Partitions, Stage};
use crate::relay::mailbox::{Replica, rebuild};
use crate::relay::{BanOrder, Bin, Depot, Remains, forgetting};
use crate::rows::{RowKey, Rows, Table};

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
            trio.fail_read(site, &people);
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

/// The goods of a second epoch and a save in it, which A and B confirm while C is away.
fn later_save(trio: &mut Trio, people: &People) -> Head {
    let (goods, _) = agreement(people, &people.genesis.begin().unwrap(), Change::Rotate);
    let (run, head) = save(people, 0, None, 1);
    trio.isolate(C);
    assert!(trio.upload(A, people, goods.into_iter().chain([run])));
    head
}

fn epoch_at(trio: &mut Trio, site: Site, people: &People) -> Option<u64> {
    let (now, relay) = (trio.now(), trio.relay(site).mailboxes());
    relay.look_into(people.id, now, |_, it| Ok(it.journal.epoch.number)).unwrap()
}

#[test]
fn a_save_outlasts_damage_to_any_other_row_on_both_relays_that_have_it() {
    let people = People::new(1);
    let prefix = StoreDepot::prefix(Bin::Mailbox(people.id));
    let is_kept = |key: &[u8]| {
        let commit = Vec::from(RowKey::new(1, Table::Beginning).number(1));
        Bin::Mailbox(people.id).log_of(key).is_some() || key == commit
    };
    let mut trio = Trio::with(&people);
    later_save(&mut trio, &people);
    let disk = trio.disks[0].snapshot();
    let keys = disk.rows().filter_map(|row| row.0.strip_prefix(&prefix[..]));
    let keys = Vec::from_iter(keys.filter(|key| !is_kept(key)));
    // Each by itself, then all of them, and then none though a read fails.
    for rotten in keys.chunks(1).chain([&keys[..], &[]]) {
        let mut trio = Trio::with(&people);
        let head = later_save(&mut trio, &people);
        for site in [A, B] {
            let disk = &trio.disks[site.index()];
            let is_rotten = |key: &[u8]| rotten.iter().any(|it| key == [&prefix, *it].concat());
            for (place, _) in (0..).zip(disk.snapshot().rows()).filter(|it| is_rotten(it.1.0)) {
                disk.rot(place);
            }
            trio.fail_read(site, &people);
            let now = trio.now();
            trio.relay(site).mailboxes().sync(now).unwrap();
        }
        [A, B].into_iter().for_each(|site| trio.restart(site));
        trio.run(2 * OUT_MS);
        assert_eq!(trio.synced_copies(&people, head), 3, "{rotten:?}");
        assert_eq!(epoch_at(&mut trio, C, &people), Some(1), "{rotten:?}");
        assert!(trio.doubts(A, &people), "nothing shows that this was all");
    }
}

#[test]
fn a_ban_drops_what_is_left_of_a_mailbox_without_its_genesis() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.isolate(A);
    let genesis = RowKey::new(1, Table::Beginning).number(0).into();
    trio.rot(A, &[StoreDepot::prefix(Bin::Mailbox(people.id)), genesis].concat());
    trio.fail_read(A, &people);
    let (now, relay) = (trio.now(), trio.relay(A).mailboxes());
    let tails = relay.look_into(people.id, now, |mailbox, Replica { journal, rows, .. }| {
        let (before, order) = (journal.tails().count(), BanOrder { is_banned: true, given_ms: 1 });
        mailbox.set_banned((journal, rows), (relay, now), order)?;
        Ok((before, rows.first_bytes(&RowKey::journal(1), &RowKey::journal(9))?.is_some()))
    });
    assert_eq!(tails, Ok(Some((1, false))));
}

#[test]
fn a_garbled_scrap_costs_only_itself_and_what_follows_from_it() {
    let (people, mut trio) = (People::new(1), Trio::new());
    let (bin, saves) = (Bin::Mailbox(people.id), [0, 1].map(|it| save(&people, it, None, 1)));
    let all = saves.each_ref().map(|it| it.1);
    trio.found(&people);
    assert!(trio.upload(A, &people, saves.map(|it| it.0)));
    let mut rows = trio.relay(A).mailboxes().depot.open(bin).unwrap();
    let mut sound = rows.scan(&[], &[u8::MAX], 99).unwrap();
    sound.retain(|(key, _)| bin.is_signed(key));
    let first = sound.iter().position(|(key, _)| bin.log_of(key).is_some()).unwrap();
    let mut left = 0;
    for at in 0..sound[first].1.len() {
        let (mut scraps, disk) = (sound.clone(), MemoryDisk::default());
        scraps[first].1[at] ^= 1;
        rebuild(people.id, Remains { rows: disk.store(), scraps }).unwrap();
        let rows = &mut Rows::new(disk.store());
        let mut journal = Journal::load(rows, people.id).unwrap();
        forgetting::take_back_tail(&mut journal, rows).unwrap();
        let tips = journal.tips();
        assert!(tips.contains(&all[1]) && tips.iter().all(|it| all.contains(it)), "{at}");
        left += journal.tails().count();
    }
    assert!(left <= 1, "only one that names an unknown device may stay, but {left} have");
}

/// Rebuilds the mailbox in `site` from nothing but scraps, in which `garble` has changed the last place of each run.
fn leave_scraps(trio: &mut Trio, site: Site, people: &People, garble: fn(&mut Away)) {
    trio.kill(site);
    let (bin, disk) = (Bin::Mailbox(people.id), &trio.disks[site.index()]);
    let depot = StoreDepot::new(disk.store()).unwrap();
    let mut scraps = depot.open(bin).unwrap().scan(&[], &[u8::MAX], 999).unwrap();
    scraps.retain(|(key, _)| bin.is_signed(key));
    for (_, row) in scraps.iter_mut().filter(|(key, _)| bin.log_of(key).is_some()) {
        let mut segment: Segment = decode(row).unwrap();
        let Some(FactBody::Away(place)) = segment.run.bodies.last_mut() else {
            panic!("not hauled")
        };
        garble(place);
        *row = encode(&segment);
    }
    depot.forget(bin).unwrap();
    rebuild(people.id, Remains { rows: depot.open(bin).unwrap(), scraps }).unwrap();
    depot.sync().unwrap();
    drop(depot);
    trio.start(site);
    trio.fail_read(site, people);
    // It takes back what it can before any twin has given it a row.
    let (now, relay) = (trio.now(), trio.relay(site).mailboxes());
    relay.locked(people.id, |mailbox| mailbox.read_again(relay, now)).unwrap();
}

#[test]
fn a_scraps_places_count_only_once_the_bucket_has_shown_them_to_be_sound() {
    let garblers = [
        (&[A][..], (|place| place.at += 1) as fn(&mut Away)),
        (&[A], |place| place.bytes -= 1),
        (&[A], |place| place.object[0] ^= 1),
        (&Site::ALL, |_| ()),
    ];
    for (case, (sites, garble)) in garblers.into_iter().enumerate() {
        let people = People::new(1);
        let ((mut trio, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
        trio.give(B, &people, goods);
        trio.run(HAUL_MS);
        let objects = bucket.state().objects.clone();
        sites.iter().for_each(|site| leave_scraps(&mut trio, *site, &people, garble));
        trio.run(HAUL_MS);
        let phone = trio.fetch(A, &people);
        assert!(trio.was_shown(phone, &people, head), "{case}");
        let (now, relay) = (trio.now(), trio.relay(A).mailboxes());
        let tails = relay.look_into(people.id, now, |_, it| Ok(it.journal.tails().count()));
        assert_eq!(tails, Ok(Some(0)), "{case}");
        assert!(bucket.state().objects == objects, "{case}");
    }
}

#[test]
fn what_was_salvaged_waits_while_there_is_no_room_to_write_it_anew() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.isolate(A);
    trio.fail_read(A, &people);
    for is_full in [true, false] {
        trio.full[0].store(is_full, SeqCst);
        let (now, relay) = (trio.now(), trio.relay(A).mailboxes());
        relay.locked(people.id, |mailbox| mailbox.read_again(relay, now)).unwrap();
        let tips = relay.look_into(people.id, now, |_, it| Ok(it.journal.tips().len()));
        assert_eq!(tips, Ok(Some(usize::from(!is_full))));
    }
}

impl Trio {
    fn set_full(&mut self, sites: &[Site], is_full: bool) {
        sites.iter().for_each(|site| self.full[site.index()].store(is_full, SeqCst));
    }
}

#[test]
fn a_save_outlasts_a_failed_read_on_both_relays_that_have_it_though_their_disks_are_full() {
    for restarts in [false, true] {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        let head = later_save(&mut trio, &people);
        trio.set_full(&[A, B], true);
        [A, B].into_iter().for_each(|site| trio.fail_read(site, &people));
        trio.run(2 * OUT_MS);
        restarts.then(|| [A, B].map(|site| trio.restart(site)));
        trio.set_full(&[A, B], false);
        trio.rejoin(C);
        trio.run(4 * OUT_MS);
        assert_eq!(trio.synced_copies(&people, head), 3, "the save is gone");
        assert_eq!(Site::ALL.map(|site| trio.figures(site).damaged_mailboxes), [0; 3]);
    }
}

#[test]
fn a_mailbox_that_waits_for_room_counts_as_no_copy() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let head = later_save(&mut trio, &people);
    trio.set_full(&[A], true);
    trio.fail_read(A, &people);
    trio.run(2 * OUT_MS);
    assert_eq!(trio.figures(A).damaged_mailboxes, 1);
    assert!(!trio.upload(B, &people, [save(&people, 0, None, 1).0]));
    trio.rejoin(C);
    trio.run(2 * OUT_MS);
    let phone = trio.fetch(C, &people);
    assert!(trio.was_shown(phone, &people, head), "the other two go on");
}

/// Whether B catches up after a restart, once A has met rot on a full disk while `meanwhile` was so.
fn catches_up_beside_rot_on_a_full_disk(meanwhile: fn(&mut Trio)) -> bool {
    let people = People::new(1);
    let (mut trio, head) = Trio::with_save(&people);
    trio.set_full(&[A], true);
    meanwhile(&mut trio);
    trio.run(2 * OUT_MS);
    trio.fail_read(A, &people);
    [A, B].into_iter().for_each(|site| trio.link(site, C));
    trio.run(2 * OUT_MS);
    // A mailbox that is dropped frees the room that its refill takes.
    let is_closed = trio.relay(A).mailboxes().closed.has(people.id);
    trio.set_full(&[A], is_closed);
    trio.run(2 * OUT_MS);
    trio.restart(B);
    trio.run(4 * OUT_MS);
    assert!(trio.synced_copies(&people, head) >= 2);
    trio.figures(B).certainty == Certainty::Sure && !trio.doubts(B, &people)
}

#[test]
fn a_twin_catches_up_beside_a_full_relay_that_has_met_rot_while_both_twins_were_well() {
    assert!(catches_up_beside_rot_on_a_full_disk(|_| ()));
}

#[test]
#[should_panic = "it stays unsure"]
fn known_issue_a_twin_catches_up_beside_a_closed_mailbox() {
    assert!(catches_up_beside_rot_on_a_full_disk(|trio| trio.isolate(C)), "it stays unsure");
}

#[test]
fn a_full_relay_keeps_a_damaged_mailbox_for_good_if_a_twin_was_away_or_full() {
    let troubles: [fn(&mut Trio); 2] = [|it| it.isolate(C), |it| it.set_full(&[C], true)];
    for trouble in troubles {
        let people = People::new(1);
        let (mut trio, _) = Trio::with_save(&people);
        trio.set_full(&[A], true);
        trouble(&mut trio);
        trio.fetch(B, &people);
        trio.run(2 * OUT_MS);
        trio.fail_read(A, &people);
        trio.set_full(&[C], false);
        trio.rejoin(C);
        trio.run(4 * OUT_MS);
        assert!(trio.relay(A).mailboxes().closed.has(people.id));
    }
}

#[test]
fn what_was_salvaged_gives_way_to_no_upload_on_a_disk_that_has_filled_since() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let head = later_save(&mut trio, &people);
    [A, B].into_iter().for_each(|site| trio.fail_read(site, &people));
    trio.set_full(&[A, B], true);
    for site in [A, B] {
        assert!(!trio.upload(site, &people, [save(&people, 0, None, 2).0]));
    }
    trio.run(2 * OUT_MS);
    trio.set_full(&[A, B], false);
    trio.run(2 * OUT_MS);
    assert_eq!(trio.synced_copies(&people, head), 2);
}

#[test]
fn a_restart_does_not_hide_rot_that_has_waited_for_room() {
    let people = People::new(1);
    let (mut trio, head) = Trio::with_save(&people);
    trio.run(2 * OUT_MS);
    // All that a restart leaves of it is the disk's note.
    trio.relay(A).mailboxes().note_damage(people.id).unwrap();
    let row = RowKey::new(1, Table::Segment).index(0).number(head.seq);
    trio.rot(A, &[StoreDepot::prefix(Bin::Mailbox(people.id)), row.into()].concat());
    trio.run(2 * OUT_MS);
    let mut rows = trio.relay(A).mailboxes().depot.open(Bin::Mailbox(people.id)).unwrap();
    assert!(rows.scan(&[], &[u8::MAX], 999).is_ok());
    assert_eq!(trio.figures(A).damaged_mailboxes, 0);
}
