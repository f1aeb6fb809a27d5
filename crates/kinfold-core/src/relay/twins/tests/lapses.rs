//! A mailbox that nobody uses goes from all three twins, and from none while anybody does.

use super::imports::OLD;
use super::objects::{HAUL_MS, with_bucket};
use super::*;
use crate::relay::Revision;
use crate::relay::mailbox::Replica;
use crate::relay::slip::Slip;
use crate::wire::DeviceUse;

const DAY_MS: u64 = 24 * 3_600_000;

impl Trio {
    /// All phones leave, and so many days pass. No sweep runs meanwhile, and the relays that run end up sure if all do.
    pub(super) fn sleep(&mut self, days: u64) {
        for (link, line) in (0..).zip(&mut self.phones) {
            if !std::mem::replace(&mut line.is_closed, true) {
                self.relays[line.site.index()].as_mut().unwrap().link_down(LinkId(link));
            }
        }
        let running = Site::ALL.into_iter().filter(|site| self.relays[site.index()].is_some());
        let (running, now) = (Vec::from_iter(running), self.now());
        running.iter().for_each(|site| self.relay(*site).mailboxes().close(now).unwrap());
        running.iter().for_each(|site| self.kill(*site));
        self.now_ms += days * DAY_MS;
        running.iter().for_each(|site| self.start(*site));
        self.run(MOMENT_MS);
    }

    /// One relay looks at each mailbox, and no time passes.
    fn sweep(&mut self, site: Site) {
        let now = self.now();
        (0..2).for_each(|_| self.relay(site).mailboxes().sweep(now).unwrap());
    }

    pub(super) fn sweep_in_turn(&mut self, sites: &[Site]) {
        for site in sites {
            self.sweep(*site);
            self.run(MOMENT_MS);
        }
    }

    /// A cell with one save, which A and B have marked. C's mark would be the last.
    fn about_to_lapse(people: &People) -> (Self, Head) {
        let (mut trio, head) = Self::with_save(people);
        trio.sleep(92);
        trio.sweep_in_turn(&[A, B]);
        assert_eq!(trio.synced_copies(people, head), 3);
        (trio, head)
    }

    /// A guardian gives the genesis of a journal that is not new.
    fn found_again(&mut self, site: Site, people: &People) {
        let phone = self.dial(site, guardian(people, 0));
        let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
        self.say(phone, people.id, [Message::Outdated(Vec::new()), genesis]);
        self.run(MOMENT_MS);
        assert!(self.is_confirmed(phone));
    }

    fn chains(&mut self, people: &People) -> [u64; 3] {
        let (now, chain) = (self.now(), |_: &mut _, it: &mut Replica| Ok(it.journal.root.chain));
        Site::ALL
            .map(|at| self.relay(at).mailboxes().look_into(people.id, now, chain).unwrap().unwrap())
    }
}

#[test]
fn a_mailbox_goes_after_90_days_and_is_lost_until_a_quorum_has_filled_it() {
    let people = People::new(1);
    let (mut trio, head) = Trio::with_save(&people);
    trio.sleep(90);
    trio.sweep_in_turn(&Site::ALL);
    assert_eq!(trio.synced_copies(&people, head), 3);
    trio.sleep(2);
    trio.sweep_in_turn(&Site::ALL);
    assert_eq!((trio.synced_copies(&people, head), trio.chains(&people)), (0, [0; 3]));

    trio.found_again(B, &people);
    for site in Site::ALL {
        let phone = trio.fetch(site, &people);
        let gaps = trio.gaps(phone);
        assert_eq!((gaps.worst, gaps.device), (Some(Gap::Lost), DeviceUse::Absent));
    }
    (0..3).for_each(|by| trio.witness(A, &people, by, vec![save(&people, 0, None, 1).0]));
    assert_eq!((trio.gap_at(C, &people), trio.synced_copies(&people, head)), (None, 3));
}

#[test]
fn a_members_question_to_one_twin_keeps_it_on_all_and_a_strangers_does_not() {
    let people = People::new(1);
    for (asker, copies) in [(guardian(&people, 0), 3), (PeerKey([77; 32]), 0)] {
        let (mut trio, head) = Trio::with_save(&people);
        for _ in 0..4 {
            trio.ask(A, &people, asker);
            trio.run(MOMENT_MS);
            trio.sleep(50);
            trio.sweep_in_turn(&Site::ALL);
        }
        assert_eq!(trio.synced_copies(&people, head), copies);
    }
}

#[test]
fn a_twins_goods_count_as_use() {
    let people = People::new(1);
    let (mut trio, head) = Trio::with_save(&people);
    trio.sweep_in_turn(&Site::ALL);
    trio.sleep(80);
    assert!(trio.upload(A, &people, [save(&people, 0, Some(head), 2).0]));
    trio.sleep(20);
    let rounds = |trio: &mut Trio| Site::ALL.map(|site| trio.figures(site).counts.rounds);
    let before = rounds(&mut trio);
    trio.sweep_in_turn(&Site::ALL);
    assert_eq!(rounds(&mut trio), before, "no relay has marked it");
}

#[test]
fn a_save_or_an_answer_that_races_with_the_last_mark_is_kept() {
    let people = People::new(1);
    for (site, lead_ms, gives) in itertools::iproduct!(Site::ALL, 0..40, 0..3) {
        let (mut trio, old) = Trio::about_to_lapse(&people);
        let (goods, head) = save(&people, 0, (gives == 2).then_some(old), 1);
        let phone = match gives {
            0 => trio.ask(site, &people, guardian(&people, 0)),
            _ => trio.give(site, &people, [goods]),
        };
        trio.run(lead_ms);
        trio.sweep(C);
        trio.run(MOMENT_MS);
        let is_owed = match gives {
            0 => trio.was_shown(phone, &people, head),
            _ => trio.is_confirmed(phone),
        };
        let copies = trio.synced_copies(&people, head);
        assert!(copies >= 2 || !is_owed, "{site:?}, {lead_ms} ms, {gives}: {copies} copies");
        assert!(is_owed || lead_ms < 39);
    }
}

#[test]
fn what_two_twins_confirm_before_they_hear_of_the_lapse_is_kept() {
    let people = People::new(1);
    for is_new in [false, true] {
        let (mut trio, old) = Trio::about_to_lapse(&people);
        [A, B].into_iter().for_each(|to| trio.stall(C, to));
        trio.sweep_in_turn(&[C]);
        assert_eq!(trio.synced_copies(&people, old), 2);
        let (goods, head) = save(&people, 0, is_new.then_some(old), 1);
        assert!(trio.upload(A, &people, [goods]));
        trio.stalled.clear();
        trio.run(MOMENT_MS);
        assert_eq!(trio.synced_copies(&people, head), 3);
    }
}

#[test]
fn a_save_is_kept_if_both_twins_that_confirm_it_have_lost_their_marks() {
    let people = People::new(1);
    let (mut trio, old) = Trio::with_save(&people);
    let unmarked = [A, B].map(|site| trio.disks[site.index()].snapshot());
    trio.sleep(92);
    trio.sweep_in_turn(&[A, B]);
    [A, B].into_iter().for_each(|to| trio.stall(C, to));
    trio.sweep_in_turn(&[C]);
    assert_eq!(trio.synced_copies(&people, old), 2);
    Site::ALL.into_iter().for_each(|site| trio.kill(site));
    trio.stalled.clear();
    for (site, snapshot) in [A, B].into_iter().zip(unmarked) {
        trio.disks[site.index()] = snapshot.to_disk();
        trio.start(site);
    }
    trio.run(3_000);
    let (goods, head) = save(&people, 0, Some(old), 2);
    assert!(trio.upload(A, &people, [goods]));
    trio.start(C);
    trio.run(3_000);
    assert_eq!(trio.synced_copies(&people, head), 3);
}

#[test]
fn none_goes_while_a_site_is_away_even_if_that_has_marked_it() {
    let people = People::new(1);
    let (mut trio, head) = Trio::about_to_lapse(&people);
    trio.kill(A);
    trio.run(3_000);
    trio.sweep_in_turn(&[B, C, B, C]);
    assert_eq!(trio.synced_copies(&people, head), 3);
    trio.start(A);
    trio.run(MOMENT_MS);
    trio.sweep_in_turn(&[C]);
    assert_eq!(trio.synced_copies(&people, head), 0);
}

#[test]
fn none_goes_while_an_import_is_awaited() {
    let people = People::new(1);
    let (mut trio, head) = Trio::about_to_lapse(&people);
    for (awaited, copies) in [(&OLD[..], 3), (&[], 0)] {
        trio.await_only(awaited);
        trio.sweep_in_turn(&Site::ALL);
        assert_eq!(trio.synced_copies(&people, head), copies);
    }
}

#[test]
fn one_twins_fast_clock_forgets_nothing_even_if_only_that_twin_is_asked() {
    let people = People::new(1);
    let (mut trio, head) = Trio::with_save(&people);
    trio.sleep(80);
    trio.fetch(B, &people);
    trio.sleep(20);
    for years in 1..4 {
        let mut now = trio.now();
        now.wall_s += years * 365 * DAY_MS / 1000;
        now.boot.up_ms += years * 365 * DAY_MS;
        (0..2).for_each(|_| trio.relay(B).mailboxes().sweep(now).unwrap());
        trio.sweep_in_turn(&[A, C, A, C]);
    }
    assert_eq!(trio.synced_copies(&people, head), 3);
}

#[test]
fn a_twin_that_crashes_before_it_drops_brings_nothing_back() {
    let people = People::new(1);
    for (site, after_ms) in itertools::iproduct!([A, C], 0..12) {
        let (mut trio, head) = Trio::about_to_lapse(&people);
        trio.sweep(C);
        trio.run(after_ms);
        trio.restart(site);
        trio.run(1_500);
        assert_eq!(trio.certainties(), [Sure; 3]);
        trio.sweep_in_turn(&[C]);
        assert_eq!(trio.synced_copies(&people, head), 0, "{site:?} after {after_ms} ms");
    }
}

#[test]
fn what_an_older_disk_brings_back_is_not_current_and_goes_again() {
    let people = People::new(1);
    for is_asked_for in [true, false] {
        let (mut trio, old) = Trio::with_save(&people);
        let snapshot = trio.disks[0].snapshot();
        assert!(trio.upload(A, &people, [save(&people, 0, Some(old), 2).0]));
        trio.sleep(92);
        trio.sweep_in_turn(&Site::ALL);
        assert_eq!(trio.synced_copies(&people, old), 0);
        trio.kill(A);
        trio.disks[0] = snapshot.to_disk();
        trio.start(A);
        trio.run(3_000);
        if is_asked_for {
            assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Lost); 3]);
        }
        trio.sleep(92);
        trio.sweep_in_turn(&Site::ALL);
        assert_eq!(trio.chains(&people), [0; 3]);
    }
}

#[test]
fn a_ban_and_a_deletion_outlast_any_silence() {
    let (banned, deleted) = (People::new(1), People::new(2));
    let (mut trio, _) = Trio::with_save(&banned);
    assert!(trio.order(A, &banned, true));
    trio.found(&deleted);
    let (goods, epoch) = agreement(&deleted, &deleted.genesis.begin().unwrap(), Change::Delete);
    let end = epoch.end().unwrap();
    let closings = (0..3).map(|by| Message::Statement(deleted.closing(by, &epoch, &end, &[])));
    assert!(trio.upload(A, &deleted, goods) && trio.upload(A, &deleted, closings));
    for _ in 0..3 {
        trio.sleep(92);
        trio.sweep_in_turn(&Site::ALL);
    }
    assert_eq!((trio.refuses(&banned), trio.chains(&deleted)), ([true; 3], [3; 3]));
}

#[test]
fn its_objects_go_only_after_the_usual_wait() {
    let people = People::new(1);
    let ((mut trio, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
    trio.give(A, &people, goods);
    trio.run(HAUL_MS);
    trio.sleep(92);
    trio.sweep_in_turn(&Site::ALL);
    trio.run(HAUL_MS);
    assert_eq!(trio.synced_copies(&people, head), 0);
    assert!(bucket.state().deleted.is_empty() && !bucket.state().objects.is_empty());
    for _ in 0..20 {
        trio.now_ms += DAY_MS;
        trio.run(MOMENT_MS);
    }
    assert!(bucket.state().objects.is_empty());
}

#[test]
fn a_backup_is_no_use_and_a_restore_brings_a_lapsed_mailbox_back() {
    let people = People::new(1);
    let (mut trio, head) = Trio::about_to_lapse(&people);
    let entries = trio.backup(B, &people);
    trio.sweep_in_turn(&[C]);
    assert_eq!(trio.synced_copies(&people, head), 0);
    trio.restore(A, &entries);
    trio.run(MOMENT_MS);
    assert_eq!((trio.synced_copies(&people, head), trio.gap_at(B, &people)), (3, Some(Gap::Lost)));
}

#[test]
fn slips_keep_their_first_form_and_nothing_lapses_while_a_twin_is_of_the_first_revision() {
    let (people, mut trio) = (People::new(1), Trio::new());
    let meet_old_twin = |trio: &mut Trio| {
        for (site, (from, to, lane)) in
            [A, B].into_iter().flat_map(|it| both_ways(it, C).map(move |wire| (it, wire)))
        {
            let revision = if from == site { Revision::FIRST } else { Revision::OWN };
            trio.wires.insert((from, to, lane), VecDeque::new());
            trio.relay(from).twin_up_in(revision, to, lane);
        }
        trio.run(MOMENT_MS);
    };
    meet_old_twin(&mut trio);
    trio.found(&people);
    trio.sleep(92);
    meet_old_twin(&mut trio);
    trio.sweep_in_turn(&[A, B]);
    trio.fetch(A, &people);
    let is_untouched = |trio: &mut Trio| {
        let (now, slip) = (trio.now(), |_: &mut _, it: &mut Replica| Slip::load(&mut it.rows));
        trio.relay(A)
            .mailboxes()
            .look_into(people.id, now, slip)
            .unwrap()
            .unwrap()
            .lapse
            .is_untouched()
    };
    assert!(is_untouched(&mut trio));
    trio.sleep(3);
    trio.fetch(A, &people);
    assert!(!is_untouched(&mut trio));
}
