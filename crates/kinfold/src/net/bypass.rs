//! The few connections by which a phone goes round its gateways.
//!
//! A gateway saves handshakes. But while it is behind or cut off from a relay, it costs an urgent
//! link more than a handshake does. The bound keeps down the handshakes of a crowd.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use kinfold_core::{LinkId, PeerKey};

use super::bounds::{BYPASSES_MAX, URGENT};

#[derive(Default)]
pub struct Bypasses {
    /// By relay: the link, once its dial has ended.
    links: HashMap<PeerKey, Option<LinkId>>,
    /// Those links that have had no frame yet, with their relays.
    untried: BTreeMap<LinkId, PeerKey>,
    urged: BTreeMap<LinkId, Urged>,
}

struct Urged {
    at: Instant,
    /// Each link asks once, so that a relay which cannot be dialled is left alone.
    has_asked: bool,
}

impl Bypasses {
    pub fn urge(&mut self, link: LinkId) {
        let at = Instant::now();
        self.urged.entry(link).or_insert(Urged { at, has_asked: false }).at = at;
    }

    /// The relays of the urgent links that are `delayed`, as many as there is room for.
    pub fn take_urgent(&mut self, delayed: impl Fn(LinkId) -> Option<PeerKey>) -> Vec<PeerKey> {
        let room = BYPASSES_MAX - self.links.len() + self.quiet().count();
        let urgent = self.urged.iter_mut().filter(|(_, it)| !it.has_asked && it.is_recent());
        let asking = urgent.filter_map(|(link, urged)| {
            let relay = delayed(*link)?;
            urged.has_asked = true;
            Some(relay)
        });
        asking.take(room).collect()
    }

    /// A bypass that may give up its place, if `relay` needs one and none is free.
    pub fn spare_for(&self, relay: PeerKey) -> Option<LinkId> {
        let is_needed = self.links.len() == BYPASSES_MAX && !self.links.contains_key(&relay);
        self.quiet().next().filter(|_| is_needed)
    }

    /// Takes a place for a dial, unless `relay` has one or there is none.
    pub fn begin(&mut self, relay: PeerKey) -> bool {
        let may = self.links.len() < BYPASSES_MAX && !self.links.contains_key(&relay);
        self.links.extend(may.then_some((relay, None)));
        may
    }

    pub fn dialled(&mut self, relay: PeerKey, link: LinkId) {
        if let Some(place) = self.links.get_mut(&relay) {
            *place = Some(link);
            self.untried.insert(link, relay);
            self.urge(link);
        }
    }

    /// Notes a frame. If it is the first of a bypass, returns the relay.
    pub fn answered(&mut self, link: LinkId) -> Option<PeerKey> {
        self.untried.remove(&link)
    }

    pub fn dial_failed(&mut self, relay: PeerKey) {
        self.links.remove(&relay);
    }

    pub fn forget(&mut self, link: LinkId) {
        if self.urged.remove(&link).is_some() {
            self.untried.remove(&link);
            self.links.retain(|_, place| *place != Some(link));
        }
    }

    fn quiet(&self) -> impl Iterator<Item = LinkId> {
        self.links.values().flatten().copied().filter(|link| !self.urged[link].is_recent())
    }
}

impl Urged {
    fn is_recent(&self) -> bool {
        self.at.elapsed() < URGENT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten links are urgent and delayed. Returns the relays that are then dialled.
    fn urge_ten(bypasses: &mut Bypasses) -> Vec<PeerKey> {
        (0..10).for_each(|link| bypasses.urge(LinkId(link)));
        bypasses.take_urgent(|link| (link.0 < 10).then_some(PeerKey([link.0 as u8; 32])))
    }

    #[test]
    fn only_a_few_links_go_round_at_once_and_quiet_ones_make_room() {
        let mut bypasses = Bypasses::default();
        let first = urge_ten(&mut bypasses);
        assert_eq!(first.len(), BYPASSES_MAX);
        for (link, relay) in (100..).zip(&first) {
            assert!(bypasses.begin(*relay) && !bypasses.begin(*relay));
            bypasses.dialled(*relay, LinkId(link));
            assert_eq!([(); 2].map(|()| bypasses.answered(LinkId(link))), [Some(*relay), None]);
        }
        let further = PeerKey([99; 32]);
        assert!(urge_ten(&mut bypasses).is_empty());
        assert!(bypasses.spare_for(further).is_none() && !bypasses.begin(further));

        bypasses.urged.get_mut(&LinkId(100)).unwrap().at -= URGENT;
        let [next] = urge_ten(&mut bypasses)[..] else { panic!("one place is spare") };
        assert!(!first.contains(&next));
        assert_eq!([first[1], next].map(|it| bypasses.spare_for(it)), [None, Some(LinkId(100))]);
        bypasses.forget(LinkId(100));
        assert!(bypasses.begin(next));
    }

    #[test]
    fn a_relay_that_cannot_be_dialled_is_tried_once_for_each_link() {
        let mut bypasses = Bypasses::default();
        let mut dials = 0;
        for _ in 0..20 {
            for relay in urge_ten(&mut bypasses) {
                dials += usize::from(bypasses.begin(relay));
                bypasses.dial_failed(relay);
            }
        }
        assert_eq!(dials, 10);
    }
}
