//! What must go stays gone: banned and deleted journals, and a fork without its body.

use super::*;
use crate::fact::Run;
use crate::proposal::{Compaction, Span};
use crate::relay::{BanOrder, PassTerms};

pub(super) const BAN: BanOrder = BanOrder { is_banned: true, given_ms: 0 };

impl Trio {
    /// An order of an operator whose clock stands still.
    pub(super) fn order(&mut self, site: Site, people: &People, is_banned: bool) -> bool {
        self.obeys(site, people, BanOrder { is_banned, ..BAN })
    }

    /// Gives one relay an order once, and says whether it is obeyed in a moment.
    pub(super) fn obeys(&mut self, site: Site, people: &People, order: BanOrder) -> bool {
        let now = self.now();
        let order = self.relay(site).mailboxes().order_ban(people.id, order, now);
        self.run(MOMENT_MS);
        self.relay(site).mailboxes().is_obeyed(&order.unwrap().unwrap(), now).unwrap()
    }

    pub(super) fn refuses(&mut self, people: &People) -> [bool; 3] {
        Site::ALL.map(|site| {
            let phone = self.fetch(site, people);
            self.has_heard(phone, |it| matches!(it, Message::Unadmitted { is_banned: true }))
        })
    }

    /// A cell with one save.
    pub(super) fn with_save(people: &People) -> (Self, Head) {
        let (mut trio, (goods, head)) = (Self::with(people), save(people, 0, None, 1));
        assert!(trio.upload(A, people, [goods]));
        (trio, head)
    }

    /// Settles `head`, and drops these bodies below it.
    pub(super) fn compact(&mut self, people: &People, head: Head, dropped: Span) {
        let (epoch, logs) = (people.genesis.begin().unwrap(), vec![(head, vec![dropped])]);
        let change = Change::Compact(Compaction { terms: Compaction::UNASKED, logs });
        let (proposal, said) = people.propose(&epoch, change);
        let closings = (0..3).map(|by| people.closing(by, &epoch, &proposal, &[head]));
        assert!(self.upload(A, people, [said].into_iter().chain(closings).map(Message::Statement)));
        let next = epoch.follow(&proposal).unwrap();
        assert!(self.upload(A, people, agreement(people, &next, Change::ReleaseAll(vec![1])).0));
    }

    fn commit_all(&mut self, people: &People, changes: impl IntoIterator<Item = Change>) {
        let mut epoch = people.genesis.begin().unwrap();
        for change in changes {
            let goods;
            (goods, epoch) = agreement(people, &epoch, change);
            assert!(self.upload(A, people, goods));
        }
    }
}

#[test]
fn a_ban_on_one_twin_holds_on_all_and_a_site_that_returns_brings_nothing_back() {
    let people = People::new(1);
    let (mut trio, head) = Trio::with_save(&people);
    trio.kill(C);
    assert!(trio.order(A, &people, true));
    // Only the slip says so from now on.
    trio.kill(A);
    trio.disks[0] = MemoryDisk::default();
    [A, C].into_iter().for_each(|site| trio.start(site));
    trio.run(3_000);
    assert_eq!(trio.refuses(&people), [true; 3]);
    assert_eq!(trio.synced_copies(&people, head), 0);
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
    assert!(!trio.upload(C, &people, [genesis]));
}

#[test]
fn any_twin_lifts_a_ban_and_then_the_mailbox_is_lost() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    assert!(trio.order(A, &people, true));
    assert_eq!(trio.refuses(&people), [true; 3]);
    trio.restart(B);
    assert!(trio.order(B, &people, false));
    assert_eq!(trio.refuses(&people), [false; 3]);
    // Not even a founder who takes it for new makes it current.
    trio.found(&people);
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Lost); 3]);
}

#[test]
fn a_relay_that_has_missed_an_order_does_not_say_that_the_next_is_obeyed_until_it_is() {
    let people = People::new(1);
    for (missed, wanted) in [(&[true][..], false), (&[true, false], true)] {
        let (mut trio, _) = Trio::with_save(&people);
        trio.isolate(C);
        missed.iter().for_each(|it| assert!(trio.order(A, &people, *it)));
        assert!(!trio.order(C, &people, wanted));
        trio.rejoin(C);
        let is_obeyed = trio.order(C, &people, wanted);
        assert_eq!(trio.refuses(&people) == [wanted; 3], is_obeyed);
        assert!(trio.order(C, &people, wanted));
        assert_eq!(trio.refuses(&people), [wanted; 3]);
    }
}

#[test]
fn nor_does_a_pair_that_may_have_missed_one() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.kill(C);
    trio.restart(A);
    trio.run(3_000);
    assert!(!trio.order(A, &people, false));
}

#[test]
fn an_order_that_no_twin_has_confirmed_undoes_no_later_one() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.isolate(B);
    for is_banned in [true, false] {
        assert!(trio.order(A, &people, is_banned));
        assert!(!trio.order(B, &people, true));
    }
    trio.rejoin(B);
    assert_eq!(trio.refuses(&people), [false; 3]);
}

#[test]
fn nor_does_it_undo_a_later_one_that_has_changed_nothing() {
    let people = People::new(1);
    for is_banned in [true, false] {
        let (mut trio, head) = Trio::with_save(&people);
        assert!(trio.obeys(A, &people, BanOrder { is_banned, given_ms: 1 }));
        trio.isolate(B);
        assert!(!trio.obeys(B, &people, BanOrder { is_banned: !is_banned, given_ms: 2 }));
        assert!(trio.obeys(A, &people, BanOrder { is_banned, given_ms: 3 }));
        trio.rejoin(B);
        assert_eq!(trio.refuses(&people), [is_banned; 3]);
        assert_eq!(trio.synced_copies(&people, head), if is_banned { 0 } else { 3 });
    }
}

#[test]
fn one_relays_copy_keeps_a_ban_through_the_loss_of_all_disks_and_a_later_copy_its_end() {
    let (people, mut copies) = (People::new(1), Vec::new());
    let (mut trio, _) = Trio::with_save(&people);
    for is_banned in [true, false] {
        assert!(trio.order(A, &people, is_banned));
        trio.relay(B).mailboxes().copy_bans(|copy| copies.push(copy));
    }
    let mut trio = Trio::new();
    for (site, copy, is_banned) in [(A, 0, true), (B, 1, false), (C, 0, false)] {
        let now = trio.now();
        trio.relay(site).mailboxes().recall_bans(copies[copy].clone(), now).unwrap();
        assert_eq!(trio.refuses(&people), [is_banned; 3]);
    }
}

#[test]
fn a_journal_that_one_twins_list_admits_can_be_founded_through_any_also_after_a_ban() {
    let [people, early, stranger] = [1, 2, 3].map(People::new);
    let mut trio = Trio::with(&early);
    for site in Site::ALL {
        let admitted = if site == B { vec![people.id, early.id] } else { Vec::new() };
        let (issuers, secret) = (Vec::new(), SigningSecret::from_bytes([9; 32]));
        trio.relay(site).mailboxes().require_passes(PassTerms { issuers, secret, admitted });
    }
    trio.run(2_000);
    trio.found(&people);
    assert!(trio.order(C, &early, true) && trio.order(C, &early, false));
    trio.kill(B);
    trio.found(&early);
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(stranger.genesis.clone())));
    assert!(!trio.upload(A, &stranger, [genesis]));
}

#[test]
fn an_order_with_the_latest_time_can_be_undone() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    for is_banned in [true, false] {
        assert!(trio.obeys(A, &people, BanOrder { is_banned, given_ms: u64::MAX }));
        assert!(trio.order(B, &people, !is_banned));
        assert_eq!(trio.refuses(&people), [!is_banned; 3]);
    }
}

#[test]
fn a_ban_with_the_highest_number_that_an_earlier_release_could_store_can_be_lifted() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    let (now, copy) = (trio.now(), [(people.id, u64::MAX.into())]);
    trio.relay(A).mailboxes().recall_bans(copy.into(), now).unwrap();
    assert_eq!(trio.refuses(&people), [true; 3]);
    for is_banned in [false, true, false] {
        assert!(trio.order(B, &people, is_banned));
        assert_eq!(trio.refuses(&people), [is_banned; 3]);
    }
}

#[test]
fn an_admission_outlasts_every_relay_whose_list_had_it() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let require = |trio: &mut Trio, site, admitted| {
        let (issuers, secret) = (Vec::new(), SigningSecret::from_bytes([9; 32]));
        trio.relay(site).mailboxes().require_passes(PassTerms { issuers, secret, admitted });
    };
    require(&mut trio, B, vec![people.id]);
    assert_eq!(trio.figures(B).unshared_admissions, 1);
    trio.run(2_000);
    assert_eq!(trio.figures(B).unshared_admissions, 0);
    for site in Site::ALL {
        trio.restart(site);
        require(&mut trio, site, Vec::new());
        trio.run(2_000);
    }
    assert!(trio.order(C, &people, true) && trio.order(C, &people, false));
    trio.found(&people);
}

#[test]
fn a_save_that_meets_a_ban_is_not_confirmed() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.isolate(C);
    assert!(trio.order(A, &people, true));
    trio.rejoin(C);
    let (goods, head) = save(&people, 1, None, 1);
    assert!(!trio.upload(C, &people, [goods]));
    assert_eq!(trio.synced_copies(&people, head), 0);
}

#[test]
fn a_site_that_returns_does_not_undo_a_deletion() {
    let people = People::new(1);
    let (mut trio, head) = Trio::with_save(&people);
    trio.kill(C);
    let (goods, epoch) = agreement(&people, &people.genesis.begin().unwrap(), Change::Delete);
    assert!(trio.upload(A, &people, goods));
    let end = epoch.end().unwrap();
    let closings = (0..3).map(|by| Message::Statement(people.closing(by, &epoch, &end, &[])));
    assert!(trio.upload(A, &people, closings));
    assert_eq!(trio.synced_copies(&people, head), 1);
    trio.start(C);
    trio.run(2_000);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert_eq!(trio.synced_copies(&people, head), 0);
}

/// A cell with one save, whose relay C is far past its limit.
fn with_full_twin(people: &People) -> (Trio, Head) {
    let small = Limits { total_bytes_max: 100, ..Limits::relay() };
    let mut trio = Trio::within([Limits::relay(), Limits::relay(), small]);
    trio.found(people);
    let (goods, head) = save(people, 0, None, 1);
    assert!(trio.upload(A, people, [goods]));
    (trio, head)
}

/// The two commits that delete the identity.
fn deletion(people: &People) -> [Message; 2] {
    let mut trio = Trio::with(people);
    let (goods, epoch) = agreement(people, &people.genesis.begin().unwrap(), Change::Delete);
    let end = epoch.end().unwrap();
    let closings = (0..3).map(|by| Message::Statement(people.closing(by, &epoch, &end, &[])));
    assert!(trio.upload(A, people, goods.into_iter().chain(closings)));
    let now = trio.now();
    [1, 2].map(|number| {
        let read = |_: &mut _, it: &mut crate::relay::mailbox::Replica| {
            it.journal.beginning(&mut it.rows, number)
        };
        let beginning = trio.relay(A).mailboxes().look_into(people.id, now, read);
        Message::Commit(number, beginning.unwrap().unwrap().into())
    })
}

#[test]
fn a_full_twin_drops_facts_only_on_commits_that_prove_the_end() {
    let people = People::new(1);
    let (mut trio, head) = with_full_twin(&people);
    let Message::Ask(mut ask) = question() else { unreachable!() };
    ask.detail.iter_mut().for_each(|it| it.chunks = Chunks::OnlyCommits);
    let [wait, end] = deletion(&people);
    let unproven =
        [vec![Message::Ask(ask)], vec![wait], vec![end], deletion(&People::new(2)).into()];
    for messages in unproven {
        trio.upload(C, &people, messages);
        assert_eq!(trio.synced_copies(&people, head), 3);
    }
    let phone = trio.dial(C, device(&people, 2));
    for commit in deletion(&people) {
        trio.say(phone, people.id, [commit]);
        trio.run(MOMENT_MS);
    }
    assert_eq!(trio.synced_copies(&people, head), 0);
}

/// A cell that has started afresh while C was down. Returns the head that has gone, and the released side with its head.
fn started_afresh(people: &People) -> (Trio, Head, [Message; 2], Head) {
    let mut trio = Trio::with(people);
    let (trunk, fork) = people.run(0, None, &[], &[1]);
    let [(released, head), (rival, rivals_head)] =
        [2, 3].map(|it| people.run(0, Some(fork), &[], &[it]));
    let strip = |run: &Run| {
        Message::Run(Run { bodies: vec![FactBody::Dropped(run.bodies[0].hash())], ..run.clone() })
    };
    let logs = vec![(head, vec![Span { first: head.seq, count: 1 }])];
    let compaction = Change::Compact(Compaction { terms: Compaction::UNASKED, logs });
    trio.commit_all(people, [compaction, Change::ReleaseAll(vec![1])]);
    assert!(trio.upload(A, people, [Message::Run(trunk.clone()), strip(&rival)]));
    assert_eq!(trio.synced_copies(people, rivals_head), 3);

    trio.kill(C);
    assert!(!trio.upload(A, people, [strip(&released)]));
    (trio, rivals_head, [Message::Run(trunk), strip(&released)], head)
}

#[test]
fn a_relay_that_drops_goods_amid_catching_up_is_sure_only_with_those_that_came_after() {
    let people = People::new(1);
    let (mut trio, _, goods, head) = started_afresh(&people);
    assert!(trio.upload(B, &people, goods));
    trio.start(C);
    while trio.figures(C).certainty != Sure {
        trio.run(1);
    }
    assert!(trio.holds(C, &people, head));
}

#[test]
fn a_fork_without_its_body_goes_from_all_twins_and_lets_the_released_side_in() {
    let people = People::new(1);
    let (mut trio, rivals_head, goods, head) = started_afresh(&people);
    trio.start(C);
    trio.run(2_000);
    assert_eq!(trio.synced_copies(&people, rivals_head), 0);
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Lost); 3]);

    assert!(trio.upload(B, &people, goods));
    assert_eq!(trio.synced_copies(&people, head), 3);
    (0..3).for_each(|index| trio.witness(C, &people, index, Vec::new()));
    assert_eq!(trio.gap_at(A, &people), None);
}

#[test]
fn a_cell_that_is_nearly_full_trims_nothing_and_forgets_no_mailbox_sooner() {
    let people = People::new(1);
    let limits = Limits { total_bytes_max: 3 * CHUNK_BYTES as u64, ..Limits::relay() };
    let mut trio = Trio::within([(); 3].map(|()| limits.clone()));
    trio.found(&people);
    let (goods, head) = chunks(&people, 2);
    let receipts = (0..5).map(|by| Message::Statement(people.receipt(by, 0, 1, &[head])));
    assert!(trio.upload(A, &people, goods.into_iter().chain(receipts)));
    trio.limits.iter_mut().for_each(|it| it.total_bytes_max = 2 * CHUNK_BYTES as u64);
    for days in [9, 30, 50] {
        trio.sleep(days);
        assert_eq!(trio.certainties(), [Sure; 3]);
        assert!(Site::ALL.into_iter().all(|site| trio.relay(site).mailboxes().is_cramped()));
        trio.sweep_in_turn(&Site::ALL);
    }
    let now = trio.now();
    for site in Site::ALL {
        let is_whole = |_: &mut _, it: &mut crate::relay::mailbox::Replica| {
            Ok(it.journal.fact_count() == 2 && !it.journal.has_forgotten_any())
        };
        assert_eq!(
            trio.relay(site).mailboxes().look_into(people.id, now, is_whole),
            Ok(Some(true))
        );
    }
}
