//! The three sites of a cluster's relays, and their faults.

use super::{Apps, Arrival, Cluster, Host, HostId, MILLISECOND_US, SECOND_US, Weather};
use crate::{Error, Hash, LinkId, Output};

/// How many sites there are.
pub const SITES: usize = 3;
/// How long a phone tries a relay last after that has ended its link.
const SHUN_US: u64 = 600 * SECOND_US;

/// What can be the matter with a site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SiteHealth {
    /// Nothing.
    #[default]
    Up,
    /// Its servers are dead, and keep their disks.
    Down,
    /// It runs, and only phones reach it.
    Cut,
    /// Its servers are frozen, and their packets vanish.
    Silent,
}

impl<W: Weather, A: Apps> Cluster<W, A> {
    /// Has a site fail, with its relays. Faults add up, and [`SiteHealth::Up`] ends them all.
    pub fn set_site(&mut self, index: usize, site: SiteHealth) {
        let monotonic_ms = self.start.monotonic_ms + self.now_us() / MILLISECOND_US;
        if let Some((service, _)) = self.peers.iter().find_map(|it| it.service.as_ref()) {
            service.set_time(crate::Time { monotonic_ms, ..self.time(0) });
            service.set_site(index, site);
        }
        if matches!(site, SiteHealth::Cut | SiteHealth::Up) {
            self.cut_sites[index] = site == SiteHealth::Cut;
            self.part_sites();
        }
        for id in 0..self.peers.len() {
            if self.peers[id].site() == Some(index) {
                self.set_relay(id, site);
            }
            let (now, host) = (self.time(id), &mut self.peers[id]);
            if let Some(relay) = host.relay.as_mut().filter(|_| host.service.is_some()) {
                relay.set_time(now);
                relay.note_store_change();
                self.stir(id);
            }
        }
        self.call_twins();
    }

    /// The relays of a site.
    pub fn relays_in(&self, site: usize) -> Vec<HostId> {
        (0..self.peers.len()).filter(|id| self.peers[*id].site() == Some(site)).collect()
    }

    /// Has the packets that one host sends to another lost, or ends that. Between relays, the
    /// next cut or return of a site ends it too.
    pub fn set_parted(&mut self, from: HostId, to: HostId, is_parted: bool) {
        self.network.set_parted(from, to, is_parted);
        self.call_twins();
    }

    fn set_relay(&mut self, id: HostId, site: SiteHealth) {
        match site {
            SiteHealth::Up => {
                self.network.set_silent(id, false);
                self.resume(id);
                if !std::mem::replace(&mut self.peers[id].online, true) {
                    self.restart(id);
                }
            }
            SiteHealth::Down => {
                self.kill(id);
                self.peers[id].online = false;
            }
            SiteHealth::Cut => {}
            SiteHealth::Silent => {
                self.network.set_silent(id, true);
                self.pause(id);
            }
        }
    }

    fn part_sites(&mut self) {
        let sites = (0..self.peers.len()).filter_map(|id| Some((id, self.peers[id].site?)));
        let sites = Vec::from_iter(sites);
        for &(from, here) in &sites {
            for &(to, there) in sites.iter().filter(|(to, _)| *to != from) {
                let is_cut = there != here && (self.cut_sites[here] || self.cut_sites[there]);
                self.network.set_parted(from, to, is_cut);
            }
        }
    }

    /// Those of `hosts` that a dial tries: all relays of a service, or else only the first.
    pub(super) fn in_dial_order(
        &self,
        from: HostId,
        mut hosts: impl Iterator<Item = HostId>,
    ) -> Vec<HostId> {
        let (mut order, phone) = (Vec::from_iter(hosts.next()), &self.peers[from]);
        if order.iter().any(|first| self.peers[*first].service.is_some() || self.audit.is_some()) {
            order.extend(hosts);
            order.sort_by_cached_key(|to| {
                let shun_us = phone.shuns_us.get(to).filter(|until_us| **until_us > self.now_us());
                let luck = Hash::of("kinfold simulated dial", &(from, to, self.now_us()));
                (shun_us, phone.prefers != Some(*to), luck)
            });
        }
        order
    }

    /// Has the phone at the other end of a link try this relay last for a while.
    pub(super) fn shun(&mut self, relay: HostId, link: LinkId) {
        if let Some(phone) = self.network.peer(relay, link).filter(|_| self.peers[relay].is_relay) {
            self.peers[phone].shuns_us.insert(relay, self.network.now_us() + SHUN_US);
        }
    }

    /// Passes on the news of a relay's flush, and checks its frames.
    pub(super) fn follow_service(&mut self, id: HostId, outputs: &[Output]) {
        let Some((service, _)) = self.peers[id].service.clone() else { return };
        let now_us = self.now_us();
        let (news, relays) = service.take_news();
        for relay in relays {
            self.network.tell(relay, now_us + MILLISECOND_US, Arrival::News(news.clone()));
        }
        self.peers[id].audit.note_commits(&service);
        for output in outputs {
            match output {
                Output::Send(link, frame) => {
                    if let Err(why) = self.peers[id].audit.check(&service, *link, frame) {
                        self.apps.broke(id, &Error::Invalid(why));
                    }
                }
                Output::Close(link) => self.peers[id].audit.note_end(*link),
                _ => {}
            }
        }
    }
}

impl Host {
    /// Sees what a relay is about to learn, and hands it the news of the others.
    pub(super) fn note_for_service(&mut self, arrival: &Arrival) {
        let Some(((service, _), relay)) = self.service.as_ref().zip(self.relay.as_ref()) else {
            return;
        };
        match arrival {
            Arrival::News(heads) => relay.mailboxes().hear(heads),
            Arrival::Frame(link, frame) => self.audit.note_arrival(service, *link, frame),
            Arrival::LinkDown(link) => self.audit.note_end(*link),
            _ => {}
        }
    }
}
