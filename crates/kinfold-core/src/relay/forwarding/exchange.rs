//! A relay's fronts, legs and trunks on one thread.
//!
//! To the visits of a [`RelayNode`](crate::RelayNode), each leg is a link with an id from the top of the range.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::task::Waker;

use super::{Call, Dialler, Forwarder, Front, Pipe, Trunk};
use crate::relay::lock;
use crate::relay::node::Alarm;
use crate::timers::Timers;
use crate::{JournalId, LinkId, Output, PeerKey, Result, Time};

pub(in crate::relay) struct Exchange {
    pub forwarder: Arc<Forwarder>,
    fronts: BTreeMap<LinkId, Front>,
    legs: BTreeMap<LinkId, Pipe>,
    /// Those that had no room for a frame, until their visits have been told.
    refused: Vec<LinkId>,
    last_leg: u64,
    trunks: BTreeMap<PeerKey, Trunk>,
    calls: Vec<Call>,
    /// The fronts and legs that have something to do.
    ready: Arc<Mutex<BTreeSet<LinkId>>>,
    timers: Timers<LinkId>,
}

/// What a [`RelayNode`](crate::RelayNode) wants done with its trunk to the relay with this own key.
#[derive(Debug, PartialEq, Eq)]
pub enum TrunkOutput {
    /// Send this frame.
    Send(PeerKey, Vec<u8>),
    /// It has ended, and should be made again.
    Close(PeerKey),
}

/// What has happened on a leg.
pub(in crate::relay) enum LegEvent {
    Up(Dialler),
    Frame(Vec<u8>),
    Down,
}

impl Exchange {
    pub fn new(forwarder: Arc<Forwarder>) -> Self {
        let (fronts, legs, refused, trunks, calls, ready, timers) = Default::default();
        Self { forwarder, fronts, legs, refused, last_leg: u64::MAX, trunks, calls, ready, timers }
    }

    pub fn link_up(&mut self, link: LinkId, dialler: Dialler, now: Time) {
        self.fronts.insert(link, Front::new(&self.forwarder, dialler, Some(self.alarm(link)), now));
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.fronts.remove(&link);
        self.timers.cancel(link);
    }

    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8], now: Time) {
        let Some(front) = self.fronts.get_mut(&link) else { return };
        front.receive(frame, now);
        self.calls.extend(front.take_calls());
        lock(&self.ready).insert(link);
    }

    pub fn holder_of(&self, link: LinkId, id: JournalId) -> Option<PeerKey> {
        self.fronts.get(&link)?.holder_of(id)
    }

    pub fn trunk_up(&mut self, revision: crate::Revision, far: PeerKey) {
        let layout = self.forwarder.layout();
        let trunk = |post| (far, Trunk::new(&self.forwarder, (post, &layout, revision), None));
        self.trunks.extend(layout.relay_with(far).map(trunk));
    }

    pub fn trunk_down(&mut self, far: PeerKey) {
        self.trunks.remove(&far);
    }

    #[cfg(test)]
    pub fn probe_trunks(&self, now: Time) {
        self.trunks.values().for_each(|trunk| trunk.probe(now));
    }

    pub fn handle_trunk_frame(&mut self, far: PeerKey, frame: &[u8]) {
        self.calls.extend(self.trunks.get(&far).into_iter().flat_map(|trunk| trunk.receive(frame)));
    }

    pub fn take_trunk_outputs(&mut self, now: Time) -> Vec<TrunkOutput> {
        let mut outputs = Vec::new();
        self.trunks.retain(|far, trunk| {
            let frames = std::iter::from_fn(|| trunk.take_frame(now));
            outputs.extend(frames.map(|frame| TrunkOutput::Send(*far, frame)));
            outputs.extend(trunk.end().map(|_| TrunkOutput::Close(*far)));
            trunk.end().is_none()
        });
        outputs
    }

    /// Does what is due, adds what is for phones to `outputs`, and returns what is for visits.
    pub fn step(
        &mut self,
        outputs: &mut Vec<Output>,
        now: Time,
    ) -> Result<Vec<(LinkId, LegEvent)>> {
        let mut events = Vec::from_iter(self.refused.drain(..).map(|leg| (leg, LegEvent::Down)));
        for call in std::mem::take(&mut self.calls) {
            match call {
                Call::Search(search) => search.run(&self.forwarder, now)?,
                Call::Courier(courier) => courier.admit(&self.forwarder),
                Call::Visit(dialler, pipe) => {
                    self.last_leg -= 1;
                    let leg = LinkId(self.last_leg);
                    pipe.wake_by(Some(self.alarm(leg)));
                    self.legs.insert(leg, pipe);
                    events.push((leg, LegEvent::Up(dialler)));
                }
            }
        }
        lock(&self.ready).extend(std::iter::from_fn(|| self.timers.pop(now.monotonic_ms)));
        while let Some(link) = { lock(&self.ready).pop_first() } {
            if let Some(pipe) = self.legs.get(&link) {
                events.extend(
                    std::iter::from_fn(|| pipe.take()).map(|it| (link, LegEvent::Frame(it))),
                );
                if pipe.has_ended() {
                    self.legs.remove(&link);
                    events.push((link, LegEvent::Down));
                }
            } else if let Some(front) = self.fronts.get_mut(&link) {
                outputs.extend(front.take_frames(now).into_iter().map(|it| Output::Send(link, it)));
                self.timers.set(link, front.next_timer());
                if front.is_over() {
                    self.link_down(link);
                    outputs.push(Output::Close(link));
                }
            }
        }
        Ok(events)
    }

    /// Takes what a visit has for its leg, and gives back any other output.
    pub fn take_from_visit(&mut self, output: Output) -> Option<Output> {
        match output {
            Output::Send(leg, frame) => {
                if !self.legs.get(&leg)?.try_send(frame) {
                    self.legs.remove(&leg);
                    self.refused.push(leg);
                }
            }
            Output::Close(leg) => drop(self.legs.remove(&leg)),
            other => return Some(other),
        }
        None
    }

    /// Whether [`step`](Self::step) has anything to do at once.
    pub fn is_due(&self) -> bool {
        !self.calls.is_empty() || !self.refused.is_empty() || !lock(&self.ready).is_empty()
    }

    pub fn next_timer(&self) -> Option<u64> {
        self.trunks.values().filter_map(Trunk::next_timer).chain(self.timers.next()).min()
    }

    /// It has rung once.
    fn alarm(&self, link: LinkId) -> Waker {
        let waker = Waker::from(Arc::new(Alarm { link, ready: self.ready.clone() }));
        waker.wake_by_ref();
        waker
    }
}
