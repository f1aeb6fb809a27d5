//! Links that send their worst, of every kind of message, while an allocator counts what the relay takes.

use allocation_counter::measure;

use super::*;
use crate::limits::{FRAME_BYTES_MAX, FRAME_MESSAGES_MAX, FRAME_WEIGHT_BYTES_MAX};
use crate::relay::{Blocking, Visit, Waking};
use crate::wire::Header;
use crate::{DialRank, Hash, PushBudget, PushToken, PushWays, samples};

const BUDGET_BYTES: usize = 4 << 20;
/// Besides the budget: one frame that is being decoded or answered, and the links themselves.
const CAP_BYTES: u64 = BUDGET_BYTES as u64 + (4 << 20);
const LINKS: usize = 12;
const MESSAGES: usize = 1000;

/// A relay whose disk never syncs and whose twins never answer, so that it has to keep all that it takes.
struct Flood {
    relay: Arc<Mailboxes>,
    visits: Vec<Visit>,
    now: Time,
}

impl Flood {
    fn of(relay: &Arc<Mailboxes>, now: Time) -> Self {
        relay.budget.shrink_to(BUDGET_BYTES);
        let ways = PushWays { by_token: Some(Box::new(|_| Ok(()))), ..PushWays::default() };
        relay.wake_phones(Waking::new(PushBudget::default(), ways, 0));
        Self { relay: relay.clone(), visits: Vec::new(), now }
    }

    /// A new link sends `frame` a few times. It confirms nothing, and stays until it is ended.
    fn send(&mut self, peer: PeerKey, frame: &[u8]) {
        let mut visit = Visit::new(&self.relay, (peer, DialRank(0)), None, self.now);
        for _ in 0..3 {
            visit.takes_frames().then(|| visit.receive(frame, self.now));
            visit.work(self.now, Blocking::Allowed).unwrap();
            assert!(visit.take_frames(self.now).iter().all(|it| it.len() <= FRAME_BYTES_MAX));
        }
        self.visits.push(visit);
        self.visits.retain_mut(|visit| {
            visit.take_frames(self.now);
            !visit.is_over()
        });
    }

    fn peak_bytes(&mut self, peer: PeerKey, frame: &[u8], links: usize) -> u64 {
        measure(|| (0..links).for_each(|_| self.send(peer, frame))).bytes_max
    }
}

/// A lone relay and one of a cell, which both have a journal of several pages with a save that is not synced.
fn floods(people: &People) -> (Trio, [Flood; 2]) {
    let mut trio = Trio::with(people);
    let mut last = None;
    let mut note = || {
        let mut run = people.run(0, last, &[], &[0]).0;
        run.bodies = vec![FactBody::Held(vec![7; 60_000])];
        last = Some(people.sign_run(&mut run));
        Message::Run(run)
    };
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
    let goods = frame([Message::For(people.id), genesis, note(), note(), note()]);
    let depot = Box::new(StoreDepot::new(MemoryDisk::default().store()).unwrap());
    let lone = Mailboxes::new(depot, Limits::relay(), 1 << 20, 4);
    let floods = [lone, trio.relay(A).mailboxes().clone()].map(|relay| {
        let mut flood = Flood::of(&relay, trio.now());
        flood.send(device(people, 0), &goods);
        flood
    });
    (trio, floods)
}

fn frame(messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    let mut frame =
        Header { awaits: Awaits::Now, received_bytes: 0, credit_kib: 0 }.encode().to_vec();
    messages.into_iter().for_each(|message| message.write(&mut frame));
    frame
}

/// `message` again and again: about no journal, about `id`, about that in many batches, and about many others.
fn frames(id: JournalId, message: &Message) -> [Vec<u8>; 4] {
    let other = |number: usize| JournalId(Hash::of("journal", &number).0);
    let names: [&dyn Fn(usize) -> Option<JournalId>; 4] =
        [&|_| None, &|at| (at == 0).then_some(id), &|_| Some(id), &|at| Some(other(at))];
    names.map(|name| {
        let mut frame = frame([]);
        for at in 0..MESSAGES {
            name(at).inspect(|id| Message::For(*id).write(&mut frame));
            message.write(&mut frame);
        }
        frame
    })
}

#[test]
fn no_kind_of_message_takes_a_relay_past_its_budget() {
    let people = People::new(1);
    let (_trio, mut floods) = floods(&people);
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
    for message in samples::each_message().into_iter().chain([question(), genesis]) {
        for (shape, frame) in frames(people.id, &message).iter().enumerate() {
            for peer in [PeerKey([0xdd; 32]), guardian(&people, 0)] {
                for flood in &mut floods {
                    let bytes = flood.peak_bytes(peer, frame, LINKS);
                    assert!(bytes < CAP_BYTES, "{bytes} bytes for shape {shape} of {message:?}");
                    flood.visits.clear();
                }
            }
        }
    }
}

#[test]
fn answers_that_wait_for_a_commit_count_too() {
    let people = People::new(1);
    let (_trio, [mut lone, _]) = floods(&people);
    let frame = frame([Message::For(people.id), question()]);
    assert!(lone.peak_bytes(guardian(&people, 0), &frame, 100) < CAP_BYTES);
}

#[test]
fn news_that_waits_for_a_commit_counts_too() {
    let people = People::new(1);
    let (_trio, [mut lone, _]) = floods(&people);
    let listen = frame([Message::For(people.id), Message::Missed]);
    (0..200).for_each(|_| lone.send(guardian(&people, 0), &listen));
    let mut last = None;
    let saves = (0..MESSAGES).flat_map(|_| {
        let (save, head) = save(&people, 1, last, 0);
        last = Some(head);
        [Message::For(people.id), save]
    });
    assert!(lone.peak_bytes(device(&people, 1), &frame(saves), 1) < CAP_BYTES);
}

#[test]
fn push_tokens_that_wait_for_the_disk_count_too() {
    let (_trio, [mut lone, _]) = floods(&People::new(1));
    for (bytes, links) in [(1_000_000, 20), (2000, 2000)] {
        let token = Some(PushToken::Fcm { token: "x".repeat(bytes) });
        let registration = crate::wire::Registration { serial: crate::wire::Serial(1), token };
        let frame = frame([Message::Register(Box::new(registration))]);
        let flood = || {
            for _ in 0..links {
                lone.send(PeerKey([0xdd; 32]), &frame);
                lone.visits.clear();
            }
        };
        assert!(measure(flood).bytes_max < CAP_BYTES, "tokens of {bytes} bytes");
    }
}

#[test]
fn strangers_who_name_many_journals_and_stay_keep_out_no_save() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let mut flood = Flood::of(&trio.relay(A).mailboxes().clone(), trio.now());
    for link in 0..200 {
        let name = |at: usize| Message::For(JournalId(Hash::of("journal", &(link, at)).0));
        flood.send(PeerKey([0xdd; 32]), &frame((0..100).map(name)));
    }
    assert!(flood.relay.counters().channels < 3000);
    assert!(trio.upload(A, &people, chunks(&people, 2).0));
    flood.visits.clear();
    assert_eq!(flood.relay.budget_bytes(), 0);
}

/// Phones decode frames with the same code.
#[test]
fn a_frame_takes_no_more_than_it_weighs_and_one_that_is_too_heavy_ends_early() {
    use crate::statement::Body;
    let run = |facts| {
        let bodies = vec![FactBody::Held(Vec::new()); facts];
        Message::Run(crate::fact::Run { bodies, ..samples::run() })
    };
    let waits = Body::Waits { epoch: 0, left_s: vec![(0, 0); 30_000] };
    let statements = samples::each_body().into_iter().chain([waits]).map(samples::statement);
    let heavy = [run(1000), run(500_000)].into_iter().chain(statements.map(Message::Statement));
    for message in samples::each_message().into_iter().chain(heavy) {
        let (mut one, mut frame) = (Vec::new(), frame([]));
        message.write(&mut one);
        frame.extend(one.repeat((1_020_000 / one.len()).min(FRAME_MESSAGES_MAX)));
        let mut weighed = None;
        let taken = measure(|| weighed = Header::weigh(&frame));
        let spare = weighed.as_ref().map_or(0, |(_, all, _)| all.capacity() - all.len());
        let weight_bytes = weighed.map_or(0, |it| it.2) + spare * size_of::<Message>();
        assert!(
            taken.bytes_current <= weight_bytes as i64,
            "{taken:?} for {:?}",
            &one[..one.len().min(4)]
        );
        assert!(taken.bytes_max < FRAME_WEIGHT_BYTES_MAX as u64 + (1 << 20));
    }
}

#[test]
fn a_session_cuts_its_frames_however_much_it_says_at_once() {
    let limits = Limits::phone();
    let [mut sender, mut receiver] =
        [(); 2].map(|()| Session::new(PeerKey([1; 32]), &Arc::new(Gate::new(&limits)), &limits, 0));
    let (long, mut encoded) = (Message::Forgotten(vec![samples::HEAD; 1000]), Vec::new());
    for _ in 0..50 {
        sender.send_general(&long);
        long.write(&mut encoded);
    }
    sender.send_encoded(samples::JOURNAL, &encoded);
    let frames = sender.take_frames(0, &mut Counters::default());
    let batches = frames.iter().flat_map(|frame| receiver.receive(frame, 0).unwrap());
    assert_eq!(batches.map(|(_, messages)| messages.len()).sum::<usize>(), 100);
}
