//! The network as the node's thread sees it. Nothing here blocks.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kinfold_core::{Contact, LinkId, Node, PeerKey};
use serde::Serialize;
use tokio_util::sync::CancellationToken;

use super::Listener;
use super::bypass::Bypasses;
use super::connection::{Connection, End};
use super::dialer::{Dialer, Routing};
use super::gate::Gate;
use super::host::{Arrival, Delivery, Host, Role, Settings};
use super::record::Kind;
use super::tls::Credentials;
use super::trunks::Trunks;

/// A node's links during one period online. Dropping it cuts them all, with no goodbye.
pub struct Network {
    host: Arc<Host>,
    listener: Option<Listener>,
    dialer: Dialer,
    links: HashMap<LinkId, (PeerKey, End)>,
    bypasses: Bypasses,
    /// Connections with new records, whose writers wait for the rest of the batch.
    unsent: Vec<Arc<Connection>>,
}

/// How full the network is.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Load {
    pub connections: usize,
    pub trunks: usize,
    pub inbound_bytes: usize,
    pub outbound_bytes: usize,
    pub waiting_phones: usize,
    pub gather_ms: u64,
}

impl Network {
    /// Cancelling `switch` cuts the network from any thread, without waiting for the node's.
    pub fn start(
        settings: &Settings,
        credentials: Credentials,
        switch: &CancellationToken,
        deliver: impl Fn(Delivery) + Send + Sync + 'static,
    ) -> Self {
        let host = Host::new(settings, credentials, switch, deliver);
        if let Some(listener) = &settings.listener {
            listener.add(&host);
        }
        let routing = match settings.role {
            Role::Phone(routing) => routing,
            Role::Relay => {
                host.spawn(Gate::run(host.clone()));
                Routing::EachRelay
            }
        };
        Self {
            dialer: Dialer::new(host.clone(), routing),
            host,
            listener: settings.listener.clone(),
            links: HashMap::new(),
            bypasses: Bypasses::default(),
            unsent: Vec::new(),
        }
    }

    /// Hands `node` what arrived, unless it is left over from an earlier period online.
    pub fn receive(&mut self, node: &mut Node, delivery: Delivery) -> kinfold_core::Result<()> {
        if delivery.host != self.host.id || self.is_cut() {
            return Ok(());
        }
        match delivery.arrival {
            Arrival::Accepted(link, peer, end) => self.link_up(node, link, peer, end),
            Arrival::Dialled(link, peer, end) => {
                self.dialer.dial_ended(peer);
                self.link_up(node, link, peer, end);
                self.bypasses.dialled(peer, link);
            }
            Arrival::DialFailed(peer) => {
                self.dialer.dial_ended(peer);
                self.bypasses.dial_failed(peer);
                node.dial_failed(peer);
            }
            Arrival::Fault(relay, cause) => node.note_fault(relay, cause),
            Arrival::Frame(link, frame) if self.links.contains_key(&link) => {
                node.note_wait(delivery.since.elapsed().as_millis() as u64);
                node.handle_frame(link, &frame)?;
                // Not sooner, because a relay that is full turns the new link away.
                if let Some(relay) = self.bypasses.answered(link).filter(|_| node.has_link(link)) {
                    let others = self.links.iter().filter(|(id, it)| it.0 == relay && **id != link);
                    for other in others.map(|(id, _)| *id).collect::<Vec<_>>() {
                        self.replace(node, other);
                    }
                }
            }
            Arrival::Down(link) => {
                if let Some(peer) = self.link_down(node, link) {
                    self.dialer.link_failed(peer);
                }
            }
            Arrival::Unroutable(link) => {
                if let Some(peer) = self.link_down(node, link) {
                    self.dialer.go_direct(peer);
                }
            }
            Arrival::GatewayLost(links) => {
                let reroute = self.dialer.may_reroute();
                for link in links {
                    let relay = self.link_down(node, link).filter(|_| reroute);
                    if let Some(relay) = relay.and_then(|key| self.host.directory.get(key)) {
                        self.dial(node, relay);
                    }
                }
            }
            Arrival::Held(links) => {
                links.into_iter().for_each(|link| node.link_held(link));
                self.bypass_delays(node);
            }
            Arrival::Behind => _ = self.bypass_delays(node),
            Arrival::Echo(answer) => answer(),
            Arrival::Frame(..) | Arrival::List(_) => {}
        }
        Ok(())
    }

    /// Returns whether the link is up already, so that the node has more to say.
    pub fn dial(&mut self, node: &mut Node, peer: Contact) -> bool {
        let key = peer.key;
        let Some((link, end)) = self.dialer.dial(peer) else { return false };
        self.link_up(node, link, key, end);
        true
    }

    /// Queues a frame. Returns false if that took the link down.
    pub fn send(&mut self, node: &mut Node, link: LinkId, frame: &[u8]) -> bool {
        let Some((_, end)) = self.links.get(&link) else { return true };
        if !end.send(frame) {
            self.close(link);
            node.link_down(link);
            return false;
        }
        self.unsent.push(end.connection.clone());
        true
    }

    /// Lets a link's frames leave at once, and by a better way if there is one. Returns whether that
    /// gave the node more to say.
    pub fn urge(&mut self, node: &mut Node, link: LinkId) -> bool {
        let Some((_, end)) = self.links.get(&link) else { return false };
        end.hurry();
        if self.host.trunks.is_some() {
            return false;
        }
        self.bypasses.urge(link);
        self.bypass_delays(node)
    }

    /// Goes round the gateways that cannot reach `relay`, unless no dial has worked at all. Returns
    /// whether that gave the node more to say.
    pub fn reach(&mut self, node: &mut Node, relay: PeerKey) -> bool {
        self.host.has_connected.load(Relaxed) && self.bypass(node, relay)
    }

    pub fn close(&mut self, link: LinkId) {
        if let Some((peer, end)) = self.forget(link) {
            end.close(Kind::Close);
            // The node closes a link that has stalled, perhaps because its gateway withholds.
            self.dialer.link_failed(peer);
        }
    }

    /// Lets the queued frames go, in as few writes as they fit in.
    pub fn release(&mut self) {
        for connection in self.unsent.drain(..) {
            connection.writable.notify_one();
        }
    }

    pub fn is_cut(&self) -> bool {
        self.host.is_cut()
    }

    pub fn relays_changed(&mut self) {
        self.dialer.relays_changed();
    }

    /// Whether no dial is under way that the node did not ask for, and all frames have left.
    pub fn is_idle(&self) -> bool {
        !self.dialer.is_dialling() && self.host.outbound_bytes.load(Relaxed) == 0
    }

    pub fn load(&self) -> Load {
        let host = &self.host;
        Load {
            connections: host.bounds.connections_max - host.connections.available_permits(),
            trunks: host.trunks.as_ref().map_or(0, Trunks::count),
            inbound_bytes: host.inbound_bytes(),
            outbound_bytes: host.outbound_bytes.load(Relaxed),
            waiting_phones: host.gate.waiting(),
            gather_ms: host.echoes.gather().as_millis() as u64,
        }
    }

    fn link_up(&mut self, node: &mut Node, link: LinkId, peer: PeerKey, end: End) {
        self.unsent.push(end.connection.clone());
        self.links.insert(link, (peer, end));
        node.link_up(link, peer);
    }

    fn link_down(&mut self, node: &mut Node, link: LinkId) -> Option<PeerKey> {
        let (peer, _) = self.forget(link)?;
        node.link_down(link);
        Some(peer)
    }

    /// Ends a link that another takes the place of.
    fn replace(&mut self, node: &mut Node, link: LinkId) -> Option<PeerKey> {
        self.links.get(&link)?.1.close(Kind::Close);
        self.link_down(node, link)
    }

    fn forget(&mut self, link: LinkId) -> Option<(PeerKey, End)> {
        self.bypasses.forget(link);
        self.links.remove(&link)
    }

    /// Dials `relay` itself, if its links go by a gateway and a place is to be had.
    fn bypass(&mut self, node: &mut Node, relay: PeerKey) -> bool {
        let relays = self.host.directory.relays();
        let routed = relays.iter().find(|it| it.key == relay && self.dialer.is_routed(it, &relays));
        let Some(relay) = routed.cloned() else { return false };
        let spare = self.bypasses.spare_for(relay.key);
        if let Some(former) = spare.and_then(|spare| self.replace(node, spare))
            && let Some(former) = self.host.directory.get(former)
        {
            self.dial(node, former);
        }
        if self.bypasses.begin(relay.key) {
            tracing::debug!(relay = ?relay.key, "going round the gateways");
            self.dialer.dial_straight(relay);
        }
        spare.is_some()
    }

    fn bypass_delays(&mut self, node: &mut Node) -> bool {
        let delayed = |link| self.links.get(&link).filter(|(peer, end)| end.is_delayed(*peer));
        let relays = self.bypasses.take_urgent(|link| delayed(link).map(|(peer, _)| *peer));
        relays.into_iter().fold(false, |more, relay| self.bypass(node, relay) | more)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if let Some(listener) = &self.listener {
            listener.remove(&self.host);
        }
        self.host.cut();
    }
}
