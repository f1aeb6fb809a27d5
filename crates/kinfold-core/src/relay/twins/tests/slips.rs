//! Gaps, stamps and breaks, which travel in the slip.

use super::*;
use crate::limits::GRACE_S;
use crate::relay::PassTerms;
use crate::relay::mailbox::Replica;
use crate::relay::slip::Slip;
use crate::statement::{Body, Stance};
use crate::wire::{DeviceUse, OpenGaps, Stamp, Witness};
use crate::{Contact, Pass};

impl Trio {
    /// The last that a phone has been told of gaps, in answers or as news. An answer with none says nothing.
    pub(super) fn gap(&self, phone: Phone) -> Option<Gap> {
        self.gaps(phone).worst
    }

    pub(super) fn gap_at(&mut self, site: Site, people: &People) -> Option<Gap> {
        let phone = self.fetch(site, people);
        assert!(self.is_answered(phone));
        self.gap(phone)
    }

    /// A guardian asks on a new link, gives `goods`, and says that it has nothing more.
    pub(super) fn witness(
        &mut self,
        site: Site,
        people: &People,
        index: usize,
        goods: Vec<Message>,
    ) {
        let phone = self.ask(site, people, guardian(people, index));
        self.run(MOMENT_MS);
        self.say(phone, people.id, goods.into_iter().chain([filled()]));
        self.run(MOMENT_MS);
    }

    pub(super) fn gaps(&self, phone: Phone) -> OpenGaps {
        let told =
            |it: &Message| if let Message::Refilling(gaps) = it { Some(*gaps) } else { None };
        self.phones[phone.0].heard.iter().rev().find_map(told).unwrap_or_default()
    }

    /// The first device says that this fact is acknowledged.
    fn warn(&mut self, site: Site, people: &People, head: Head) {
        assert!(self.upload(site, people, [Message::Outdated(vec![head])]));
    }

    fn stamp_at(&mut self, site: Site, people: &People) -> Stamp {
        let phone = self.fetch(site, people);
        let given = |it: &Message| if let Message::Stamp(stamp) = it { Some(*stamp) } else { None };
        self.phones[phone.0].heard.iter().find_map(given).unwrap()
    }

    /// A cell in which a guardian holds back its yes to a recovery.
    fn amid_a_wait(people: &People) -> Self {
        let (mut trio, epoch) = (Self::with(people), people.genesis.begin().unwrap());
        let requests = vec![(people.request(&epoch, &SigningSecret::from_bytes([7; 32])), None)];
        let stance = Stance { taken_over: 0, requests, bad_share: false, resigned_until_s: None };
        assert!(trio.upload(
            A,
            people,
            [Message::Statement(people.say(3, 0, 1, Body::Stance(stance)))]
        ));
        trio
    }
}

fn filled() -> Message {
    Message::Filled(Witness::Guardian { dealt: 0 })
}

#[test]
fn a_gap_shows_at_every_twin_until_a_quorum_has_spoken_to_any_of_them() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    let listener = trio.fetch(C, &people);
    assert_eq!(trio.gap(listener), None);
    trio.warn(A, &people, head);
    assert_eq!(trio.gap(listener), Some(Gap::Missed));
    trio.witness(A, &people, 0, vec![goods]);
    trio.witness(B, &people, 1, Vec::new());
    trio.witness(B, &people, 1, Vec::new());
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Missed); 3]);
    trio.witness(C, &people, 2, Vec::new());
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [None; 3]);
    assert!(trio.gap(listener).is_none() && trio.was_shown(listener, &people, head));
}

#[test]
fn guardians_who_speak_to_three_twins_at_once_close_a_gap() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    trio.warn(A, &people, head);
    assert!(trio.upload(A, &people, [goods]));
    let phones = Site::ALL.map(|site| trio.ask(site, &people, guardian(&people, site.index())));
    trio.run(MOMENT_MS);
    phones.into_iter().for_each(|phone| trio.say(phone, people.id, [filled()]));
    trio.run(MOMENT_MS);
    assert_eq!(phones.map(|phone| trio.gap(phone)), [None; 3]);
}

#[test]
fn a_guardian_that_was_answered_before_a_gap_opened_does_not_fill_it() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.warn(A, &people, save(&people, 0, None, 1).1);
    let phones = [0, 1, 2].map(|index| trio.ask(A, &people, guardian(&people, index)));
    trio.run(MOMENT_MS);
    trio.warn(B, &people, save(&people, 1, None, 1).1);
    phones.into_iter().for_each(|phone| trio.say(phone, people.id, [filled()]));
    trio.run(MOMENT_MS);
    assert_eq!(trio.gap_at(A, &people), Some(Gap::Missed));
}

#[test]
fn a_twin_takes_no_filling_before_it_has_the_facts() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), chunks(&people, 2));
    trio.warn(A, &people, head);
    let listener = trio.fetch(C, &people);
    // C hears each offer, but can pull no chunk.
    trio.stalled.extend([A, B].map(|from| (from, C, TwinLane::Bulk)));
    trio.witness(A, &people, 0, goods);
    (1..3).for_each(|index| trio.witness(A, &people, index, Vec::new()));
    assert_eq!(trio.gap_at(A, &people), None);
    assert!(!trio.holds(C, &people, head));
    let (now, slip) = (trio.now(), |_: &mut _, it: &mut Replica| Slip::load(&mut it.rows));
    let slip = trio.relay(C).mailboxes().look_into(people.id, now, slip).unwrap().unwrap();
    assert_eq!(slip.worst_gap(), Some(Gap::Missed));
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert!(trio.gap(listener).is_none() && trio.holds(C, &people, head));
}

#[test]
fn a_new_generation_is_a_loss_that_no_second_founding_hides() {
    let people = People::new(1);
    let mut trio = Trio::new();
    trio.isolate(C);
    trio.found(&people);
    let mut plan = trio.layout.plan().clone();
    plan.holdings.iter_mut().for_each(|it| it.generation += 1);
    trio.layout = Layout::sign(2, plan, PeerKey([0xee; 32]), &SigningSecret::from_bytes([9; 32]))
        .unwrap()
        .into();
    Site::ALL.into_iter().for_each(|site| trio.kill(site));
    Site::ALL.into_iter().for_each(|site| trio.start(site));
    // C does not have the journal yet, and anyone who has the genesis can bring it.
    trio.stalled.extend([A, B].map(|from| (from, C, TwinLane::Bulk)));
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
    trio.upload(C, &people, [genesis]);
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Lost); 3]);
    (0..3).for_each(|index| trio.witness(B, &people, index, Vec::new()));
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [None; 3]);
}

#[test]
fn a_journal_that_is_not_new_is_lost_and_has_no_device_until_one_asks_any_twin() {
    let people = People::new(1);
    let mut trio = Trio::new();
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
    assert!(trio.upload(A, &people, [Message::Outdated(Vec::new()), genesis]));
    let phone = trio.fetch(B, &people);
    let (lost, device) = (Some(Gap::Lost), DeviceUse::Absent);
    assert_eq!(trio.gaps(phone), OpenGaps { worst: lost, recent: lost, device, is_alias: false });
    trio.ask(C, &people, super::device(&people, 0));
    trio.run(MOMENT_MS);
    assert_eq!(trio.gaps(phone).device, DeviceUse::Seen);

    trio.now_ms += (GRACE_S + 1) * 1000;
    trio.run(MOMENT_MS);
    let phone = trio.fetch(B, &people);
    assert_eq!((trio.gap(phone), trio.gaps(phone).recent), (lost, None));
}

#[test]
fn a_list_that_one_twin_has_followed_holds_for_all() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let [ours, other] = [1, 2].map(|byte| Contact { key: PeerKey([byte; 32]), address: None });
    let mut follow = |site, version, relay: &Contact| {
        trio.relay(site).mailboxes().follow_list(ours.key, version, std::slice::from_ref(relay));
        [site, C].map(|site| trio.gap_at(site, &people))
    };
    assert_eq!(follow(A, 1, &other), [Some(Gap::Moved); 2]);
    assert_eq!(follow(B, 2, &ours), [Some(Gap::Lost); 2]);
    assert_eq!(trio.gap_at(A, &people), Some(Gap::Lost));
}

#[test]
fn every_twin_hands_out_the_operators_pass() {
    let (people, operator) = (People::new(1), SigningSecret::from_bytes([5; 32]));
    let (mut trio, pass) = (Trio::new(), Pass::issue(people.id, &operator));
    for site in Site::ALL {
        let (issuers, secret) =
            (vec![PeerKey(operator.public())], SigningSecret::from_bytes([9; 32]));
        trio.relay(site).mailboxes().require_passes(PassTerms {
            issuers,
            secret,
            admitted: Vec::new(),
        });
    }
    let genesis = || Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
    assert!(!trio.upload(A, &people, [genesis()]));
    assert!(trio.upload(A, &people, [Message::Pass(pass), genesis()]));
    let (phone, Message::Ask(ask)) = (trio.dial(C, guardian(&people, 0)), question()) else {
        panic!()
    };
    trio.say(phone, people.id, [Message::Ask(Box::new(Ask { wants_pass: true, ..*ask }))]);
    trio.run(MOMENT_MS);
    assert!(trio.has_heard(phone, |it| matches!(it, Message::Pass(given) if *given == pass)));
}

#[test]
fn all_twins_give_one_stamp_whatever_is_saved_and_ignore_the_one_that_a_phone_brings() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let stamp = trio.stamp_at(A, &people);
    assert!(trio.upload(B, &people, [save(&people, 0, None, 1).0]));
    trio.restart(C);
    let (phone, Message::Ask(ask)) = (trio.dial(B, guardian(&people, 0)), question()) else {
        panic!()
    };
    let seen = Some(Stamp { generation: [1; 4], version: 9 });
    trio.say(phone, people.id, [Message::Ask(Box::new(Ask { seen, ..*ask }))]);
    trio.run(MOMENT_MS);
    assert_eq!(trio.gap(phone), None);
    assert_eq!(Site::ALL.map(|site| trio.stamp_at(site, &people)), [stamp; 3]);
}

#[test]
fn a_wait_goes_on_at_any_twin_and_through_one_restart_at_a_time() {
    let people = People::with_wait(1);
    let mut trio = Trio::amid_a_wait(&people);
    let stamp = trio.stamp_at(A, &people);
    assert_eq!(Site::ALL.map(|site| trio.stamp_at(site, &people)), [stamp; 3]);
    for (restarted, other) in [(A, B), (B, C), (C, A)] {
        trio.restart(restarted);
        trio.run(MOMENT_MS);
        assert_eq!([other, restarted].map(|site| trio.stamp_at(site, &people)), [stamp; 2]);
    }
}

#[test]
fn no_outage_counts_toward_a_wait() {
    let restart_all = |trio: &mut Trio| {
        Site::ALL.into_iter().for_each(|site| trio.kill(site));
        Site::ALL.into_iter().for_each(|site| trio.start(site));
    };
    let cut_all = |trio: &mut Trio| {
        [A, B].into_iter().for_each(|site| trio.isolate(site));
        trio.run(5_000);
        [(A, B), (A, C), (B, C)].into_iter().for_each(|(one, other)| trio.link(one, other));
    };
    for outage in [restart_all, cut_all] {
        let people = People::with_wait(1);
        let mut trio = Trio::amid_a_wait(&people);
        let before = trio.stamp_at(A, &people);
        outage(&mut trio);
        trio.run(MOMENT_MS);
        let after = trio.stamp_at(A, &people);
        assert_ne!(after, before);
        assert_eq!(trio.stamp_at(B, &people), after);
    }
}

#[test]
fn nor_does_the_time_after_an_answer_that_was_doubted() {
    let people = People::with_wait(1);
    let mut trio = Trio::amid_a_wait(&people);
    trio.kill(B);
    trio.restart(A);
    trio.run(2_100);
    let doubted = trio.stamp_at(C, &people);
    assert!(trio.is_doubted(Phone(trio.phones.len() - 1)));
    trio.start(B);
    trio.run(MOMENT_MS);
    assert_ne!(trio.stamp_at(C, &people), doubted);
}
