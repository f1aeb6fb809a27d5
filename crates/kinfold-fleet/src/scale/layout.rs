//! Who lives where. Hosts form groups of about nine, and an identity's phones are spread over the
//! hosts of one group, so a host has few partners however large the fleet is.

use std::ops::Range;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

/// The seats of the owner's devices.
pub const DEVICES: Range<Seat> = 0..3;
/// The seats of the first guardians.
pub const GUARDIANS: Range<Seat> = 3..8;
/// The seat of the guardian who replaces the first one in a guardian change.
pub const NEWCOMER: Seat = 8;
/// The seats of the guardians after a guardian change.
pub const NEW_GUARDIANS: Range<Seat> = 4..9;
/// The seats of all who are or may become guardians.
pub const ALL_GUARDIANS: Range<Seat> = 3..9;
/// The seats of the new phones that ask to recover an identity.
pub const RESCUERS: Range<Seat> = 9..12;
/// The two of them that race each other.
pub const RIVALS: [Seat; 2] = [9, 10];
/// The one that recovers an identity alone, in a `restore` phase.
pub const RESTORER: Seat = 11;
/// The size of a quorum.
pub const THRESHOLD: usize = 3;
/// With fewer hosts, two phones of an identity would share one.
const HOSTS_MIN: usize = 8;
const GROUP_HOSTS: usize = 9;

/// A phone's part in an identity.
pub type Seat = u8;
/// A host's place in its group.
pub type Position = u8;

/// An identity of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Person {
    /// The host of its first device.
    pub home: Position,
    /// Its number there.
    pub index: u32,
}

/// One seat of one identity. A guardian's phone goes by its seat with the first person of its band.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    /// The identity.
    pub person: Person,
    /// The seat.
    pub seat: Seat,
}

/// One host's view of its group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// The group's hosts, numbered among all hosts.
    pub hosts: Range<usize>,
    /// This host.
    pub me: Position,
    /// The number of people who share their guardians.
    pub band: u32,
}

impl Person {
    /// This identity's seat `seat`.
    pub fn seat(self, seat: Seat) -> Place {
        Place { person: self, seat }
    }
}

impl Layout {
    /// The group of `host`, one of `hosts`.
    pub fn new(host: usize, hosts: usize, band: u32) -> anyhow::Result<Self> {
        ensure!(hosts >= HOSTS_MIN, "{hosts} addresses are left for hosts; {HOSTS_MIN} are needed");
        let groups = (hosts / GROUP_HOSTS).max(1);
        let group = host * groups / hosts;
        let hosts = (group * hosts).div_ceil(groups)..((group + 1) * hosts).div_ceil(groups);
        Ok(Self { me: Position::try_from(host - hosts.start)?, hosts, band })
    }

    /// Every host of the group.
    pub fn positions(&self) -> Range<Position> {
        0..self.hosts.len() as Position
    }

    /// The host of a device or guardian.
    pub fn host(&self, place: Place) -> Position {
        (place.person.home + place.seat) % self.positions().end
    }

    /// The home of the people whose seat `seat` is on this host.
    pub fn home_of_my(&self, seat: Seat) -> Position {
        let size = self.positions().end;
        (self.me + 2 * size - seat) % size
    }

    /// The places with seat `seat` on this host, for people with these numbers.
    pub fn mine(&self, seat: Seat, indexes: Range<u32>) -> impl Iterator<Item = Place> + use<> {
        let home = self.home_of_my(seat);
        indexes.map(move |index| Person { home, index }.seat(seat))
    }

    /// The numbers of the people in a band.
    pub fn band(&self, band: u32) -> Range<u32> {
        band * self.band..(band + 1) * self.band
    }

    /// The phone in a seat. A guardian's is nobody's device, because a recovery revokes all seats of
    /// the lost phones, and the fleet's people do not ask for new ones.
    pub fn phone(&self, place: Place) -> Place {
        if !ALL_GUARDIANS.contains(&place.seat) {
            return place;
        }
        Person { index: place.person.index / self.band * self.band, ..place.person }
            .seat(place.seat)
    }

    /// The phones of a person, with those of its band's guardians if it is the first there.
    pub fn phones_of(&self, person: Person) -> impl Iterator<Item = Place> {
        let places = DEVICES.chain(ALL_GUARDIANS).map(move |seat| person.seat(seat));
        places.filter(|place| self.phone(*place) == *place)
    }

    /// The guardian's phone on this host that has seat `seat` for the people of a band.
    pub fn my_guardian(&self, seat: Seat, band: u32) -> Place {
        self.phone(Person { home: self.home_of_my(seat), index: band * self.band }.seat(seat))
    }

    /// The seats that a phone on this host has, or may get, as a guardian.
    pub fn wards(&self, phone: Place) -> Vec<Place> {
        let band = phone.person.index / self.band;
        let seat = ALL_GUARDIANS.clone().find(|&seat| self.my_guardian(seat, band) == phone);
        seat.map_or_else(Vec::new, |seat| self.mine(seat, self.band(band)).collect())
    }

    /// A person's number if the group's people are counted across its hosts first.
    pub fn rank(&self, person: Person) -> u32 {
        person.index * u32::from(self.positions().end) + u32::from(person.home)
    }

    /// A name that no other person of the fleet has.
    pub fn name(&self, person: Person) -> String {
        format!("h{}-{}", self.hosts.start + usize::from(person.home), person.index)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn groups_cover_the_hosts_and_stay_small() {
        for hosts in [8, 9, 17, 18, 26, 90, 899, 900] {
            for host in 0..hosts {
                let layout = Layout::new(host, hosts, 30).unwrap();
                assert!((8..18).contains(&layout.hosts.len()));
                assert_eq!(layout.hosts.start + usize::from(layout.me), host);
                let last = Layout::new(layout.hosts.end - 1, hosts, 30).unwrap();
                assert_eq!(last.hosts, layout.hosts);
            }
        }
    }

    #[test]
    fn an_identity_spans_eight_hosts_and_a_guardian_holds_a_band() {
        let layout = Layout::new(3, 8, 30).unwrap();
        let person = Person { home: layout.home_of_my(5), index: 47 };
        let phones = (0..8).map(|seat| layout.phone(person.seat(seat)));
        assert_eq!(phones.map(|phone| layout.host(phone)).collect::<BTreeSet<_>>().len(), 8);
        let wards = layout.wards(layout.phone(person.seat(5)));
        assert_eq!(wards.len(), 30);
        assert!(wards.contains(&person.seat(5)));
    }
}
