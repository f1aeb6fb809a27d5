//! What must go stays gone: banned and deleted journals, and a fork without its body.

use super::*;
use crate::fact::Run;
use crate::proposal::{Compaction, Span};
use crate::relay::PassTerms;

impl Trio {
    /// Gives one relay a list of bans that has this journal, or an empty one.
    pub(super) fn list_ban(&mut self, site: Site, people: Option<&People>) {
        let (journals, now) = (people.iter().map(|it| it.id).collect(), self.now());
        self.relay(site).mailboxes().ban(journals, now).unwrap();
        self.run(MOMENT_MS);
    }

    pub(super) fn refuses(&mut self, people: &People) -> [bool; 3] {
        Site::ALL.map(|site| {
            let phone = self.fetch(site, people);
            self.has_heard(phone, |it| matches!(it, Message::Unadmitted { is_banned: true }))
        })
    }

    /// A cell with one save, whose relays have empty lists of bans.
    pub(super) fn with_save(people: &People) -> (Self, Head) {
        let (mut trio, (goods, head)) = (Self::with(people), save(people, 0, None, 1));
        assert!(trio.upload(A, people, [goods]));
        Site::ALL.into_iter().for_each(|site| trio.list_ban(site, None));
        (trio, head)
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
    trio.list_ban(A, Some(&people));
    // Only the slip says so from now on.
    trio.kill(A);
    trio.disks[0] = MemoryDisk::default();
    [A, C].into_iter().for_each(|site| trio.start(site));
    [A, C].into_iter().for_each(|site| trio.list_ban(site, None));
    trio.run(3_000);
    assert_eq!(trio.refuses(&people), [true; 3]);
    assert_eq!(trio.synced_copies(&people, head), 0);
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
    assert!(!trio.upload(C, &people, [genesis]));
}

#[test]
fn a_ban_lasts_until_no_twin_lists_it_and_then_the_mailbox_is_lost() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    [A, B].into_iter().for_each(|site| trio.list_ban(site, Some(&people)));
    trio.list_ban(A, None);
    assert_eq!(trio.refuses(&people), [true; 3]);
    // The line goes while the relay is down.
    trio.restart(B);
    trio.list_ban(B, None);
    assert_eq!(trio.refuses(&people), [false; 3]);
    // Not even a founder who takes it for new makes it current.
    trio.found(&people);
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Lost); 3]);
}

#[test]
fn a_ban_ends_though_its_line_went_while_its_relay_was_down() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.list_ban(B, Some(&people));
    assert_eq!(trio.refuses(&people), [true; 3]);
    trio.restart(B);
    trio.list_ban(B, None);
    let phone = trio.fetch(A, &people);
    assert!(trio.has_heard(phone, |it| matches!(it, Message::Denied { .. })), "it is still banned");
}

#[test]
fn nor_does_it_begin_on_the_twins_of_a_relay_that_was_cut_off_all_that_time() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.isolate(B);
    trio.list_ban(B, Some(&people));
    trio.restart(B);
    trio.list_ban(B, None);
    let phone = trio.fetch(A, &people);
    assert!(trio.is_answered(phone));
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
    trio.list_ban(C, Some(&early));
    trio.list_ban(C, None);
    trio.kill(B);
    trio.found(&early);
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(stranger.genesis.clone())));
    assert!(!trio.upload(A, &stranger, [genesis]));
}

#[test]
fn a_save_that_meets_a_ban_is_not_confirmed() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.isolate(C);
    trio.list_ban(A, Some(&people));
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

#[test]
fn a_fork_without_its_body_goes_from_all_twins_and_lets_the_released_side_in() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let (trunk, fork) = people.run(0, None, &[], &[1]);
    let [(released, head), (rival, rivals_head)] =
        [2, 3].map(|it| people.run(0, Some(fork), &[], &[it]));
    let strip = |run: &Run| {
        Message::Run(Run { bodies: vec![FactBody::Dropped(run.bodies[0].hash())], ..run.clone() })
    };
    let logs = vec![(head, vec![Span { first: head.seq, count: 1 }])];
    let compaction = Change::Compact(Compaction { terms: Compaction::UNASKED, logs });
    trio.commit_all(&people, [compaction, Change::ReleaseAll(vec![1])]);
    assert!(trio.upload(A, &people, [Message::Run(trunk.clone()), strip(&rival)]));
    assert_eq!(trio.synced_copies(&people, rivals_head), 3);

    trio.kill(C);
    assert!(!trio.upload(A, &people, [strip(&released)]));
    trio.start(C);
    trio.run(2_000);
    assert_eq!(trio.synced_copies(&people, rivals_head), 0);
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Lost); 3]);

    assert!(trio.upload(B, &people, [Message::Run(trunk), strip(&released)]));
    assert_eq!(trio.synced_copies(&people, head), 3);
    (0..3).for_each(|index| trio.witness(C, &people, index, Vec::new()));
    assert_eq!(trio.gap_at(A, &people), None);
}

#[test]
fn a_cell_that_is_nearly_full_trims_nothing_and_forgets_no_idle_mailbox() {
    let people = People::new(1);
    let limits = Limits { total_bytes_max: 3 * CHUNK_BYTES as u64, ..Limits::relay() };
    let mut trio = Trio::within([(); 3].map(|()| limits.clone()));
    trio.found(&people);
    let (goods, head) = chunks(&people, 2);
    let receipts = (0..5).map(|by| Message::Statement(people.receipt(by, 0, 1, &[head])));
    assert!(trio.upload(A, &people, goods.into_iter().chain(receipts)));
    Site::ALL.into_iter().for_each(|site| trio.restart(site));
    for _ in 0..3 {
        trio.run(2_000);
        trio.now_ms += 100 * 24 * 3_600_000;
        let now = trio.now();
        Site::ALL.into_iter().for_each(|site| trio.relay(site).mailboxes().sweep(now).unwrap());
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
