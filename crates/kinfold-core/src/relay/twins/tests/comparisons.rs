//! Twins whose digests differ (rules 5 and 6).

use super::*;
use crate::limits::SEAT_BRANCHES_MAX;
use crate::proposal::{Motion, Proposal};
use crate::statement::{Body, Statement};

impl Trio {
    /// Has each relay take its own goods before it hears of the others'.
    fn part(&mut self, people: &People, goods: [Vec<Message>; 3]) {
        Site::ALL.into_iter().for_each(|site| self.isolate(site));
        for (site, goods) in Site::ALL.into_iter().zip(goods) {
            self.give(site, people, goods);
        }
        self.run(MOMENT_MS);
        [(A, B), (A, C), (B, C)].into_iter().for_each(|(one, other)| self.link_rounds(one, other));
    }

    /// Checks that each relay confirms a save and shows the earlier ones, with either twin alone.
    fn assert_serves(&mut self, people: &People) {
        let mut last = None;
        for away in Site::ALL {
            self.isolate(away);
            let ([one, other], (goods, head)) = (away.others(), save(people, 2, last, 0));
            assert!(self.upload(one, people, [goods]), "without {away:?}");
            let phone = self.fetch(other, people);
            assert!(self.is_answered(phone) && self.was_shown(phone, people, head));
            self.rejoin(away);
            last = Some(head);
            Site::ALL.into_iter().for_each(|site| _ = self.fetch(site, people));
        }
    }

    pub(super) fn digests(&mut self, people: &People) -> BTreeSet<crate::wire::Digest> {
        let now = self.now();
        let digest = |site| {
            let relay = self.relay(site).mailboxes();
            relay.locked(people.id, |it| it.twin_digest(relay, now)).unwrap().unwrap()
        };
        Site::ALL.map(digest).into()
    }
}

fn said(statements: impl IntoIterator<Item = Statement>) -> Vec<Message> {
    statements.into_iter().map(Message::Statement).collect()
}

#[test]
fn saves_on_all_three_relays_at_once_keep_nobody_waiting() {
    let people = People::new(1);
    let (mut trio, mut last) = (Trio::with(&people), [None; 3]);
    let savers = Site::ALL.map(|site| trio.dial(site, device(&people, site.index())));
    let (mut phones, mut waited_ms) = (Vec::new(), 0);
    for step in 0..600 {
        for (index, saver) in savers.into_iter().enumerate() {
            let (goods, head) = save(&people, index, last[index], 1);
            last[index] = Some(head);
            trio.say(saver, people.id, [goods]);
        }
        if step % 50 == 0 && step < 100 {
            phones.extend(Site::ALL.map(|site| trio.ask(site, &people, guardian(&people, 0))));
        }
        trio.run(1);
        waited_ms += u64::from(!phones.iter().all(|phone| trio.is_answered(*phone)));
    }
    assert!(waited_ms < 3 * MOMENT_MS, "{waited_ms} ms");
    trio.run(MOMENT_MS);
    assert!(savers.iter().all(|phone| trio.is_confirmed(*phone)));
    assert_eq!(trio.digests(&people).len(), 1);
}

#[test]
fn saves_whose_offers_cross_are_confirmed_with_no_pull() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.kill(C);
    let pulls = |trio: &mut Trio| [A, B].map(|site| trio.figures(site).counts.pulls);
    let (before, saves) = (pulls(&mut trio), [0, 1].map(|device| save(&people, device, None, 1)));
    let heads = [saves[0].1, saves[1].1];
    let give = |(site, (goods, _))| trio.give(site, &people, [goods]);
    let phones = Vec::from_iter([A, B].into_iter().zip(saves).map(give));
    for _ in 0..MOMENT_MS {
        trio.run(1);
        for (phone, head) in phones.iter().zip(heads) {
            assert!(!trio.is_confirmed(*phone) || trio.synced_copies(&people, head) == 2);
        }
    }
    assert!(phones.iter().all(|phone| trio.is_confirmed(*phone)));
    assert_eq!(pulls(&mut trio), before);
}

#[test]
fn a_sure_twin_that_has_missed_an_offer_still_pulls_before_it_confirms_or_answers() {
    for asks in [false, true] {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        trio.isolate(C);
        let (goods, missed) = save(&people, 0, None, 1);
        assert!(trio.upload(A, &people, [goods]));
        trio.rejoin(C);
        trio.kill(B);
        trio.run(MOMENT_MS);
        assert!(trio.figures(C).certainty == Sure && !trio.holds(C, &people, missed));
        if asks {
            let phone = trio.fetch(C, &people);
            assert!(trio.is_answered(phone) && trio.was_shown(phone, &people, missed));
        } else {
            assert!(trio.upload(A, &people, [save(&people, 1, None, 1).0]));
        }
        assert!(trio.holds(C, &people, missed));
    }
}

#[test]
fn a_sure_pair_pulls_nothing_from_a_third_that_catches_up() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.kill(C);
    assert!(trio.upload(A, &people, [save(&people, 0, None, 1).0]));
    trio.start(C);
    trio.rejoin(C);
    trio.run(MOMENT_MS);
    let before = trio.figures(A).counts.pulls;
    assert!(trio.upload(A, &people, [save(&people, 1, None, 1).0]));
    assert_eq!((trio.figures(C).certainty, trio.figures(A).counts.pulls), (Unsure, before));
    assert_eq!(trio.digests(&people).len(), 1);
}

#[test]
fn a_save_that_follows_one_of_a_thiefs_many_forks_reaches_every_twin() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let fork = |body: usize| save(&people, 0, None, body as u8);
    let forks = |first| (first..first + SEAT_BRANCHES_MAX).map(|it| fork(it).0).collect();
    trio.part(&people, [forks(0), Vec::new(), forks(SEAT_BRANCHES_MAX)]);
    trio.isolate(C);
    let (run, head) = people.run(1, None, &[fork(0).1], b"s");
    assert!(trio.upload(A, &people, [Message::Run(run)]));
    trio.kill(A);
    trio.link(B, C);
    let phone = trio.fetch(C, &people);
    assert!(trio.is_answered(phone) && trio.was_shown(phone, &people, head));
}

#[test]
fn a_save_that_follows_a_fork_which_fills_a_thiefs_allotment_reaches_every_twin() {
    let people = People::new(1);
    let limits = Limits { journal_bytes_max: 64 << 10, ..Limits::relay() };
    let mut trio = Trio::within([(); 3].map(|()| limits.clone()));
    trio.found(&people);
    let fork = |body: u8| {
        let run = |tip: Option<Head>| people.run(0, tip, &[], &[body; 50]);
        Vec::from_iter(std::iter::successors(Some(run(None)), |it| Some(run(Some(it.1)))).take(60))
    };
    let goods = |body| fork(body).into_iter().map(|(run, _)| Message::Run(run)).collect();
    trio.part(&people, [goods(1), Vec::new(), goods(2)]);
    trio.isolate(C);
    trio.link(A, B);
    let tip = fork(1).iter().map(|it| it.1).rfind(|head| trio.holds(A, &people, *head)).unwrap();
    assert!(tip.seq < 60 * 50, "the allotment is not full");
    let (run, head) = people.run(1, None, &[tip], b"s");
    assert!(trio.upload(A, &people, [Message::Run(run)]));
    trio.kill(A);
    trio.link(B, C);
    let phone = trio.fetch(C, &people);
    assert!(trio.is_answered(phone) && trio.was_shown(phone, &people, head));
}

#[test]
fn a_twin_at_its_limit_still_takes_what_another_has_taken() {
    let (people, full) = (People::new(1), Limits { total_bytes_max: 1, ..Limits::relay() });
    let mut trio = Trio::within([Limits::relay(), Limits::relay(), full]);
    trio.isolate(B);
    trio.found(&people);
    let (goods, head) = save(&people, 0, None, 1);
    assert!(trio.upload(A, &people, [goods]) && trio.holds(C, &people, head));
}

#[test]
fn a_thiefs_four_proposals_for_each_relay_stall_nothing() {
    let people = People::new(1);
    let (mut trio, epoch) = (Trio::with(&people), people.genesis.begin().unwrap());
    let propose = |nonce| {
        let (proposer, change) = (people.genesis.devices[0].key, Change::Rotate);
        let motion = Motion::Change { proposer, nonce, change };
        people.say(0, 0, 1, Body::Proposal(Box::new(Proposal { prior: epoch.state, motion })))
    };
    trio.part(&people, [0, 4, 8].map(|first| said((first..first + 4).map(propose))));
    trio.assert_serves(&people);
    assert_eq!(trio.digests(&people).len(), 1);
}

#[test]
fn rival_receipts_keep_the_digests_apart_and_stall_nothing() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let forks = [0, 1, 2].map(|body| people.run(0, None, &[], &[body]));
    assert!(trio.upload(A, &people, forks.iter().map(|it| Message::Run(it.0.clone()))));
    trio.part(&people, forks.map(|(_, head)| said([people.receipt(0, 0, 1, &[head])])));
    trio.assert_serves(&people);
    assert_eq!(trio.digests(&people).len(), 3);
}

#[test]
fn two_commits_on_one_epoch_halt_the_journal_on_all_three_and_stall_nothing() {
    let people = People::new(1);
    let (mut trio, epoch) = (Trio::with(&people), people.genesis.begin().unwrap());
    let (mut longer, next) = agreement(&people, &epoch, Change::Rotate);
    longer.extend(agreement(&people, &next, Change::Rotate).0);
    let rival = agreement(&people, &epoch, Change::RemoveDevice(people.genesis.devices[1].key)).0;
    trio.part(&people, [longer, Vec::new(), rival]);
    trio.run(MOMENT_MS);
    for away in Site::ALL {
        trio.isolate(away);
        for site in away.others() {
            let phone = trio.fetch(site, &people);
            assert!(trio.is_answered(phone), "{site:?} without {away:?}");
        }
        trio.rejoin(away);
    }
    let now = trio.now();
    for site in Site::ALL {
        let relay = trio.relay(site).mailboxes();
        assert_eq!(
            relay.look_into(people.id, now, |_, it| Ok(it.journal.root.halted)),
            Ok(Some(true))
        );
    }
}

#[test]
fn a_twin_that_has_missed_many_epochs_gets_their_commits_and_their_shelves() {
    let people = People::new(1);
    let (mut trio, mut epoch) = (Trio::with(&people), people.genesis.begin().unwrap());
    trio.isolate(C);
    let mut last = None;
    for number in 0..5 {
        let (run, head) = save(&people, 1, last, 1);
        let receipt = Message::Statement(people.receipt(4, number, 1, &[head]));
        let goods;
        ((goods, epoch), last) = (agreement(&people, &epoch, Change::Rotate), Some(head));
        assert!(trio.upload(A, &people, [run, receipt].into_iter().chain(goods)));
    }
    trio.link(B, C);
    let phone = trio.fetch(C, &people);
    assert!(trio.is_answered(phone));
    assert_eq!(trio.digests(&people).len(), 1);

    // Only a shelf differs now.
    trio.isolate(C);
    let late = people.receipt(3, 0, 1, &[save(&people, 1, None, 1).1]);
    assert!(trio.upload(A, &people, said([late])));
    assert_eq!(trio.digests(&people).len(), 2);
    trio.link_rounds(B, C);
    trio.fetch(C, &people);
    assert_eq!(trio.digests(&people).len(), 1);
}

#[test]
fn a_forgery_in_one_relay_reaches_no_twin_and_stalls_nothing() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    assert!(trio.upload(A, &people, [goods]));
    let forged = Statement { version: u64::MAX, ..people.receipt(0, 0, 1, &[head]) };
    let now = trio.now();
    let keep = |_: &mut _, it: &mut crate::relay::mailbox::Replica| {
        it.journal.keep_statement(&mut it.rows, &forged)
    };
    trio.relay(A).mailboxes().look_into(people.id, now, keep).unwrap();
    trio.assert_serves(&people);
    assert_eq!(trio.digests(&people).len(), 2);
}
