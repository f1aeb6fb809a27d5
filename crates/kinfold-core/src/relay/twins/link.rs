//! One connection to a twin: its greeting, its queue, and why it ends.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;

use super::gifts::Gifts;
use super::inflow::Inflow;
use super::loans::Lender;
use super::offers::Try;
use super::wire::{Hello, Origin, TwinMessage, VERSION};
use super::{Membership, Peer, Site, State, Twin, TwinLane, Twins};
use crate::limits::{TWIN_FRAME_BYTES_FULL, TWIN_FRAME_BYTES_MAX, TWIN_QUEUE_BYTES_MAX};
use crate::relay::stake::Settled;
use crate::relay::{CELL_WAIT_MS, Mailboxes, Revision, lock};
use crate::{JournalId, Result, Time};

/// This relay's side of one connection to a twin, which has proved who it is. Drop it when that ends.
///
/// Give it each frame that comes, and have as many threads [`work`](Self::work) as it then asks for. After either,
/// commit the cells that are [due](Mailboxes::take_due_cells). Meanwhile, send what [`take_frame`](Self::take_frame) returns.
pub struct TwinLink {
    pub(super) relay: Arc<Mailboxes>,
    pub(super) site: Site,
    pub(super) peer: Peer,
    pub(super) lane: TwinLane,
    /// The twin's outbox for its lane shares this for as long as the link lasts.
    end: Arc<OnceLock<TwinEnd>>,
    pub(super) lender: Arc<Lender>,
    pub(super) gifts: Mutex<Gifts>,
    inflow: Mutex<Inflow>,
}

/// Why a [`TwinLink`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TwinEnd {
    /// A newer link has its site and lane.
    #[error("a newer connection has taken its place")]
    Replaced,
    /// The twin has this layout, and this relay has another.
    #[error("the twin has another layout, number {0}")]
    OtherLayout(u64),
    /// This relay has taken a later one.
    #[error("this relay has a new layout")]
    NewLayout,
    /// The twin speaks this version, and this relay does not.
    #[error("the twin speaks version {0} of the protocol between twins")]
    OtherVersion(u32),
    /// It is of the other cell of a move, and could not read all that it would be given.
    #[error("the move waits until it is upgraded")]
    NeedsUpgrade,
    /// It is not the twin or the lane that the link was made for.
    #[error("the other end is not this relay's twin in that site")]
    NoTwin,
    /// The twin has broken the protocol.
    #[error("the twin has sent a malformed frame")]
    Malformed,
    /// The twin has long owed a reply.
    #[error("the twin does not reply")]
    Silent,
    /// The twin's queue is full.
    #[error("the twin has fallen too far behind")]
    Behind,
    /// This relay has found its disk to be new or has stood still, and must meet its twins anew.
    #[error("this relay is no longer sure of its disk")]
    Unsure,
    /// While this relay was away, another with its key has become sure.
    #[error("another machine has run with this relay's `own.key`: stop that, and restart this one")]
    Supplanted,
}

/// The frames that wait for one link.
pub(super) struct Outbox {
    pub opened_ms: u64,
    /// On the bulk lane: since when it has been seen to wait for a reply, and has brought nothing.
    pub quiet_ms: Option<u64>,
    frames: VecDeque<Vec<u8>>,
    pub bytes: usize,
    /// Whether the twin's greeting has come.
    is_greeted: bool,
    end: Arc<OnceLock<TwinEnd>>,
    waker: Option<Waker>,
}

impl TwinLink {
    /// Takes the place of any earlier link to that site on that lane. `waker` is woken when it has
    /// a frame to send, or has ended.
    pub fn new(
        relay: &Arc<Mailboxes>,
        (site, lane, revision): (Site, TwinLane, Revision),
        waker: Option<Waker>,
        now: Time,
    ) -> Self {
        let (end, gifts, inflow) = Default::default();
        let (peer, lane) = match lane {
            TwinLane::Move => (Peer::Other(site), TwinLane::Bulk),
            lane => (Peer::Twin(site), lane),
        };
        let lender = Lender::new(&end);
        let link = Self { relay: relay.clone(), site, peer, lane, end, lender, gifts, inflow };
        if let Err(end) = link.open(revision, waker, now) {
            link.end.get_or_init(|| end);
        }
        link
    }

    /// Takes one frame, and returns how many more threads must call [`work`](Self::work).
    ///
    /// On the lane of rounds it never waits. On the bulk lane it may wait for the disk, and fails if that does.
    pub fn receive(&self, mut frame: &[u8], now: Time) -> Result<usize> {
        if frame.len() > TWIN_FRAME_BYTES_MAX {
            self.close(TwinEnd::Malformed);
        }
        self.relay.twins.iter().for_each(|twins| self.relay.notice_resumption(twins, now));
        let (mut is_greeted, mut replies, mut settled) =
            (self.note_heard(), Vec::new(), Settled::default());
        while !frame.is_empty() && self.end().is_none() {
            let whole = frame;
            let message = TwinMessage::take(&mut frame);
            match &message {
                _ if !is_greeted || self.lane != TwinLane::Rounds => {}
                Some(TwinMessage::Holds(holds)) => {
                    replies.push(*holds);
                    continue;
                }
                other => {
                    if let Some(id) = other.as_ref().and_then(TwinMessage::mailbox) {
                        lock(&self.inflow).add(id, &whole[..whole.len() - frame.len()]);
                        continue;
                    }
                }
            }
            settled.join(self.on_holds(&std::mem::take(&mut replies), now));
            match (message, is_greeted) {
                (Some(TwinMessage::Hello(hello, origin, generation)), false) => {
                    self.on_hello(hello, (origin, generation), now);
                    is_greeted = self.note_heard();
                }
                (Some(TwinMessage::Hangs(hangs)), _) if self.lane == TwinLane::Rounds => {
                    self.on_hangs(hangs, now)
                }
                (Some(message), true) => self.handle(message, now)?,
                _ => self.close(TwinEnd::Malformed),
            }
        }
        settled.join(self.on_holds(&replies, now));
        if self.lane == TwinLane::Bulk {
            self.give(now)?;
            self.catch_up(now)?;
            return self.relay.shrink(now).map(|()| 0);
        }
        let is_on_tour = self.with_twin(|twin| twin.catching_up.tour.is_some()) == Some(true);
        Ok(lock(&self.inflow).hire(is_on_tour.into()))
    }

    /// Handles what has come until nothing is left. This may wait for the disk, and fails only if that does.
    pub fn work(&self, clock: &dyn Fn() -> Time) -> Result<()> {
        let mut done = None;
        while let Some((id, messages)) = { lock(&self.inflow).next(done) } {
            let mut rest = &messages[..];
            while let Some(message) = TwinMessage::take(&mut rest).filter(|_| self.end().is_none())
            {
                self.handle(message, clock())?;
            }
            self.relay.shrink(clock())?;
            done = Some((id, messages.len()));
        }
        self.catch_up(clock())
    }

    /// Whether to give it another frame before its work has ended.
    pub fn takes_frames(&self) -> bool {
        !lock(&self.inflow).is_full()
    }

    /// The next frame to send. It never waits.
    pub fn take_frame(&self) -> Option<Vec<u8>> {
        self.with_twin(|twin| {
            let outbox = twin.links.get_mut(&self.lane)?;
            outbox.frames.pop_front().inspect(|frame| outbox.bytes -= frame.len())
        })?
    }

    /// Why the connection must be closed, if it must.
    pub fn end(&self) -> Option<TwinEnd> {
        self.end.get().copied()
    }

    pub(super) fn close(&self, end: TwinEnd) {
        self.with_twin(|twin| twin.end_link(self.lane, end));
    }

    pub(super) fn send(&self, message: &TwinMessage) {
        let encoded = crate::ids::encode(message);
        self.with_twin(|twin| twin.send_encoded(self.lane, &encoded));
    }

    /// Call it once a mailbox has crossed. In a refill all do, on the bulk lane, and they must not fill the cache.
    pub(super) fn let_pass(&self, id: JournalId) {
        if self.lane == TwinLane::Bulk {
            self.relay.locked(id, |mailbox| mailbox.unload_if_idle(&self.relay));
        }
    }

    /// Does nothing once the link has ended. So what came over it counts only while it lasts.
    pub(super) fn with_state<T>(&self, work: impl FnOnce(&Twins, &mut State) -> T) -> Option<T> {
        let twins = self.relay.twins.as_ref()?;
        let mut state = twins.state();
        self.end().is_none().then(|| work(twins, &mut state))
    }

    pub(super) fn with_twin<T>(&self, work: impl FnOnce(&mut Twin) -> T) -> Option<T> {
        self.with_state(|_, state| state.peer(self.peer).map(work))?
    }

    /// Returns whether the twin's greeting has come.
    fn note_heard(&self) -> bool {
        let note = |outbox: &mut Outbox| {
            outbox.quiet_ms = None;
            outbox.is_greeted
        };
        self.with_twin(|twin| twin.links.get_mut(&self.lane).is_some_and(note)) == Some(true)
    }

    fn open(&self, revision: Revision, waker: Option<Waker>, now: Time) -> Result<(), TwinEnd> {
        let twins = self.relay.twins.as_ref().ok_or(TwinEnd::NoTwin)?;
        // The slips that it would be given may have lapses already.
        if self.peer == Peer::Other(self.site) && revision < Revision::SECOND {
            return Err(TwinEnd::NeedsUpgrade);
        }
        // A greeting alone would tell the twin that this relay can end rounds again.
        let tells_of_hang = (self.lane == TwinLane::Rounds && revision >= Revision::SECOND)
            && self.relay.sync_ms(now) >= CELL_WAIT_MS;
        self.relay.notice_resumption(twins, now);
        let mut state = self.relay.reviewed_state(twins);
        if state.heard.is_supplanted {
            return Err(TwinEnd::Supplanted);
        }
        let recollection = state.recollection_for(self.site);
        let Membership { layout, cell, site } = twins.membership();
        let hello =
            Hello { version: VERSION, layout: layout.number(), cell, site, lane: self.lane };
        let (origin, generation) = (state.disk.origin_for(self.site), twins.depot.stint().folder);
        let hello = TwinMessage::Hello(hello, origin, generation);
        let twin = state.peer(self.peer).ok_or(TwinEnd::NoTwin)?;
        twin.end_link(self.lane, TwinEnd::Replaced);
        twin.revision = Some(revision);
        let (quiet_ms, frames, bytes, is_greeted) = Default::default();
        let (opened_ms, end) = (now.monotonic_ms, self.end.clone());
        twin.links.insert(
            self.lane,
            Outbox { opened_ms, quiet_ms, frames, bytes, is_greeted, end, waker },
        );
        if tells_of_hang {
            twin.send(self.lane, &TwinMessage::Hangs(true));
            twin.hangs.ours = true;
            // That sync may have ended meanwhile.
            self.relay.urge_round();
        }
        twin.send(self.lane, &hello);
        if self.peer == Peer::Twin(self.site) && revision >= Revision::SECOND {
            twin.send(self.lane, &recollection);
        }
        Ok(())
    }

    /// What the far end has to say first.
    fn expected_hello(&self, twins: &Twins) -> Hello {
        let (Membership { layout, cell, .. }, Self { site, lane, .. }) = (twins.membership(), self);
        let other = layout.partner_of(cell).filter(|_| self.peer == Peer::Other(*site));
        let (layout, cell) = (layout.number(), other.unwrap_or(cell));
        Hello { version: VERSION, layout, cell, site: *site, lane: *lane }
    }

    fn handle(&self, message: TwinMessage, now: Time) -> Result<()> {
        match (message, self.lane) {
            (TwinMessage::Offer(offer), TwinLane::Rounds) => {
                self.on_offer(offer, (Try::First, None), now)?
            }
            (TwinMessage::Insists(offer), TwinLane::Rounds) => {
                self.on_offer(offer, (Try::Last, None), now)?
            }
            (TwinMessage::Has(has), TwinLane::Rounds) => self.on_has(has, now)?,
            (TwinMessage::Lends(offer, access), TwinLane::Rounds) => {
                self.on_offer(offer, (Try::First, Some(access)), now)?
            }
            (TwinMessage::Differs { round, id }, TwinLane::Rounds) => {
                self.on_differs(round, id, now)?
            }
            (TwinMessage::Synced { round }, TwinLane::Rounds) => self.on_synced(round),
            (TwinMessage::Spread { round }, TwinLane::Rounds) => self.on_spread(round),
            (TwinMessage::Spell(spell), TwinLane::Rounds) => {
                self.with_twin(|twin| twin.spells.theirs = Some(spell));
            }
            (TwinMessage::Recalls(it), _) if self.peer == Peer::Twin(self.site) => {
                self.on_recalls(it)
            }
            (TwinMessage::Want(want), _) => self.on_want(want, now)?,
            (TwinMessage::Page { id, pull, goods, end }, _) => {
                self.on_page((id, pull), goods, end, now)?
            }
            (TwinMessage::Got { bytes }, TwinLane::Bulk) => lock(&self.gifts).note_got(bytes),
            (TwinMessage::Report(report), TwinLane::Rounds) => self.on_report(report, now),
            (TwinMessage::Level, TwinLane::Rounds) => self.on_level(now),
            (TwinMessage::Filled(filler), TwinLane::Rounds) => self.on_filled(filler),
            (TwinMessage::Look { tour, span, has_changed }, TwinLane::Bulk) => {
                self.relay.store_write_offs(now)?;
                self.on_look(tour, span, has_changed)?
            }
            (TwinMessage::Seen { tour, certainty, contents }, TwinLane::Bulk) => {
                self.on_seen(tour, certainty, contents)?
            }
            (TwinMessage::Lacks(lacks), TwinLane::Bulk) => self.on_lacks(&lacks, now)?,
            (TwinMessage::Places { id, bodies }, TwinLane::Bulk) => {
                self.relay.note_places(id, bodies)
            }
            (TwinMessage::Hauled { id }, TwinLane::Bulk) => self.on_hauled(id, now)?,
            (TwinMessage::BypassesWanted { id, chain, phone, wanted }, TwinLane::Bulk) => {
                self.on_bypasses_wanted((id, chain), (phone, &wanted), now)?
            }
            (TwinMessage::Bypass { id, bypass }, TwinLane::Bulk) => {
                self.on_bypass(id, &bypass, now)?
            }
            _ => self.close(TwinEnd::Malformed),
        }
        Ok(())
    }

    fn on_hello(&self, theirs: Hello, (origin, generation): (Origin, u64), now: Time) {
        self.with_state(|twins, state| {
            let ours = self.expected_hello(twins);
            let Some(twin) = state.peer(self.peer) else { return };
            if theirs != ours {
                let end = match theirs {
                    Hello { version, .. } if version != VERSION => TwinEnd::OtherVersion(version),
                    Hello { layout, .. } if layout != ours.layout => TwinEnd::OtherLayout(layout),
                    _ => TwinEnd::NoTwin,
                };
                return twin.end_link(self.lane, end);
            }
            twin.generation = Some(generation);
            state.note_met(generation);
            match self.peer {
                Peer::Twin(site) => state.meet(site, origin, self.relay.tick()),
                Peer::Other(site) => state.moves.note_met(site),
            }
            let Some(twin) = state.peer(self.peer) else { return };
            twin.links.entry(self.lane).and_modify(|outbox| outbox.is_greeted = true);
            if self.lane == TwinLane::Rounds {
                twin.met_at = self.relay.tick();
            }
            twin.tour_soon(now);
            self.relay.review_twins(twins, state, now);
            state.begin_due_tours(now);
            // What the last link has left unfinished is tried again.
            if state.rounds.repeat_open() {
                self.relay.urge_round();
            }
        });
    }
}

impl Drop for TwinLink {
    fn drop(&mut self) {
        self.close(TwinEnd::Replaced);
        lock(&self.gifts).drop_all(&self.relay);
    }
}

impl Twin {
    pub(super) fn is_greeted(&self, lane: TwinLane) -> bool {
        self.links.get(&lane).is_some_and(|outbox| outbox.is_greeted)
    }

    pub(super) fn queued_bytes(&self, lane: TwinLane) -> usize {
        self.links.get(&lane).map_or(0, |outbox| outbox.bytes)
    }

    /// Queues whole messages, if the lane has a link. One whose queue is full ends.
    pub(super) fn send_encoded(&mut self, lane: TwinLane, messages: &[u8]) {
        let Some(outbox) = self.links.get_mut(&lane) else { return };
        outbox.bytes += messages.len();
        if outbox.bytes > TWIN_QUEUE_BYTES_MAX {
            return self.end_link(lane, TwinEnd::Behind);
        }
        match outbox.frames.back_mut() {
            Some(last) if last.len() + messages.len() <= TWIN_FRAME_BYTES_FULL => {
                last.extend_from_slice(messages)
            }
            _ => {
                outbox.frames.push_back(messages.to_vec());
                outbox.waker.iter().for_each(Waker::wake_by_ref);
            }
        }
    }

    /// Drops all that depends on the link. A round's number means something only on the link that brought it.
    pub(super) fn end_link(&mut self, lane: TwinLane, end: TwinEnd) {
        let Some(outbox) = self.links.remove(&lane) else { return };
        outbox.end.get_or_init(|| end);
        outbox.waker.iter().for_each(Waker::wake_by_ref);
        self.pulls.retain(|_, pull| lane == TwinLane::Bulk && pull.lane != lane);
        (self.catching_up.tour, self.catching_up.ended_ms) = (None, None);
        if lane == TwinLane::Rounds {
            (self.unsynced, self.syncing, self.fills) = Default::default();
            (self.report, self.told, self.spells, self.levelling) = Default::default();
            (self.replied, self.hangs) = (self.offered, Default::default());
            self.pace.forget_round();
            self.unspread.forget_rounds();
        }
    }
}
