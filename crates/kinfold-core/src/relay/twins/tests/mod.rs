//! Three [`RelayNode`]s on links that a test can stall, and phones that say just what it wants.

mod backups;
mod bounds;
mod bridging;
mod catching_up;
mod certainty;
mod comparisons;
mod drops;
mod floods;
mod hot;
mod imports;
mod lapses;
mod lateness;
mod loans;
mod mending;
mod moves;
mod new_disks;
mod objects;
mod overload;
mod removals;
mod room;
mod rounds;
mod slips;
mod wholeness;
mod write_offs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use super::Certainty::{self, New, Sure, Unsure};
use super::{CellFigures, Membership, TwinLane};
use crate::chain::Beginning;
use crate::cluster::MemoryBucket;
use crate::crypto::SigningSecret;
use crate::fact::FactBody;
use crate::journal::tests::People;
use crate::layout::Site::{self, A, B, C};
use crate::layout::{Layout, Plan};
use crate::limits::{CHUNK_BYTES, Limits};
use crate::memory::MemoryDisk;
use crate::proposal::Change;
use crate::relay::{Mailboxes, RelayNode, StoreDepot, TwinOutput};
use crate::roster::Epoch;
use crate::sync::{Gate, Session};
use crate::wire::{Ask, Awaits, Chunks, Detail, Gap, Message, Tips};
use crate::{Boot, Counters, Head, JournalId, Lane, LinkId, Output, PeerKey, Time};

/// Long enough for any round and comparison, and far shorter than any timeout.
const MOMENT_MS: u64 = 100;

/// One direction of one connection between twins.
type Wire = (Site, Site, TwinLane);

struct Trio {
    layout: Arc<Layout>,
    limits: [Limits; 3],
    disks: [MemoryDisk; 3],
    full: [Arc<AtomicBool>; 3],
    /// This relay's clock stands still, so no sync of its ends.
    hung: Option<Site>,
    /// For the relays that start from now on.
    bucket: Option<MemoryBucket>,
    relays: [Option<RelayNode>; 3],
    wires: BTreeMap<Wire, VecDeque<Vec<u8>>>,
    /// These deliver nothing, and lose nothing.
    stalled: BTreeSet<Wire>,
    carried_bytes: BTreeMap<Wire, usize>,
    phones: Vec<Line>,
    now_ms: u64,
}

/// A phone's link to one relay.
struct Line {
    site: Site,
    session: Session,
    heard: Vec<Message>,
    is_closed: bool,
}

#[derive(Clone, Copy)]
struct Phone(usize);

impl Trio {
    fn new() -> Self {
        Self::within([(); 3].map(|()| Limits::relay()))
    }

    fn within(limits: [Limits; 3]) -> Self {
        let mut trio = Self::unlinked(limits);
        Site::ALL.into_iter().for_each(|site| trio.start(site));
        trio.run(MOMENT_MS);
        trio
    }

    /// Three first disks, whose relays have yet to start.
    fn unlinked(limits: [Limits; 3]) -> Self {
        let relays = (0..3).map(|it| (PeerKey([it + 1; 32]), format!("host-{it}:1")));
        let layout = Layout::sign(
            1,
            Plan::in_turn(1, relays),
            PeerKey([0xee; 32]),
            &SigningSecret::from_bytes([9; 32]),
        );
        let (disks, relays, wires, stalled, carried_bytes, phones, now_ms) = Default::default();
        let layout = Arc::new(layout.unwrap());
        let trio = Self {
            layout,
            limits,
            disks,
            bucket: None,
            hung: None,
            full: Default::default(),
            relays,
            wires,
            stalled,
            carried_bytes,
            phones,
            now_ms,
        };
        for site in Site::ALL {
            trio.open(site, &trio.disks[site.index()]).mailboxes().exempt_disk().unwrap();
        }
        trio
    }

    /// A cell whose three relays have the genesis of these people's journal.
    fn with(people: &People) -> Self {
        let mut trio = Self::new();
        trio.found(people);
        trio
    }

    fn found(&mut self, people: &People) {
        let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
        assert!(self.upload(A, people, [genesis]));
    }

    fn now(&self) -> Time {
        let (monotonic_ms, wall_s) = (self.now_ms, 1_800_000_000 + self.now_ms / 1000);
        Time { monotonic_ms, wall_s, boot: Boot { id: 1, up_ms: self.now_ms } }
    }

    fn relay(&mut self, site: Site) -> &mut RelayNode {
        self.relays[site.index()].as_mut().unwrap()
    }

    /// Opens a relay on its disk, and links it to those that run.
    fn start(&mut self, site: Site) {
        self.relays[site.index()] = Some(self.open(site, &self.disks[site.index()]));
        for other in site.others() {
            self.relays[other.index()].is_some().then(|| self.link(site, other));
        }
    }

    fn open(&self, site: Site, disk: &MemoryDisk) -> RelayNode {
        let membership = Membership { layout: self.layout.clone(), cell: 0, site };
        let limits = self.limits[site.index()].clone();
        let depot = StoreDepot::new(disk.store()).unwrap().opened_at(self.now());
        let depot = Box::new(depot.full_while(self.full[site.index()].clone()));
        let mailboxes = Mailboxes::in_cell(depot, limits, usize::MAX, 4, membership);
        let relay = RelayNode::of(mailboxes, self.now());
        if let Some(bucket) = self.bucket.as_ref().map(|it| it.of_store(site.index() as u8)) {
            relay.mailboxes().use_bucket(Arc::new(bucket), crate::Keep::Always);
        }
        relay
    }

    /// It loses all that it has not synced.
    fn kill(&mut self, site: Site) {
        site.others().into_iter().for_each(|other| self.cut(site, other));
        self.relays[site.index()] = None;
        self.phones.iter_mut().for_each(|line| line.is_closed |= line.site == site);
    }

    fn restart(&mut self, site: Site) {
        self.kill(site);
        self.start(site);
    }

    fn figures(&mut self, site: Site) -> CellFigures {
        let now = self.now();
        self.relay(site).mailboxes().cell_figures(now).unwrap()
    }

    /// How many each relay has begun since its start.
    fn rounds(&mut self) -> [u64; 3] {
        Site::ALL.map(|site| match self.relays[site.index()] {
            Some(_) => self.figures(site).counts.rounds,
            None => 0,
        })
    }

    fn rounds_since(&mut self, before: [u64; 3]) -> [u64; 3] {
        let after = self.rounds();
        [0, 1, 2].map(|index| after[index] - before[index])
    }

    fn certainties(&mut self) -> [Certainty; 3] {
        Site::ALL.map(|site| self.figures(site).certainty)
    }

    fn link(&mut self, one: Site, other: Site) {
        for (from, to, lane) in both_ways(one, other) {
            self.wires.insert((from, to, lane), VecDeque::new());
            self.relay(from).twin_up(to, lane);
        }
    }

    fn cut(&mut self, one: Site, other: Site) {
        both_ways(one, other).for_each(|wire| self.break_wire(wire));
    }

    fn break_wire(&mut self, (from, to, lane): Wire) {
        self.wires.remove(&(from, to, lane));
        self.relays[from.index()].iter_mut().for_each(|relay| relay.twin_down(to, lane));
    }

    fn isolate(&mut self, site: Site) {
        site.others().into_iter().for_each(|other| self.cut(site, other));
    }

    /// Nobody catches up, since the bulk lanes have no link.
    fn rejoin(&mut self, site: Site) {
        site.others().into_iter().for_each(|other| self.link_rounds(site, other));
    }

    fn link_rounds(&mut self, one: Site, other: Site) {
        self.link(one, other);
        both_ways(one, other)
            .filter(|it| it.2 == TwinLane::Bulk)
            .for_each(|it| self.break_wire(it));
    }

    fn stall(&mut self, from: Site, to: Site) {
        self.stalled.extend(TwinLane::ALL.map(|lane| (from, to, lane)));
    }

    fn run(&mut self, for_ms: u64) {
        for _ in 0..for_ms {
            self.now_ms += 1;
            self.step();
        }
    }

    /// Each frame takes one such step to arrive.
    fn step(&mut self) {
        let now = self.now();
        for site in Site::ALL.into_iter().filter(|site| Some(*site) != self.hung) {
            self.relays[site.index()].iter_mut().for_each(|relay| relay.set_time(now));
        }
        for (&wire @ (from, to, lane), frames) in &mut self.wires {
            while let Some(frame) = frames.pop_front_if(|_| !self.stalled.contains(&wire)) {
                *self.carried_bytes.entry(wire).or_default() += frame.len();
                let relay = self.relays[to.index()].as_mut().unwrap();
                relay.handle_twin_frame(from, lane, &frame).unwrap();
            }
        }
        for (link, line) in (0..).zip(&mut self.phones).filter(|(_, line)| !line.is_closed) {
            for frame in line.session.take_frames(self.now_ms, &mut Counters::default()) {
                let relay = self.relays[line.site.index()].as_mut().unwrap();
                relay.handle_frame(LinkId(link), &frame).unwrap();
            }
        }
        Site::ALL.into_iter().for_each(|site| self.flush(site));
    }

    fn flush(&mut self, site: Site) {
        let Some(relay) = &mut self.relays[site.index()] else { return };
        for output in relay.flush().unwrap() {
            match output {
                Output::Send(LinkId(link), frame) => {
                    let Line { session, heard, .. } = &mut self.phones[link as usize];
                    let batches = session.receive(&frame, self.now_ms).unwrap();
                    heard.extend(batches.into_iter().flat_map(|(_, messages)| messages));
                    session.note_handled();
                }
                Output::Close(LinkId(link)) => self.phones[link as usize].is_closed = true,
                _ => {}
            }
        }
        for output in relay.take_twin_outputs() {
            match output {
                TwinOutput::Send(to, lane, frame) => {
                    self.wires.entry((site, to, lane)).and_modify(|it| it.push_back(frame));
                }
                TwinOutput::Close(to, lane) => {
                    self.break_wire((site, to, lane));
                    self.break_wire((to, site, lane));
                }
            }
        }
    }

    fn dial(&mut self, site: Site, key: PeerKey) -> Phone {
        self.dial_with(crate::DialRank(0), site, key)
    }

    fn dial_with(&mut self, rank: crate::DialRank, site: Site, key: PeerKey) -> Phone {
        let (limits, link) = (Limits::phone(), LinkId(self.phones.len() as u64));
        let session = Session::new(key, &Arc::new(Gate::new(&limits)), &limits, self.now_ms);
        self.phones.push(Line { site, session, heard: Vec::new(), is_closed: false });
        self.relay(site).link_up_with(rank, link, key);
        Phone(self.phones.len() - 1)
    }

    fn say(&mut self, phone: Phone, id: JournalId, messages: impl IntoIterator<Item = Message>) {
        let session = &mut self.phones[phone.0].session;
        for message in messages {
            session.send(id, &message);
            session.await_confirmation(Awaits::Now, self.now_ms);
        }
    }

    /// Gives `goods` on a new link, and lets no time pass.
    fn give(
        &mut self,
        site: Site,
        people: &People,
        goods: impl IntoIterator<Item = Message>,
    ) -> Phone {
        let phone = self.dial(site, device(people, 2));
        self.say(phone, people.id, goods);
        phone
    }

    /// Returns whether they are confirmed in a moment.
    fn upload(
        &mut self,
        site: Site,
        people: &People,
        goods: impl IntoIterator<Item = Message>,
    ) -> bool {
        let phone = self.give(site, people, goods);
        self.run(MOMENT_MS);
        self.is_confirmed(phone)
    }

    /// Asks for all facts and for news on a new link, and lets no time pass.
    fn ask(&mut self, site: Site, people: &People, key: PeerKey) -> Phone {
        let phone = self.dial(site, key);
        self.say(phone, people.id, [question()]);
        phone
    }

    /// The same for a guardian, a moment later.
    fn fetch(&mut self, site: Site, people: &People) -> Phone {
        let phone = self.ask(site, people, guardian(people, 0));
        self.run(MOMENT_MS);
        phone
    }

    fn has_heard(&self, phone: Phone, is_it: impl Fn(&Message) -> bool) -> bool {
        self.phones[phone.0].heard.iter().any(is_it)
    }

    fn is_confirmed(&self, phone: Phone) -> bool {
        let is_refusal = |it: &Message| {
            matches!(it, Message::Busy { .. } | Message::Missed | Message::Full { .. })
        };
        self.phones[phone.0].session.is_confirmed() && !self.has_heard(phone, is_refusal)
    }

    fn is_answered(&self, phone: Phone) -> bool {
        self.has_heard(phone, |it| matches!(it, Message::Done(_)))
    }

    /// Whether its last answer has said that the mailbox may have lost something.
    fn is_doubted(&self, phone: Phone) -> bool {
        let mut heard = self.phones[phone.0].heard.iter().rev();
        heard.find(|it| matches!(it, Message::Done(_))).expect("it has had no answer");
        let mut answer = heard.take_while(|it| !matches!(it, Message::Done(_)));
        answer.any(|it| matches!(it, Message::Refilling(gaps) if gaps.worst == Some(Gap::Lost)))
    }

    fn was_shown(&self, phone: Phone, people: &People, head: Head) -> bool {
        self.has_heard(phone, |it| {
            it.run().is_some_and(|it| it.ids(people.id).contains(&head.fact))
        })
    }

    fn holds(&mut self, site: Site, people: &People, head: Head) -> bool {
        self.relay(site).fact_ids(people.id).unwrap().contains(&head.fact)
    }

    /// On how many disks the fact would outlast a power loss.
    fn synced_copies(&self, people: &People, head: Head) -> usize {
        let has_it = |site: &Site| {
            let copy = self.disks[site.index()].snapshot().to_disk();
            self.open(*site, &copy).fact_ids(people.id).unwrap().contains(&head.fact)
        };
        Site::ALL.into_iter().filter(has_it).count()
    }
}

fn both_ways(one: Site, other: Site) -> impl Iterator<Item = Wire> {
    TwinLane::ALL.into_iter().flat_map(move |lane| [(one, other, lane), (other, one, lane)])
}

fn device(people: &People, index: usize) -> PeerKey {
    people.genesis.devices[index].phone()
}

fn guardian(people: &People, index: usize) -> PeerKey {
    people.genesis.circle.guardians[index].phone()
}

fn question() -> Message {
    let detail = Detail {
        chain: 1,
        salt: [0; 4],
        tips: Tips::Marked { marks: Vec::new(), latest_base: 0 },
        chunks: Chunks::All,
        has_no_room: false,
        shelves: None,
        tags: Vec::new(),
    };
    let (holds, turns, claim, seen) = Default::default();
    let (is_live, wants_pass, detail) = (true, false, Some(detail));
    Message::Ask(Box::new(Ask { holds, is_live, wants_pass, turns, claim, seen, detail }))
}

/// One small fact of a device.
fn save(people: &People, device: usize, previous: Option<Head>, body: u8) -> (Message, Head) {
    let (run, head) = people.run(device, previous, &[], &[body]);
    (Message::Run(run), head)
}

/// So many chunks of the first device, and the last head.
fn chunks(people: &People, count: usize) -> (Vec<Message>, Head) {
    let mut last = None;
    let chunk = |_| {
        let mut run = people.run(0, last, &[], &[0]).0;
        run.log.lane = Lane::Bulk;
        run.bodies = vec![FactBody::Held(vec![7; CHUNK_BYTES])];
        last = Some(people.sign_run(&mut run));
        Message::Run(run)
    };
    (Vec::from_iter((0..count).map(chunk)), last.unwrap())
}

/// The proposal and the closings that commit `change`, and the epoch that follows.
fn agreement(people: &People, epoch: &Epoch, change: Change) -> (Vec<Message>, Epoch) {
    let (proposal, statement) = people.propose(epoch, change);
    let closings = (0..3).map(|guardian| people.closing(guardian, epoch, &proposal, &[]));
    let goods = [statement].into_iter().chain(closings).map(Message::Statement).collect();
    (goods, epoch.follow(&proposal).unwrap())
}

fn is_busy(message: &Message) -> bool {
    matches!(message, Message::Busy { .. })
}

fn is_elsewhere(message: &Message) -> bool {
    matches!(message, Message::Elsewhere)
}
