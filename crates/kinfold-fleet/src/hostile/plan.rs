//! What one seed decides before its storm: the people, the settings and the mix of faults.
//!
//! Each seed leaves out most kinds of fault and makes a few common, because bugs that need one kind
//! several times over are rarely reached by an even mix.

use kinfold_core::limits::Limits;
use kinfold_core::{Config, Direct, PushBudget, Role};

use super::Kind;
use super::dice::Dice;
use super::storm::Move;
use crate::script::{Identity, PhoneSpec};
use crate::sim::{HostId, Settings};

/// The identity that is checked.
pub(super) const OWNER: &str = "owner";
pub(super) const SMALL_QUOTA_BYTES: u64 = 2 << 10;
/// An identity that only shares the owner's guardians, and so their links, caches and quotas.
pub(super) const NEIGHBOUR: &str = "neighbour";

/// The most operations and recoveries in one storm.
const OPERATIONS_MAX: usize = 5;
/// How many phones that moves have left behind can be there at once.
const SPARES: usize = 4;

/// One seed's people and settings.
#[derive(Debug)]
pub(super) struct Plan {
    pub(super) names: Vec<String>,
    /// The owner's first devices.
    pub(super) devices: Vec<HostId>,
    /// Phones that have yet to be added as devices or to ask for a recovery.
    pub(super) unused: Vec<HostId>,
    /// All who may ever hold the journal. The first of them are its first guardians.
    pub(super) holders: Vec<HostId>,
    /// The hosts that play the phones which a move leaves behind, and the one that it goes to.
    pub(super) spares: Vec<HostId>,
    pub(super) guardian_count: usize,
    pub(super) friend_count: usize,
    pub(super) threshold: usize,
    pub(super) neighbour: bool,
    pub(super) relays: usize,
    pub(super) cells: Option<u16>,
    push_budget: Option<PushBudget>,
    pub(super) direct: Direct,
    /// Whether every queue, cache and window is as small as it can be.
    pub(super) cramped: bool,
    /// A relay drops the bodies that every member holds once it is half full.
    pub(super) relay_bytes_max: Option<u64>,
    /// Whether a few saves fill the journal's quota.
    pub(super) small_quota: bool,
    /// Whether more guardians may fail than the roster can spare. Only safety is checked then.
    pub(super) reckless: bool,
    /// The moves to draw from. Common ones are repeated.
    pub(super) moves: Vec<Move>,
    pub(super) move_count: u64,
    pub(super) operation_count: usize,
    /// Whether the first device starts by queueing many rotations, so that old epochs pile up.
    pub(super) spins: bool,
    /// The phone that suffers most, since some bugs need several faults in a row on one disk.
    pub(super) victim: HostId,
    pub(super) victim_percent: u64,
    /// The chance that a phone is online.
    pub(super) online_percent: u64,
    /// The chance that the next move comes right after something is reported.
    pub(super) pounce_percent: u64,
    /// The chance that a phone is asked for its view after a step of its own.
    pub(super) look_percent: u64,
    /// Who is still to turn into a liar.
    pub(super) turns: Vec<Role>,
    /// Whether a thief is left alone for long, with guardians that have little room for commits.
    pub(super) spree: bool,
    chain_bytes_max: Option<u64>,
    /// Limits of phones and of relays that replace the roomy ones.
    narrow: Option<[Limits; 2]>,
}

impl Plan {
    pub(super) fn draw(dice: &mut Dice) -> Self {
        let (guardian_count, threshold) = match dice.within(0..=31) {
            0 => (9, 5),
            1..=3 => (7, 4),
            _ => (5, 3),
        };
        let mut names = Vec::new();
        let mut group = |prefix: &str, count: usize| -> Vec<HostId> {
            names.extend((0..count).map(|index| format!("{prefix}-{index}")));
            (names.len() - count..names.len()).collect()
        };
        let others = dice.pick(&[0, 1, 2, 3, guardian_count]);
        let devices = group("device", dice.pick(&[1, 1, 2, 2, 3]));
        // Each operation can make one more recovery lose, and the last recovery has to win.
        let unused = group("new", 2 * OPERATIONS_MAX + 1);
        let holders = group("holder", guardian_count + others);

        let mut moves = vec![Move::Save; 6];
        moves.extend([Move::Look, Move::Operate, Move::Operate, Move::Window, Move::Window]);
        for fault in Move::OPTIONAL {
            moves.extend(std::iter::repeat_n(fault, dice.pick(&[0, 0, 0, 0, 1, 1, 2, 8])));
        }
        let victim = dice.pick(&[&devices[..1], &holders[..guardian_count]].concat());
        Self {
            victim,
            victim_percent: dice.pick(&[0, 0, 50, 90]),
            names,
            devices,
            unused,
            holders,
            spares: Vec::new(),
            guardian_count,
            friend_count: usize::from(others > 0 && guardian_count < 9 && dice.percent(20)),
            threshold,
            neighbour: dice.percent(8),
            relays: dice.pick(&[0, 1, 1, 1, 2]),
            cells: None,
            push_budget: None,
            direct: if dice.percent(15) { Direct::Always } else { Direct::Fallback },
            cramped: dice.percent(20),
            relay_bytes_max: dice.percent(15).then(|| dice.pick(&[4, 32, 48, 64, 256]) << 10),
            small_quota: dice.percent(12),
            reckless: dice.percent(15),
            moves,
            move_count: dice.within(10..=80),
            operation_count: dice.pick(&[0, 1, 1, 2, 2, 2, 3, OPERATIONS_MAX]),
            online_percent: dice.pick(&[30, 50, 70, 90]),
            pounce_percent: dice.pick(&[0, 10, 50]),
            look_percent: dice.pick(&[0, 0, 2, 20]),
            spins: dice.percent(1),
            turns: Vec::new(),
            spree: false,
            chain_bytes_max: None,
            narrow: None,
        }
    }

    /// Adds what sets `kind` apart. It has dice of its own, so the rest is drawn as for any kind.
    pub(super) fn adapt(&mut self, kind: Kind, dice: &mut Dice) {
        match kind {
            Kind::Honest | Kind::Batches | Kind::Renames => {}
            Kind::Buckets => {
                (self.move_count, self.spins) = (self.move_count / 4, false);
                (self.relays, self.small_quota) = (self.relays.max(1), false);
            }
            Kind::Pushes => self.push_budget = Some(PushBudget::default()),
            Kind::Releases => (self.move_count, self.spins) = (self.move_count / 2, false),
            Kind::Deletes if dice.percent(70) => {}
            Kind::Moves | Kind::Deletes => {
                let count = self.moves.len() * dice.pick(&[1, 2, 4]) / 10;
                self.moves.extend(vec![Move::NewPhone; count]);
                self.moves.extend(vec![Move::Haunt; dice.pick(&[0, 1, count])]);
                for index in 0..SPARES {
                    self.spares.push(self.names.len());
                    self.names.push(format!("spare-{index}"));
                }
            }
            Kind::Repairs | Kind::Snapshots => {
                let aimed = if kind == Kind::Repairs { Move::Damage } else { Move::Fork };
                self.add_devices(dice.pick(&[1, 2, 2]));
                self.moves.extend(vec![aimed; self.moves.len().div_ceil(12)]);
                (self.move_count, self.spins) = (self.move_count.div_ceil(2), false);
            }
            Kind::Edits => {
                self.add_devices(dice.pick(&[2, 3, 3]));
                self.moves.extend(vec![Move::Unseat; self.moves.len().div_ceil(12)]);
                (self.move_count, self.spins) = (self.move_count.div_ceil(2), false);
            }
            Kind::Months | Kind::People | Kind::Consent => {
                self.add_devices(dice.pick(&[1, 2, 2, 3]));
                (self.move_count, self.spins, self.reckless) = (self.move_count / 3, false, false);
                if kind != Kind::Months {
                    (self.neighbour, self.small_quota) = (dice.percent(40), false);
                    for index in 0..2 {
                        self.unused.insert(0, self.names.len());
                        self.names.push(format!("other-{index}"));
                    }
                }
            }
            Kind::Liars => {
                let (thief, guardian) = (Role::Device, Role::Guardian);
                self.turns = dice.pick(&[vec![thief], vec![guardian], vec![thief, guardian]]);
                let count = self.moves.len() * dice.pick(&[1, 2, 4]) / 4;
                self.moves.extend(vec![Move::Lie; count]);
                self.reckless = false;
                self.spree = self.turns == [thief] && self.guardian_count == 5 && dice.percent(10);
                self.chain_bytes_max = self.spree.then_some(512 << 10);
            }
            Kind::Disks => {
                use Move::{CopyBack, Crash, FailWrite, RollBack, Rot, Tear, Wipe};
                self.moves.truncate(dice.pick(&[11, 11, 15]));
                for fault in [Tear, FailWrite, Crash, Wipe, RollBack, CopyBack, Rot] {
                    self.moves.extend(vec![fault; dice.pick(&[0, 1, 2, 4])]);
                }
                self.moves.extend([Move::Relapse; 4]);
                (self.victim_percent, self.online_percent) = (90, 90);
                self.operation_count = OPERATIONS_MAX;
            }
            Kind::Narrow => {
                let mut narrow = |roomy: Limits| Limits {
                    cached_journals_max: 1,
                    links_max: dice.pick(&[3, 6, roomy.links_max]),
                    channels_max: dice.pick(&[4, 8, roomy.channels_max]),
                    link_window_bytes: dice.pick(&[1, 512, 4 << 10]),
                    window_bytes: dice.pick(&[1, 512, 8 << 10]),
                    transfers_max: dice.pick(&[1, 1, 2]),
                    ..roomy
                };
                let (phone, mut relay) = (narrow(Limits::phone()), narrow(Limits::relay()));
                if dice.percent(30) {
                    relay.chain_bytes_max = dice.pick(&[4, 12, 24, 48]) << 10;
                }
                (self.narrow, self.cramped) = (Some([phone, relay]), true);
            }
        }
    }

    fn add_devices(&mut self, count: usize) {
        for index in self.devices.len()..count {
            self.devices.push(self.names.len());
            self.names.push(format!("device-{index}"));
        }
    }

    /// Whether a relay may be too full to serve as a mailbox.
    pub(super) fn may_fill_relays(&self) -> bool {
        self.relay_bytes_max.is_some() || self.relay_limits().chain_bytes_max < 1 << 20
    }

    /// Whether a trial's facts can fill the quota of `host`, or its whole store.
    pub(super) fn has_little_room(&self, host: HostId) -> bool {
        self.small_quota || (self.relay_hosts().contains(&host) && self.relay_bytes_max.is_some())
    }

    /// How many holders may fail.
    pub(super) fn spare(&self) -> usize {
        self.guardian_count - self.threshold
    }

    pub(super) fn phones(&self, dice: &mut Dice) -> Vec<PhoneSpec> {
        let phone = |name: &String| PhoneSpec {
            name: name.clone(),
            windows: Vec::new(),
            clock_s: 0.0,
            mbit: dice.pick(&[2.0, 20.0, 20.0, 200.0]),
            rtt_ms: dice.pick(&[2.0, 20.0, 60.0, 60.0, 300.0]),
        };
        self.names.iter().map(phone).collect()
    }

    pub(super) fn identities(&self, recovery_wait_s: u64) -> Vec<Identity> {
        let (guardians, others) = self.holders.split_at(self.guardian_count);
        let owner = Identity {
            name: OWNER.into(),
            devices: self.names_of(&self.devices),
            guardians: self.names_of(guardians),
            friends: self.names_of(&others[..self.friend_count]),
            threshold: self.threshold as u8,
            recovery_wait_s,
        };
        let neighbour = Identity {
            name: NEIGHBOUR.into(),
            devices: self.names_of(&guardians[..1]),
            guardians: self.names_of(&[&self.devices[..1], &guardians[1..5]].concat()),
            friends: Vec::new(),
            threshold: 3,
            recovery_wait_s: 0,
        };
        [Some(owner), self.neighbour.then_some(neighbour)].into_iter().flatten().collect()
    }

    pub(super) fn settings(&self, seed: u64) -> Settings {
        let limits = self.phone_limits();
        let phone = Config { direct: self.direct, limits, ..Config::default() };
        Settings {
            direct: true,
            seed,
            relays: self.relays,
            cells: self.cells,
            phone,
            relay_limits: self.relay_limits(),
            push_budget: self.push_budget,
        }
    }

    pub(super) fn phone_limits(&self) -> Limits {
        self.limits(self.narrow.clone().map_or(Limits::phone(), |[phone, _]| phone))
    }

    pub(super) fn relay_limits(&self) -> Limits {
        let limits = self.limits(self.narrow.clone().map_or(Limits::relay(), |[_, relay]| relay));
        Limits { total_bytes_max: self.relay_bytes_max.unwrap_or(limits.total_bytes_max), ..limits }
    }

    fn limits(&self, roomy: Limits) -> Limits {
        let journal_bytes_max =
            if self.small_quota { SMALL_QUOTA_BYTES } else { roomy.journal_bytes_max };
        let chain_bytes_max = self.chain_bytes_max.unwrap_or(roomy.chain_bytes_max);
        let roomy = Limits { journal_bytes_max, chain_bytes_max, ..roomy };
        if !self.cramped || self.narrow.is_some() {
            return roomy;
        }
        Limits {
            cached_journals_max: 1,
            links_max: 16,
            channels_max: 24,
            link_window_bytes: 4 << 10,
            window_bytes: 8 << 10,
            transfers_max: 2,
            ..roomy
        }
    }

    pub(super) fn names_of(&self, phones: &[HostId]) -> Vec<String> {
        phones.iter().map(|phone| self.names[*phone].clone()).collect()
    }

    pub(super) fn relay_hosts(&self) -> std::ops::Range<HostId> {
        self.names.len()..self.names.len() + self.relays
    }
}
