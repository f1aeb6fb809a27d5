//! The three sites of a cluster's relays, and their faults.

use super::{Apps, Cluster, HostId, SECOND_US, Weather};
use crate::{Hash, LinkId};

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
        if matches!(site, SiteHealth::Cut | SiteHealth::Up) {
            self.cut_sites[index] = site == SiteHealth::Cut;
            self.part_sites();
        }
        self.relays_in(index).into_iter().for_each(|id| self.set_relay(id, site));
        self.call_twins();
    }

    /// The relays of a site.
    pub fn relays_in(&self, site: usize) -> Vec<HostId> {
        (0..self.peers.len()).filter(|id| self.peers[*id].site == Some(site)).collect()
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
        if self.audit.is_some() {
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
}
