//! A whole relay on one thread, driven as a phone is. Simulators use it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use super::Revision;
use super::commits::Joined;
use super::forwarding::{Exchange, LegEvent};
use super::mailbox::Replica;
use super::{
    Blocking, Dialler, Forwarder, Mailboxes, Membership, PushBudget, PushFate, PushWays,
    StoreDepot, TEND_MS, TrunkOutput, TwinLane, TwinLink, Visit, Waking, lock,
};
use crate::layout::{Layout, Post, Site};
use crate::limits::Limits;
use crate::timers::Timers;
use crate::{
    Counters, DialRank, FactId, Hash, JournalId, LinkId, Output, PeerKey, Result, Store, Time,
    Turns,
};

/// A link has its place from its frame until the next flush.
const PLACES: usize = 4;
/// In a cell: how long a round is on its way before this relay syncs, and how long that takes.
const SYNC_MS: u64 = 2;

/// [`Mailboxes`] in one [`Store`], with a [`Visit`] for each link.
///
/// After an [`Error::Disk`](crate::Error::Disk), drop it and open it again.
pub struct RelayNode {
    mailboxes: Arc<Mailboxes>,
    visits: BTreeMap<LinkId, Visit>,
    /// The links whose visits have something to do.
    ready: Arc<Mutex<BTreeSet<LinkId>>>,
    /// The links that have ended before their visits.
    parted: BTreeSet<LinkId>,
    timers: Timers<Timer>,
    /// The commit that runs.
    commit: Option<Joined>,
    twin_links: BTreeMap<(Site, TwinLane), TwinLink>,
    /// If it forwards, its phones' links end here, and its visits are on legs.
    exchange: Option<Exchange>,
    now: Time,
    waking: Option<(Arc<Waking>, Turns)>,
    /// The key of a replaced relay, if that is the one that phones dial it by.
    pub old_key: Option<PeerKey>,
    /// In a cell: how much longer than usual each sync takes.
    pub sync_delay_ms: u64,
}

/// What a [`RelayNode`] wants done with a link to a twin.
#[derive(Debug, PartialEq, Eq)]
pub enum TwinOutput {
    /// Send this frame.
    Send(Site, TwinLane, Vec<u8>),
    /// It has ended, and should be made again.
    Close(Site, TwinLane),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Tend,
    Link(LinkId),
    /// A round leaves, is synced, or is known to be.
    Begin,
    Run,
    End,
}

pub(super) struct Alarm {
    pub link: LinkId,
    pub ready: Arc<Mutex<BTreeSet<LinkId>>>,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        lock(&self.ready).insert(self.link);
    }
}

impl RelayNode {
    /// Opens a relay. It never dials, and holds no keys.
    pub fn open(store: Box<dyn Store>, limits: Limits, now: Time) -> Result<Self> {
        let depot = StoreDepot::new(store)?.opened_at(now);
        Ok(Self::of(Mailboxes::new(Box::new(depot), limits, usize::MAX, PLACES), now))
    }

    /// The same for one relay of a cell. Its rounds leave for its twins a moment before it has synced them.
    pub fn in_cell(
        store: Box<dyn Store>,
        limits: Limits,
        membership: Membership,
        now: Time,
    ) -> Result<Self> {
        Ok(Self::in_cell_on(StoreDepot::new(store)?, limits, membership, now))
    }

    /// The same on a `depot` that has just been made.
    pub fn in_cell_on(
        depot: StoreDepot,
        limits: Limits,
        membership: Membership,
        now: Time,
    ) -> Self {
        let depot = Box::new(depot.opened_at(now));
        Self::of(Mailboxes::in_cell(depot, limits, usize::MAX, PLACES, membership), now)
    }

    /// The same on any depot.
    pub fn of(mailboxes: Arc<Mailboxes>, now: Time) -> Self {
        let (visits, ready, parted, timers, commit, twin_links, exchange, waking, old_key) =
            Default::default();
        Self {
            mailboxes,
            visits,
            ready,
            parted,
            timers,
            commit,
            twin_links,
            exchange,
            now,
            waking,
            old_key,
            sync_delay_ms: 0,
        }
    }

    /// Has it ask for pushes, with [`Output::UrgentMail`]. Call it before the first link, with another
    /// `seed` at each start.
    pub fn wake_phones(&mut self, budget: PushBudget, turns: Turns, seed: u32) {
        let seed = Hash::of("kinfold 1 planner", &(self.now.wall_s, self.now.boot, seed)).0;
        let ways = PushWays { wakes_by_key: true, ..PushWays::default() };
        let waking = Waking::new(budget, ways, u32::from_le_bytes(seed.as_chunks().0[0]));
        self.mailboxes.wake_phones(waking.clone());
        self.waking = Some((waking, turns));
    }

    /// Has it forward, as the relay at `own`. Call it before the first link. It then needs a trunk to each relay
    /// for which [`Post::shares_trunk`] holds.
    pub fn forward(&mut self, layout: Arc<Layout>, own: Post) {
        let links_max = self.mailboxes.limits.links_max;
        self.exchange =
            Some(Exchange::new(Forwarder::new(&self.mailboxes, layout, own, links_max)));
    }

    /// Has it work under `layout` from now on, if that is a later one.
    pub fn adopt_layout(&self, layout: &Arc<Layout>) {
        match self.forwarder() {
            Some(forwarder) => forwarder.adopt(layout, self.now),
            None => self.mailboxes.adopt_layout(layout, self.now),
        }
    }

    /// Unless it does not forward.
    pub fn forwarder(&self) -> Option<&Forwarder> {
        self.exchange.as_ref().map(|exchange| &*exchange.forwarder)
    }

    /// The own key of the relay to which it forwards what a link says of journal `id`. That may be itself.
    pub fn holder_of(&self, link: LinkId, id: JournalId) -> Option<PeerKey> {
        self.exchange.as_ref()?.holder_of(link, id)
    }

    /// What all its links share.
    pub fn mailboxes(&self) -> &Arc<Mailboxes> {
        &self.mailboxes
    }

    /// Sets the clocks. Call it before each batch of calls.
    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    /// Takes a link, once its peer has proved `peer`.
    pub fn link_up(&mut self, link: LinkId, peer: PeerKey) {
        self.link_up_with(DialRank(0), link, peer);
    }

    /// The same for a phone that has dialled with this `rank`.
    pub(super) fn link_up_with(&mut self, rank: DialRank, link: LinkId, peer: PeerKey) {
        let dialler = Dialler { peer, rank, old_key: self.old_key };
        match &mut self.exchange {
            Some(exchange) => exchange.link_up(link, dialler, self.now),
            None => self.begin_visit(link, dialler),
        }
    }

    /// Forgets a link that has ended.
    pub fn link_down(&mut self, link: LinkId) {
        match &mut self.exchange {
            Some(exchange) => exchange.link_down(link),
            None => self.end_visit(link),
        }
    }

    /// Takes one frame. A malformed one ends the link.
    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8]) -> Result<()> {
        let Some(exchange) = &mut self.exchange else { return self.hand_to_visit(link, frame) };
        exchange.handle_frame(link, frame, self.now);
        Ok(())
    }

    /// Takes a trunk to the relay whose own key is `far`, in place of any earlier one.
    pub fn trunk_up(&mut self, far: PeerKey) {
        self.trunk_up_in(Revision::OWN, far);
    }

    /// The same if that relay has this `revision`.
    pub(super) fn trunk_up_in(&mut self, revision: Revision, far: PeerKey) {
        self.exchange.iter_mut().for_each(|exchange| exchange.trunk_up(revision, far));
    }

    /// Forgets such a trunk that has ended.
    pub fn trunk_down(&mut self, far: PeerKey) {
        self.exchange.iter_mut().for_each(|exchange| exchange.trunk_down(far));
    }

    /// As a relay's runtime does at each beat.
    #[cfg(test)]
    pub(super) fn probe_trunks(&self) {
        self.exchange.iter().for_each(|exchange| exchange.probe_trunks(self.now));
    }

    /// Takes one frame of such a trunk.
    pub fn handle_trunk_frame(&mut self, far: PeerKey, frame: &[u8]) {
        self.exchange.iter_mut().for_each(|exchange| exchange.handle_trunk_frame(far, frame));
    }

    /// What has to be done with its trunks. Call it after each flush.
    pub fn take_trunk_outputs(&mut self) -> Vec<TrunkOutput> {
        self.exchange.as_mut().map(|it| it.take_trunk_outputs(self.now)).unwrap_or_default()
    }

    /// Takes a link to the twin in `site`, in place of any earlier one on that lane.
    pub fn twin_up(&mut self, site: Site, lane: TwinLane) {
        self.twin_up_in(Revision::OWN, site, lane);
    }

    /// The same if the twin may run another release.
    pub fn twin_up_in(&mut self, revision: Revision, site: Site, lane: TwinLane) {
        let link = TwinLink::new(&self.mailboxes, (site, lane, revision), None, self.now);
        self.twin_links.insert((site, lane), link);
    }

    /// Forgets such a link that has ended.
    pub fn twin_down(&mut self, site: Site, lane: TwinLane) {
        self.twin_links.remove(&(site, lane));
    }

    /// Takes one frame from a twin. A malformed one ends the link.
    pub fn handle_twin_frame(&mut self, site: Site, lane: TwinLane, frame: &[u8]) -> Result<()> {
        let Some(link) = self.twin_links.get(&(site, lane)) else { return Ok(()) };
        (0..link.receive(frame, self.now)?).try_for_each(|_| link.work(&|| self.now))
    }

    /// What has to be done with the links to its twins. Call it after each flush.
    pub fn take_twin_outputs(&mut self) -> Vec<TwinOutput> {
        let mut outputs = Vec::new();
        self.twin_links.retain(|&(site, lane), link| {
            let frames = std::iter::from_fn(|| link.take_frame());
            outputs.extend(frames.map(|frame| TwinOutput::Send(site, lane, frame)));
            outputs.extend(link.end().map(|_| TwinOutput::Close(site, lane)));
            link.end().is_none()
        });
        outputs
    }

    /// Does all that is due, and returns what may leave.
    pub fn flush(&mut self) -> Result<Vec<Output>> {
        let (mut outputs, now) = (Vec::new(), self.now);
        while let Some(timer) = self.timers.pop(now.monotonic_ms) {
            match timer {
                Timer::Link(link) => drop(lock(&self.ready).insert(link)),
                Timer::Tend => self.mailboxes.tend(now)?,
                Timer::Begin => {
                    self.commit = self.mailboxes.begin_commit(now)?;
                    self.timers.arm(Timer::Run, now.monotonic_ms + SYNC_MS + self.sync_delay_ms);
                }
                Timer::Run => {
                    self.commit.iter().try_for_each(|it| self.mailboxes.run_commit(it))?;
                    self.timers.arm(Timer::End, now.monotonic_ms + SYNC_MS);
                }
                Timer::End => {
                    self.commit
                        .take()
                        .into_iter()
                        .for_each(|it| self.mailboxes.end_commit(it, now));
                    self.mailboxes.keep_if_due().then(|| self.plan_round());
                }
            }
        }
        while self.mailboxes.run_haul(&|| now)? {}
        self.mailboxes.patrol(&|| now)?;
        match self.exchange.is_some() {
            true => self.serve_legs(&mut outputs)?,
            false => self.serve_visits(&mut outputs)?,
        }
        if self.mailboxes.twins.is_some() {
            self.commit_if_due()?;
            self.mailboxes.twins_due_ms(now).inspect(|at_ms| self.timers.arm(Timer::Tend, *at_ms));
        }
        if let Some((waking, turns)) = &self.waking {
            let pushes = match self.forwarder() {
                Some(forwarder) => forwarder.plan_pushes(*turns, now)?,
                None => self.mailboxes.plan_pushes(*turns, now)?,
            };
            for push in pushes {
                outputs.push(Output::UrgentMail(push.phone));
                waking.report(push, PushFate::Delivered, now.monotonic_ms);
            }
        }
        if self.mailboxes.wants_tending() {
            self.timers.arm(Timer::Tend, now.monotonic_ms + TEND_MS);
        }
        Ok(outputs)
    }

    /// The monotonic time at which to flush again.
    pub fn next_timer(&self) -> Option<u64> {
        let exchange = self.exchange.as_ref();
        let is_due = !lock(&self.ready).is_empty() || exchange.is_some_and(Exchange::is_due);
        let now_ms = is_due.then_some(self.now.monotonic_ms);
        let push_ms = self.waking.as_ref().and_then(|(waking, _)| waking.next_ms());
        [now_ms, self.timers.next(), push_ms, exchange.and_then(Exchange::next_timer)]
            .into_iter()
            .flatten()
            .min()
    }

    /// The facts that it holds of journal `id`. If reading them meets damage, it fails, and the
    /// mailbox is forgotten.
    pub fn fact_ids(&self, id: JournalId) -> Result<Vec<FactId>> {
        let read = |replica: &mut Replica| replica.journal.fact_ids(&mut replica.rows);
        let facts = self.mailboxes.look_into(id, self.now, |_, replica| read(replica))?;
        facts.ok_or_else(crate::rows::missing)
    }

    /// Counts since it was opened.
    pub fn counters(&self) -> Counters {
        self.mailboxes.counters()
    }

    /// Makes everything durable, for a clean shutdown.
    pub fn close(self) -> Result<()> {
        self.mailboxes.close(self.now)
    }

    fn begin_visit(&mut self, link: LinkId, Dialler { peer, rank, old_key }: Dialler) {
        let waker = Waker::from(Arc::new(Alarm { link, ready: self.ready.clone() }));
        waker.wake_by_ref();
        let visit = Visit::new(&self.mailboxes, (peer, rank), Some(waker), self.now);
        self.visits.insert(link, visit.under_old_key(old_key));
    }

    fn end_visit(&mut self, link: LinkId) {
        if self.visits.get(&link).is_some_and(Visit::may_take_again) {
            self.parted.insert(link);
        } else {
            self.visits.remove(&link);
            self.timers.cancel(Timer::Link(link));
        }
    }

    fn hand_to_visit(&mut self, link: LinkId, frame: &[u8]) -> Result<()> {
        let Some(visit) = self.visits.get_mut(&link) else { return Ok(()) };
        lock(&self.ready).insert(link);
        visit.receive(frame, self.now);
        Self::work(visit, self.now)
    }

    fn serve_visits(&mut self, outputs: &mut Vec<Output>) -> Result<()> {
        let now = self.now;
        while let Some(link) = { lock(&self.ready).pop_first() } {
            let Some(visit) = self.visits.get_mut(&link) else { continue };
            Self::work(visit, now)?;
            let has_parted = self.parted.remove(&link);
            let frames = visit.take_frames(now).into_iter().filter(|_| !has_parted);
            outputs.extend(frames.map(|frame| Output::Send(link, frame)));
            self.timers.cancel(Timer::Link(link));
            if visit.is_over() {
                self.visits.remove(&link);
                outputs.push(Output::Close(link));
            } else if let Some(at_ms) = visit.next_timer() {
                self.timers.arm(Timer::Link(link), at_ms);
            }
            if has_parted {
                self.end_visit(link);
            }
            self.commit_if_due()?;
        }
        Ok(())
    }

    /// Lets fronts and visits take turns until neither has more for the other.
    fn serve_legs(&mut self, outputs: &mut Vec<Output>) -> Result<()> {
        while let Some(exchange) = &mut self.exchange {
            for (leg, event) in exchange.step(outputs, self.now)? {
                match event {
                    LegEvent::Up(dialler) => self.begin_visit(leg, dialler),
                    LegEvent::Frame(frame) if frame.is_empty() => {
                        self.visits.entry(leg).and_modify(|it| it.note_arriving(0, self.now));
                    }
                    LegEvent::Frame(frame) => self.hand_to_visit(leg, &frame)?,
                    LegEvent::Down => self.end_visit(leg),
                }
            }
            let mut said = Vec::new();
            self.serve_visits(&mut said)?;
            let Some(exchange) = &mut self.exchange else { break };
            outputs.extend(said.into_iter().filter_map(|output| exchange.take_from_visit(output)));
            if !exchange.is_due() {
                break;
            }
        }
        Ok(())
    }

    fn commit_if_due(&mut self) -> Result<()> {
        match self.mailboxes.take_due_commit() {
            true if self.mailboxes.is_alone() => while self.mailboxes.commit(&|| self.now)? {},
            true => self.plan_round(),
            false => {}
        }
        Ok(())
    }

    fn plan_round(&mut self) {
        let pause_ms = self.mailboxes.commit_pause_ms(self.now);
        self.timers.arm(Timer::Begin, self.now.monotonic_ms + pause_ms);
    }

    /// It works in the two steps that a real relay takes, on its two kinds of thread.
    fn work(visit: &mut Visit, now: Time) -> Result<()> {
        if !visit.work(now, Blocking::Avoided)? {
            visit.work(now, Blocking::Allowed)?;
        }
        Ok(())
    }
}
