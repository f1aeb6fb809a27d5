//! One connection to a twin: its greeting, its queue, and why it ends.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;

use super::gifts::Gifts;
use super::wire::{Hello, TwinMessage, VERSION};
use super::{Site, State, Twin, TwinLane, Twins};
use crate::limits::{TWIN_FRAME_BYTES_FULL, TWIN_FRAME_BYTES_MAX, TWIN_QUEUE_BYTES_MAX};
use crate::relay::{Mailboxes, lock};
use crate::{Result, Time};

/// This relay's side of one connection to a twin, which has proved who it is. Drop it when that ends.
///
/// One thread gives it each frame that comes, and then commits the cells that are
/// [due](Mailboxes::take_due_cells). Another may send what [`take_frame`](Self::take_frame) returns.
pub struct TwinLink {
    pub(super) relay: Arc<Mailboxes>,
    pub(super) site: Site,
    pub(super) lane: TwinLane,
    /// The twin's outbox for its lane shares this for as long as the link lasts.
    end: Arc<OnceLock<TwinEnd>>,
    pub(super) gifts: Mutex<Gifts>,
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
    /// The twin speaks this version, and this relay does not.
    #[error("the twin speaks version {0} of the protocol between twins")]
    OtherVersion(u32),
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
    /// This relay takes no part in rounds until it has room.
    #[error("this relay's disk is full")]
    DiskFull,
    /// This relay has found damage or has stood still, and must meet its twins anew.
    #[error("this relay is no longer sure of its disk")]
    Unsure,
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
        (site, lane): (Site, TwinLane),
        waker: Option<Waker>,
        now: Time,
    ) -> Self {
        let (end, gifts) = Default::default();
        let link = Self { relay: relay.clone(), site, lane, end, gifts };
        if let Err(end) = link.open(waker, now) {
            link.end.get_or_init(|| end);
        }
        link
    }

    /// Handles one frame. This may wait for the disk, and fails only if that does.
    pub fn receive(&self, mut frame: &[u8], now: Time) -> Result<()> {
        if frame.len() > TWIN_FRAME_BYTES_MAX {
            self.close(TwinEnd::Malformed);
        }
        self.relay.twins.iter().for_each(|twins| self.relay.notice_resumption(twins, now));
        self.with_twin(|twin| twin.links.get_mut(&self.lane).map(|it| it.quiet_ms = None));
        while !frame.is_empty() && self.end().is_none() {
            match TwinMessage::take(&mut frame) {
                Some(message) => self.handle(message, now)?,
                None => self.close(TwinEnd::Malformed),
            }
        }
        self.give(now)?;
        self.catch_up(now)?;
        self.relay.shrink(now)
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

    /// Does nothing once the link has ended. So what came over it counts only while it lasts.
    pub(super) fn with_state<T>(&self, work: impl FnOnce(&Twins, &mut State) -> T) -> Option<T> {
        let twins = self.relay.twins.as_ref()?;
        let mut state = twins.state();
        self.end().is_none().then(|| work(twins, &mut state))
    }

    pub(super) fn with_twin<T>(&self, work: impl FnOnce(&mut Twin) -> T) -> Option<T> {
        self.with_state(|_, state| state.twins.get_mut(&self.site).map(work))?
    }

    fn open(&self, waker: Option<Waker>, now: Time) -> Result<(), TwinEnd> {
        let twins = self.relay.twins.as_ref().ok_or(TwinEnd::NoTwin)?;
        if self.relay.is_disk_full() {
            return Err(TwinEnd::DiskFull);
        }
        self.relay.notice_resumption(twins, now);
        let mut state = self.relay.reviewed_state(twins);
        let twin = state.twins.get_mut(&self.site).ok_or(TwinEnd::NoTwin)?;
        twin.end_link(self.lane, TwinEnd::Replaced);
        let (quiet_ms, frames, bytes, is_greeted) = Default::default();
        let (opened_ms, end) = (now.monotonic_ms, self.end.clone());
        twin.links.insert(
            self.lane,
            Outbox { opened_ms, quiet_ms, frames, bytes, is_greeted, end, waker },
        );
        twin.send(self.lane, &TwinMessage::Hello(self.hello(twins, twins.membership.site)));
        Ok(())
    }

    fn hello(&self, twins: &Twins, site: Site) -> Hello {
        Hello { version: VERSION, layout: twins.membership.layout.number(), site, lane: self.lane }
    }

    fn handle(&self, message: TwinMessage, now: Time) -> Result<()> {
        let is_greeted = self.with_twin(|twin| twin.is_greeted(self.lane)) == Some(true);
        match (message, self.lane) {
            (TwinMessage::Hello(hello), _) if !is_greeted => self.on_hello(hello, now),
            _ if !is_greeted => self.close(TwinEnd::Malformed),
            (TwinMessage::Offer(offer), TwinLane::Rounds) => self.on_offer(offer, now)?,
            (TwinMessage::Differs { round, id }, TwinLane::Rounds) => {
                self.on_differs(round, id, now)?
            }
            (TwinMessage::Holds(holds), TwinLane::Rounds) => self.on_holds(holds, now),
            (TwinMessage::Spell(spell), TwinLane::Rounds) => {
                self.with_twin(|twin| twin.spells.theirs = Some(spell));
            }
            (TwinMessage::Want(want), _) => self.on_want(want, now)?,
            (TwinMessage::Page { id, pull, goods, end }, _) => {
                self.on_page((id, pull), goods, end, now)?
            }
            (TwinMessage::Got { bytes }, TwinLane::Bulk) => lock(&self.gifts).note_got(bytes),
            (TwinMessage::Report(report), TwinLane::Rounds) => self.on_report(report, now),
            (TwinMessage::Filled(filler), TwinLane::Rounds) => self.on_filled(filler),
            (TwinMessage::Look { tour, span, has_changed }, TwinLane::Bulk) => {
                self.on_look(tour, span, has_changed)?
            }
            (TwinMessage::Seen { tour, certainty, contents }, TwinLane::Bulk) => {
                self.on_seen(tour, certainty, contents)?
            }
            _ => self.close(TwinEnd::Malformed),
        }
        Ok(())
    }

    fn on_hello(&self, theirs: Hello, now: Time) {
        self.with_state(|twins, state| {
            let ours = self.hello(twins, self.site);
            let Some(twin) = state.twins.get_mut(&self.site) else { return };
            if theirs != ours {
                let end = match theirs {
                    Hello { version, .. } if version != VERSION => TwinEnd::OtherVersion(version),
                    Hello { layout, .. } if layout != ours.layout => TwinEnd::OtherLayout(layout),
                    _ => TwinEnd::NoTwin,
                };
                return twin.end_link(self.lane, end);
            }
            twin.links.entry(self.lane).and_modify(|outbox| outbox.is_greeted = true);
            if self.lane == TwinLane::Rounds {
                twin.met_at = self.relay.tick();
            }
            (twin.catching_up.is_asked_for, twin.catching_up.next_ms) = (true, now.monotonic_ms);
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
        self.catching_up.tour = None;
        if lane == TwinLane::Rounds {
            (self.unsynced, self.syncing, self.fills) = Default::default();
            (self.report, self.told, self.spells) = Default::default();
            self.replied = self.offered;
        }
    }
}
