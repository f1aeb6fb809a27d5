//! Relays that form cells: their layout, and the links between twins.
//!
//! The twin in the earlier site dials, as a real one does. It tries again only when something has changed, so
//! that a site which is away for months costs no steps.

mod audit;
mod copies;
mod layouts;

pub(super) use self::audit::Audit;
pub use self::audit::{Audited, Compared};
pub(super) use self::layouts::Operator;
use super::{Apps, Arrival, Cluster, Host, HostId, MILLISECOND_US, Mode, Weather, address};
use crate::crypto::SigningSecret;
use crate::layout::{Layout, Plan, Post, Site};
use crate::{
    Error, Hash, LinkId, Output, PeerKey, RelayNode, Result, TrunkOutput, TwinLane, TwinOutput,
};

/// How long a frame takes from one site to another, in a lifelike cluster.
const SITE_WAY_US: u64 = MILLISECOND_US;
/// How long a relay waits before it dials a twin again.
const REDIAL_US: u64 = 100 * MILLISECOND_US;

/// What a link between two relays is, as one of them sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tie {
    /// This lane to its twin in that site.
    Twin(Site, TwinLane),
    /// Its trunk to the relay with this own key.
    Trunk(PeerKey),
}

impl Tie {
    /// All that `own` needs with `other`, each as the one sees it and as the other does.
    fn between(layout: &Layout, own: &Post, other: &Post) -> Vec<[Self; 2]> {
        let lanes = layout.lanes_between(own, other).iter();
        let lanes = lanes.map(|lane| [other, own].map(|it| Self::Twin(it.site, *lane)));
        let trunk = own.shares_trunk(other).then(|| [other, own].map(|it| Self::Trunk(it.key)));
        lanes.chain(trunk).collect()
    }

    fn up(self, relay: &mut RelayNode) {
        match self {
            Self::Twin(site, lane) => relay.twin_up(site, lane),
            Self::Trunk(far) => relay.trunk_up(far),
        }
    }

    /// Without a frame, the link has ended.
    pub(super) fn hand(self, relay: &mut RelayNode, frame: Option<&[u8]>) -> Result<()> {
        match (self, frame) {
            (Self::Twin(site, lane), Some(frame)) => relay.handle_twin_frame(site, lane, frame)?,
            (Self::Twin(site, lane), None) => relay.twin_down(site, lane),
            (Self::Trunk(far), Some(frame)) => relay.handle_trunk_frame(far, frame),
            (Self::Trunk(far), None) => relay.trunk_down(far),
        }
        Ok(())
    }
}

impl<W: Weather, A: Apps> Cluster<W, A> {
    /// Makes these relays one service of this many `cells`, as [`Plan::in_turn`] deals them out, and starts them
    /// again. They all get the key of `service`. From now on, each frame that they send to a phone is audited, and
    /// [`Apps::broke`] hears of one that confirms or shows too much, or answers with too little.
    pub fn form_cells(
        &mut self,
        relays: &[HostId],
        cells: usize,
        service: &SigningSecret,
    ) -> Result<()> {
        let own_key = |id: &HostId| PeerKey(Hash::of("kinfold simulated relay", id).0);
        let plan = Plan::in_turn(cells, relays.iter().map(|id| (own_key(id), address(*id))));
        let layout = Layout::sign(1, plan, PeerKey(service.public()), &layouts::signer())?;
        relays.iter().zip(layout.relays()).for_each(|(id, post)| self.install(*id, &layout, post));
        self.operator = Some(Operator::new(layout.clone()));
        let disks = relays.iter().map(|id| (*id, self.peers[*id].disk.clone()));
        self.audit = Some(Audit::new(layout, disks.collect()));
        relays.iter().for_each(|id| self.restart(*id));
        Ok(())
    }

    /// How much the audit of its cells has checked.
    pub fn audited(&self) -> Audited {
        self.audit.as_ref().map(Audit::counts).unwrap_or_default()
    }

    /// A mailbox of which the disks of a cell hold different things, if there is one.
    pub fn unequal_twins(&self, compared: Compared) -> Option<String> {
        self.audit.as_ref()?.unequal_twins(compared)
    }

    /// Has each relay of a cell soon dial the twins to which it has no link.
    pub(super) fn call_twins(&mut self) {
        self.hurry_command();
        let at_us = self.now_us() + if self.mode == Mode::Lifelike { REDIAL_US } else { 0 };
        for id in self.audit.iter().flat_map(Audit::relays) {
            self.network.tell(id, at_us, Arrival::Redial);
        }
    }

    /// Gives a relay what has come from its twins, and returns whether it took that. All else is given back.
    pub(super) fn hand_from_twin(&mut self, id: HostId, arrival: Arrival) -> Result<bool, Arrival> {
        let host = &mut self.peers[id];
        let (link, frame) = match arrival {
            Arrival::Redial => {
                self.dial_twins(id);
                return Ok(false);
            }
            Arrival::TwinUp(link, tie) => return Ok(self.twin_up(id, link, tie)),
            Arrival::Frame(link, frame) if host.twin_of(link).is_some() => (link, Some(frame)),
            Arrival::LinkDown(link) if host.twin_of(link).is_some() => (link, None),
            other => return Err(other),
        };
        let Some(tie) = host.twin_of(link) else { return Ok(false) };
        if frame.is_none() {
            self.drop_twin_link(id, tie);
        }
        let hand = |host: &mut Host, _: &mut A| {
            let before = host.bytes_past_reserve();
            let Some(relay) = &mut host.relay else { return Ok(()) };
            tie.hand(relay, frame.as_deref())?;
            if matches!(tie, Tie::Twin(..)) {
                host.twins_excess.add(host.bytes_past_reserve().saturating_sub(before));
            }
            Ok(())
        };
        Ok(self.with_host(id, hand).is_some())
    }

    /// Audits what a relay's flush sends to phones, and passes on what it has for its twins.
    pub(super) fn follow_cell(&mut self, id: HostId, outputs: &[Output]) {
        let (Some(audit), Some(relay)) = (&mut self.audit, &mut self.peers[id].relay) else {
            return;
        };
        audit.note_legs(id, relay);
        for why in outputs.iter().filter_map(|output| audit.check(id, output).err()) {
            self.apps.broke(id, &Error::Invalid(why));
        }
        let way_us = if self.mode == Mode::Lifelike { SITE_WAY_US } else { 0 };
        let for_twins = relay.take_twin_outputs().into_iter().map(|output| match output {
            TwinOutput::Send(site, lane, frame) => (Tie::Twin(site, lane), Some(frame)),
            TwinOutput::Close(site, lane) => (Tie::Twin(site, lane), None),
        });
        let for_trunks = relay.take_trunk_outputs().into_iter().map(|output| match output {
            TrunkOutput::Send(far, frame) => (Tie::Trunk(far), Some(frame)),
            TrunkOutput::Close(far) => (Tie::Trunk(far), None),
        });
        for (tie, frame) in for_twins.chain(for_trunks) {
            match self.peers[id].twin_links.get(&tie) {
                Some(&link) if frame.is_some() => {
                    let stall_us = way_us + self.weather.stall_us();
                    self.network.transmit(id, link, frame, stall_us, &mut self.weather);
                }
                _ => self.drop_twin_link(id, tie),
            }
        }
    }

    fn dial_twins(&mut self, from: HostId) {
        let Some((_, own)) = self.peers[from].post.clone() else { return };
        for to in self.audit.iter().flat_map(Audit::relays).collect::<Vec<_>>() {
            let is_up = |id: HostId| self.peers[id].runs_in_service();
            (is_up(from) && is_up(to) && self.network.joins(from, to))
                .then(|| self.compare_layouts([from, to]));
        }
        let Some((layout, _)) = self.peers[from].post.clone() else { return };
        for other in layout.relays().iter().filter(|other| own.dials(other)) {
            let is_up = self.peers[from].runs_in_service();
            let agrees = |to: HostId| {
                self.peers[to].post.as_ref().is_some_and(|it| it.0.digest() == layout.digest())
            };
            let is_reached = |to: &HostId| is_up && agrees(*to) && self.network.joins(from, *to);
            let Some(to) = self.host_of(other).filter(is_reached) else { continue };
            for [ours, theirs] in Tie::between(&layout, &own, other) {
                if !self.peers[from].twin_links.contains_key(&ours) {
                    let (link, [from_us, to_us]) = self.network.connect([from, to]);
                    self.peers[from].twin_links.insert(ours, link);
                    self.network.tell(from, from_us, Arrival::TwinUp(link, ours));
                    self.network.tell(to, to_us, Arrival::TwinUp(link, theirs));
                }
            }
        }
    }

    fn twin_up(&mut self, id: HostId, link: LinkId, tie: Tie) -> bool {
        let old = self.peers[id].twin_links.insert(tie, link).filter(|old| *old != link);
        old.into_iter().for_each(|old| self.network.close(id, old, &mut self.weather));
        let up = |host: &mut Host, _: &mut A| {
            host.relay.iter_mut().for_each(|relay| tie.up(relay));
            Ok(())
        };
        self.with_host(id, up).is_some()
    }

    fn drop_twin_link(&mut self, id: HostId, twin: Tie) {
        if let Some(link) = self.peers[id].twin_links.remove(&twin) {
            self.network.close(id, link, &mut self.weather);
            self.network.tell(id, self.now_us() + REDIAL_US, Arrival::Redial);
        }
    }
}

impl Host {
    /// What a link is, if it leads to another relay.
    pub fn twin_of(&self, link: LinkId) -> Option<Tie> {
        self.twin_links.iter().find(|(_, it)| **it == link).map(|(twin, _)| *twin)
    }
}
