//! What a cluster does for the relays of a [`Service`].

use super::{
    Apps, Arrival, Cluster, Host, HostId, MILLISECOND_US, SECOND_US, Service, Site, Weather,
};
use crate::{Error, Hash, Output};

/// How long a phone tries a relay last after that has ended its link.
const SHUN_US: u64 = 600 * SECOND_US;

impl<W: Weather, A: Apps> Cluster<W, A> {
    /// Has a site fail or come back, with its relays.
    pub fn set_site(&mut self, service: &Service, index: usize, site: Site) {
        let monotonic_ms = self.start.monotonic_ms + self.now_us() / MILLISECOND_US;
        service.set_time(crate::Time { monotonic_ms, ..self.time(0) });
        service.set_site(index, site);
        for id in 0..self.peers.len() {
            let Some((_, own)) = self.peers[id].service else { continue };
            if own == index && site == Site::Down {
                self.kill(id);
                self.peers[id].online = false;
            } else if own == index && site == Site::Up && !self.peers[id].online {
                self.peers[id].online = true;
                self.restart(id);
            }
            let now = self.time(id);
            if let Some(relay) = &mut self.peers[id].relay {
                relay.set_time(now);
                relay.note_store_change();
                self.stir(id);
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
        if order.iter().any(|first| self.peers[*first].service.is_some()) {
            order.extend(hosts);
            order.sort_by_cached_key(|to| {
                let shun_us = phone.shuns_us.get(to).filter(|until_us| **until_us > self.now_us());
                let luck = Hash::of("kinfold simulated dial", &(from, to, self.now_us()));
                (shun_us, phone.prefers != Some(*to), luck)
            });
        }
        order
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
                Output::Close(link) => {
                    self.peers[id].audit.note_end(*link);
                    if let Some(phone) = self.network.peer(id, *link) {
                        self.peers[phone].shuns_us.insert(id, now_us + SHUN_US);
                    }
                }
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
