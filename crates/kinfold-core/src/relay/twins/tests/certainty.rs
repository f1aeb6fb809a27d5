//! Old, empty and damaged disks (rule 7).

use super::*;
use crate::relay::Bin;
use crate::wire::{Had, Stamp, Witness};

/// Long enough for a twin that is away to be given up on.
pub(super) const OUT_MS: u64 = 2_100;

impl Trio {
    /// A and B confirm a save that C misses. Then A is down, with the disk that it had before.
    pub(super) fn save_that_only_b_has(&mut self, people: &People) -> Head {
        let (old, (goods, head)) = (self.disks[0].snapshot(), save(people, 0, None, 1));
        self.isolate(C);
        assert!(self.upload(A, people, [goods]));
        self.kill(A);
        self.disks[0].restore_data(&old);
        head
    }

    /// The same, after which B goes down and A comes up.
    fn unsure_pair(&mut self, people: &People) -> Head {
        let head = self.save_that_only_b_has(people);
        self.kill(B);
        self.start(A);
        self.run(OUT_MS);
        head
    }

    /// A guardian asks on a new link, and says that it has nothing more to give.
    fn fill(&mut self, site: Site, people: &People, index: usize) -> Phone {
        let phone = self.ask(site, people, guardian(people, index));
        self.run(MOMENT_MS);
        self.say(phone, people.id, [Message::Filled(Witness::Guardian { dealt: 0 })]);
        self.run(MOMENT_MS);
        phone
    }

    pub(super) fn doubts(&mut self, site: Site, people: &People) -> bool {
        let phone = self.fetch(site, people);
        self.is_doubted(phone)
    }

    /// All of the mailbox rots, and a read meets that.
    pub(super) fn damage(&mut self, site: Site, people: &People) {
        let (disk, prefix) =
            (&self.disks[site.index()], StoreDepot::prefix(Bin::Mailbox(people.id)));
        for (place, _) in (0..).zip(disk.snapshot().rows()).filter(|it| it.1.0.starts_with(&prefix))
        {
            disk.rot(place);
        }
        self.fail_read(site, people);
    }

    /// As when a read of the mailbox fails its checksum.
    pub(super) fn fail_read(&mut self, site: Site, people: &People) {
        let now = self.now();
        let read = |_: &mut _, _: &mut _| Err::<(), _>(crate::rows::missing());
        assert_eq!(self.relay(site).mailboxes().look_into(people.id, now, read), Ok(None));
    }
}

fn is_missed(message: &Message) -> bool {
    matches!(message, Message::Missed)
}

/// Has `other` and the machine in site A change places. The one that is then in use reaches only `twin`.
fn swap(trio: &mut Trio, other: &mut Option<RelayNode>, twin: Site) {
    [A, C].into_iter().for_each(|site| trio.isolate(site));
    trio.phones.iter_mut().for_each(|line| line.is_closed = true);
    std::mem::swap(&mut trio.relays[0], other);
    trio.link(A, twin);
    trio.run(MOMENT_MS);
}

/// Whether B confirms a save with the `other` machine, and C answers without it with the one that is in use.
fn is_save_missed(
    trio: &mut Trio,
    mut other: Option<RelayNode>,
    people: &People,
    wait_ms: u64,
) -> bool {
    let (goods, head) = save(people, 0, None, 1);
    swap(trio, &mut other, B);
    (wait_ms > 0).then(|| trio.run(wait_ms));
    let is_confirmed = trio.upload(B, people, [goods]);
    swap(trio, &mut other, C);
    let phone = trio.fetch(C, people);
    assert!(trio.is_answered(phone) && !trio.is_doubted(phone));
    is_confirmed && !trio.was_shown(phone, people, head)
}

/// No twin meets both at once, and the first is still sure when it returns.
#[test]
fn a_machine_confirms_nothing_once_another_with_its_key_has_become_sure() {
    for (is_copy, wait_ms) in [(false, 0), (true, 0), (false, OUT_MS), (true, OUT_MS)] {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        trio.isolate(A);
        let first = trio.relays[0].take();
        trio.disks[0] =
            if is_copy { trio.disks[0].snapshot().to_disk() } else { Default::default() };
        trio.start(A);
        trio.run(OUT_MS);
        assert_eq!(trio.certainties(), [Sure; 3]);
        assert!(!is_save_missed(&mut trio, first, &people, wait_ms));
    }
}

/// B sees just what it would if A had got an empty disk and C had died. C sees just what it would if B had died.
#[test]
#[should_panic = "C has answered without it"]
fn known_issue_a_save_is_missed_though_two_machines_with_one_key_each_reach_one_twin() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let second = Some(trio.open(A, &MemoryDisk::default()));
    assert!(!is_save_missed(&mut trio, second, &people, OUT_MS), "C has answered without it");
}

#[test]
fn an_old_disk_and_a_twin_that_was_away_give_no_current_answer() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let head = trio.unsure_pair(&people);
    let phones = [A, C].map(|site| trio.fetch(site, &people));
    assert!(phones.iter().all(|phone| trio.is_doubted(*phone)));
    assert!(trio.upload(C, &people, [save(&people, 1, None, 1).0]), "saves must go on");

    trio.start(B);
    trio.run(MOMENT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    for phone in phones {
        assert!(trio.has_heard(phone, is_missed), "it has not been told to ask again");
        trio.say(phone, people.id, [question()]);
        trio.run(MOMENT_MS);
        assert!(!trio.is_doubted(phone) && trio.was_shown(phone, &people, head));
    }
}

#[test]
fn an_unsure_twins_match_does_not_end_a_round_while_the_sure_one_may_reply() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let head = trio.save_that_only_b_has(&people);
    trio.start(A);
    trio.cut(A, B);
    trio.link_rounds(B, C);
    trio.stall(B, C);
    let phone = trio.fetch(C, &people);
    assert!(!trio.is_answered(phone));
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert!(!trio.is_doubted(phone) && trio.was_shown(phone, &people, head));
}

#[test]
fn a_twin_that_was_unsure_when_it_compared_is_not_believed_later() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let head = trio.save_that_only_b_has(&people);
    trio.start(A);
    trio.stall(B, A);
    trio.run(MOMENT_MS);
    // A matches C's digest, and becomes sure before that reply arrives.
    trio.stall(A, C);
    let phone = trio.fetch(C, &people);
    trio.stalled.retain(|wire| wire.0 != B);
    trio.run(MOMENT_MS);
    assert_eq!(trio.figures(A).certainty, Sure);
    trio.stalled.retain(|wire| wire.2 == TwinLane::Bulk);
    trio.run(MOMENT_MS);
    assert!(
        !trio.is_answered(phone) || trio.is_doubted(phone) || trio.was_shown(phone, &people, head)
    );
}

#[test]
fn an_unsure_relay_answers_at_once_what_both_twins_have_checked() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let head = trio.save_that_only_b_has(&people);
    trio.start(A);
    [B, C].into_iter().for_each(|site| trio.restart(site));
    [A, B].into_iter().for_each(|site| trio.rejoin(site));
    for site in [A, C] {
        let phone = trio.fetch(site, &people);
        assert!(!trio.is_doubted(phone) && trio.was_shown(phone, &people, head));
    }
    assert_eq!(trio.certainties(), [Unsure; 3]);
}

#[test]
fn a_relay_is_sure_only_once_it_has_caught_up_with_both_twins() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let head = trio.unsure_pair(&people);
    assert_eq!(trio.figures(A).certainty, Unsure);
    trio.start(B);
    trio.run(MOMENT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert!(trio.holds(A, &people, head));
    trio.kill(B);
    assert!(!trio.doubts(A, &people));
}

#[test]
fn an_unsure_relay_makes_way_for_a_sure_pair_that_it_cannot_join() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.restart(A);
    trio.cut(A, B);
    let phone = trio.ask(A, &people, guardian(&people, 0));
    trio.run(OUT_MS);
    assert!(trio.has_heard(phone, is_elsewhere) && !trio.is_answered(phone));
    trio.kill(B);
    trio.run(OUT_MS);
    assert!(trio.doubts(A, &people));
}

#[test]
fn an_empty_disk_is_refilled_by_two_sure_twins_and_is_then_as_good_as_any() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    assert!(trio.upload(A, &people, [goods]));
    trio.kill(A);
    trio.disks[0].wipe();
    trio.start(A);
    assert_eq!(trio.figures(A).certainty, New);
    trio.run(MOMENT_MS);
    assert!(trio.figures(A).certainty == Sure && trio.holds(A, &people, head));
    Site::ALL.into_iter().for_each(|site| trio.restart(site));
    assert_eq!(trio.certainties(), [Unsure; 3]);
    trio.run(MOMENT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
}

#[test]
fn a_save_that_was_missed_during_a_doubt_leaves_no_gap_once_it_is_back() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let head = trio.unsure_pair(&people);
    let had = Had { seen: Stamp { generation: [0; 4], version: 1 }, chain: 1, heads: vec![head] };
    assert!(trio.upload(A, &people, [Message::Had(had), save(&people, 0, None, 1).0]));
    trio.start(B);
    trio.run(3 * OUT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert_eq!(trio.synced_copies(&people, head), 3);
    assert!(!trio.doubts(A, &people), "the gap outlasts the doubt");
}

#[test]
fn nor_does_an_acknowledged_one_or_a_whole_mailbox() {
    let (people, others) = (People::new(1), People::new(2));
    let mut trio = Trio::with(&people);
    let old = trio.disks[0].snapshot();
    trio.isolate(C);
    trio.found(&others);
    let head = trio.save_that_only_b_has(&people);
    trio.disks[0].restore_data(&old);
    trio.kill(B);
    trio.start(A);
    trio.run(OUT_MS);
    assert!(trio.upload(A, &people, [Message::Outdated(vec![head])]));
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(others.genesis.clone())));
    assert!(trio.upload(A, &others, [Message::Outdated(Vec::new()), genesis]));
    assert!(trio.doubts(A, &people) && trio.doubts(A, &others));
    trio.start(B);
    trio.run(OUT_MS);
    assert_eq!([&people, &others].map(|it| trio.gap_at(A, it)), [None; 2]);
}

#[test]
fn a_disk_that_is_taken_for_a_new_cells_is_new_once_it_meets_a_twin_that_knows_better() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.kill(C);
    assert!(trio.upload(A, &people, [save(&people, 0, None, 1).0]));
    [A, B].into_iter().for_each(|site| trio.kill(site));
    trio.run(OUT_MS);
    for site in [A, B] {
        trio.disks[site.index()].wipe();
        trio.open(site, &trio.disks[site.index()]).mailboxes().exempt_disk().unwrap();
        trio.start(site);
    }
    trio.start(C);
    trio.run(MOMENT_MS);
    [(A, B), (A, C), (B, C)].into_iter().for_each(|(one, other)| trio.link(one, other));
    assert_eq!(trio.certainties(), [New, New, Unsure]);
    trio.run(2 * OUT_MS);
    assert!(Site::ALL.into_iter().all(|site| trio.doubts(site, &people)));
}

#[test]
fn a_first_disk_is_still_one_to_a_twin_that_was_sure_sooner() {
    let mut trio = Trio::unlinked([(); 3].map(|()| Limits::relay()));
    Site::ALL.into_iter().for_each(|site| trio.start(site));
    trio.cut(A, B);
    trio.run(MOMENT_MS);
    assert_eq!(trio.certainties(), [Unsure, Unsure, Sure]);
    Site::ALL.into_iter().for_each(|site| trio.restart(site));
    trio.run(MOMENT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
}

#[test]
fn a_machine_that_has_stood_still_is_unsure_again() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.kill(B);
    let now = trio.now();
    trio.relay(A).mailboxes().expect_within(1_000, now);
    trio.now_ms += 60_000;
    trio.run(MOMENT_MS);
    trio.link(A, C);
    trio.run(OUT_MS);
    assert!(trio.figures(A).certainty == Unsure && trio.doubts(C, &people));
}

#[test]
fn a_quorum_of_guardians_ends_the_doubt_through_either_relay_of_the_pair() {
    let (people, others) = (People::new(1), People::new(2));
    let mut trio = Trio::with(&people);
    trio.found(&others);
    trio.unsure_pair(&people);
    let phones = [(A, 0), (A, 0), (C, 1)].map(|(site, index)| trio.fill(site, &people, index));
    assert!(trio.doubts(A, &people) && trio.doubts(C, &people));
    assert!(!phones.iter().any(|phone| trio.has_heard(*phone, is_missed)));
    trio.fill(A, &people, 2);
    assert!(!trio.doubts(A, &people) && !trio.doubts(C, &people) && trio.doubts(A, &others));
    for phone in phones {
        let ends_gap =
            |it: &Message| matches!(it, Message::Refilling(gaps) if gaps.worst.is_none());
        assert!(trio.has_heard(phone, is_missed) && !trio.has_heard(phone, ends_gap));
    }

    trio.restart(A);
    trio.run(OUT_MS);
    assert!(trio.doubts(C, &people), "the word was given for the disk that A had before");
}

#[test]
fn a_guardians_word_does_not_count_on_a_link_that_is_older_than_the_twins_start() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.unsure_pair(&people);
    let old = trio.ask(C, &people, guardian(&people, 0));
    trio.run(MOMENT_MS);
    trio.restart(A);
    trio.run(OUT_MS);
    (1..3).for_each(|index| _ = trio.fill(C, &people, index));
    trio.say(old, people.id, [Message::Filled(Witness::Guardian { dealt: 0 })]);
    trio.run(MOMENT_MS);
    assert!(trio.phones[old.0].is_closed && trio.doubts(C, &people));
    trio.fill(C, &people, 0);
    assert!(!trio.doubts(C, &people));
}

#[test]
fn a_damaged_mailbox_counts_for_nothing_until_both_twins_have_refilled_it() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    trio.isolate(C);
    assert!(trio.upload(A, &people, [goods]));
    trio.damage(A, &people);
    trio.rejoin(C);
    [A, C].into_iter().for_each(|site| trio.stall(B, site));
    let phones = [A, C].map(|site| trio.fetch(site, &people));
    assert!(!phones.iter().any(|phone| trio.is_answered(*phone)));
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    for phone in phones {
        let heard = &trio.phones[phone.0].heard;
        assert!(!trio.is_doubted(phone) && trio.was_shown(phone, &people, head), "{heard:?}");
    }
    trio.run(OUT_MS);
    assert_eq!(trio.figures(A).damaged_mailboxes, 0);
    trio.kill(B);
    assert!(!trio.doubts(A, &people));
}

#[test]
fn a_damaged_mailbox_that_a_twin_cannot_refill_has_a_gap_even_after_a_restart() {
    for is_twin_damaged in [false, true] {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        trio.isolate(C);
        assert!(trio.upload(A, &people, [save(&people, 0, None, 1).0]));
        trio.isolate(A);
        trio.damage(A, &people);
        is_twin_damaged.then(|| trio.damage(B, &people));
        trio.run(OUT_MS);
        trio.restart(A);
        assert_eq!(trio.figures(A).damaged_mailboxes, 1);
        match is_twin_damaged {
            true => trio.link(B, C),
            false => trio.kill(B),
        }
        trio.run(3 * OUT_MS);
        assert_eq!(trio.figures(A).damaged_mailboxes, 0);
        (!is_twin_damaged).then(|| trio.start(B));
        trio.run(3 * OUT_MS);
        assert_eq!(trio.certainties(), [Sure; 3]);
        assert!(trio.doubts(A, &people), "{is_twin_damaged}");
    }
}

#[test]
fn a_crash_does_not_make_a_relay_forget_that_it_has_dropped_a_damaged_mailbox() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    trio.isolate(C);
    assert!(trio.upload(A, &people, [goods]));
    trio.isolate(A);
    let now = trio.now();
    for site in [A, B] {
        trio.damage(site, &people);
        trio.relay(site).mailboxes().sync(now).unwrap();
        trio.kill(site);
    }
    [A, B].into_iter().for_each(|site| trio.start(site));
    trio.run(OUT_MS);
    let phone = trio.fetch(C, &people);
    assert!(trio.is_doubted(phone) || trio.was_shown(phone, &people, head));
}

#[test]
fn a_twin_that_was_away_notices_two_disks_from_before_it_left() {
    for (old_sites, has_restarted) in [(&[A, B][..], false), (&[A, B], true), (&[A], true)] {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        let old = trio.disks.each_ref().map(MemoryDisk::snapshot);
        for device in [1, 2] {
            assert!(trio.upload(A, &people, [save(&people, device, None, 1).0]));
            for _ in 0..61 {
                trio.now_ms += 1_000;
                trio.run(10);
            }
        }
        let head = trio.save_that_only_b_has(&people);
        trio.kill(B);
        has_restarted.then(|| trio.restart(C));
        old_sites.iter().for_each(|it| trio.disks[it.index()].restore_data(&old[it.index()]));
        [A, B].into_iter().for_each(|site| trio.start(site));
        trio.run(MOMENT_MS);
        [(A, B), (A, C), (B, C)].into_iter().for_each(|(one, other)| trio.link(one, other));
        trio.run(2 * OUT_MS);
        assert_eq!(trio.certainties(), [Sure; 3]);
        let is_lost = old_sites.len() > 1;
        assert_eq!((trio.doubts(C, &people), trio.holds(C, &people, head)), (is_lost, !is_lost));
    }
}

/// All three disks are then as they would be had that save never come. So is all that C remembers. Only a phone can know better.
#[test]
#[should_panic = "it has gone unnoticed"]
fn known_issue_a_save_is_missed_though_both_disks_that_had_it_come_back_old() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let old = trio.disks[1].snapshot();
    let head = trio.save_that_only_b_has(&people);
    trio.kill(B);
    trio.disks[1].restore_data(&old);
    [A, B].into_iter().for_each(|site| trio.start(site));
    trio.run(OUT_MS);
    assert!(trio.holds(C, &people, head) || trio.doubts(C, &people), "it has gone unnoticed");
}
