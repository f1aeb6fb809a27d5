//! The people, and what one of their phones does in a wake.
//!
//! They make two bands, in each of which all have the same five guardians.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::join_all;
use kinfold::crypto::Rng;
use kinfold::{
    Contact, Holders, Key, Operation, OperationState, Phone, PhoneOptions, Role, SaveState, Scope,
};

pub const BANDS: usize = 2;
pub const DEVICES: usize = 3;
pub const GUARDIANS: usize = 5;
/// Of each phone in a day.
pub const WAKES: u32 = 4;
const SAVES_FOR_A_ROTATION: u64 = 125;
const VALUE_BYTES: usize = 256;
const PAGE_KEYS: usize = 1000;
const PATIENCE: Duration = Duration::from_secs(120);

/// What a phone needs in order to open.
#[derive(Clone)]
pub struct Phones {
    pub folder: PathBuf,
    /// One for each site.
    pub contacts: Vec<Contact>,
    pub slept_s: u32,
}

/// A device's wake.
pub struct Wake {
    pub person: usize,
    pub device: usize,
    /// The numbers of its new keys.
    pub saves: Range<u64>,
    /// Unless its last rotation is still open.
    pub rotates: bool,
}

impl Wake {
    /// People save 60 times a day on average, but one in ten saves 11 times as often as the others.
    pub fn draw(rng: &mut Rng, person: usize, device: usize, saved: u64) -> Self {
        let daily = if person % 10 == 9 { 330 } else { 30 };
        let draws = 1000 * DEVICES as u64 * u64::from(WAKES);
        let count = (0..1000).filter(|_| rng.below(draws) < daily).count() as u64;
        let rotates = rng.below(SAVES_FOR_A_ROTATION) < count;
        Self { person, device, saves: saved..saved + count, rotates }
    }
}

impl Phones {
    pub async fn found_band(self, band: usize, wards: usize) {
        let guardians = join_all((0..GUARDIANS).map(|seat| self.guardian(band, seat))).await;
        for person in band * wards..(band + 1) * wards {
            let devices = join_all((0..DEVICES).map(|device| self.device(person, device))).await;
            let (owner, others) = devices.split_first().unwrap();
            owner.create_identity().await.unwrap();
            for (role, phones) in [(Role::Device, others), (Role::Guardian, &guardians)] {
                let invitation = owner.invite(role).await.unwrap();
                for phone in phones {
                    owner.admit(&phone.accept(&invitation).await.unwrap()).await.unwrap();
                }
            }
            let keys = |phones: &[Phone]| Vec::from_iter(phones.iter().map(Phone::key));
            let holders = Holders {
                guardians: keys(&guardians),
                friends: Vec::new(),
                threshold: 3,
                wait_s: 0,
            };
            owner.found(&keys(others), &holders).await.unwrap();
            for device in devices {
                device.sync(PATIENCE).await.unwrap();
                device.close().await.unwrap();
            }
        }
        for guardian in guardians {
            guardian.close().await.unwrap();
        }
    }

    pub async fn wake_device(self, Wake { person, device, saves, rotates }: Wake) {
        let phone = self.device(person, device).await;
        for key in saves.clone().map(|number| key(device, number)) {
            phone.put(&key, &value(person, &key)).await.unwrap();
        }
        let has_ended = |(_, state): &(_, _)| {
            matches!(state, OperationState::Done(_) | OperationState::Refused(_))
        };
        if rotates && phone.operations().await.unwrap().iter().all(has_ended) {
            phone.propose(Operation::Rotate).await.unwrap();
        }
        let report = phone.sync(PATIENCE).await.unwrap();
        assert!(report.idle && (saves.is_empty() || report.caught_up), "{report:?}");
        phone.close().await.unwrap();
    }

    pub async fn wake_guardian(self, band: usize, seat: usize) {
        let phone = self.guardian(band, seat).await;
        let report = phone.sync(PATIENCE).await.unwrap();
        assert!(report.idle, "{report:?}");
        phone.close().await.unwrap();
    }

    /// A device must list exactly what its person's devices have `saved`, all acknowledged, and read the values
    /// that have come `since`.
    pub async fn check(
        self,
        person: usize,
        device: usize,
        saved: [u64; DEVICES],
        since: [u64; DEVICES],
    ) {
        let phone = self.device(person, device).await;
        let mut expected =
            (0..DEVICES).flat_map(|by| (0..saved[by]).map(move |number| (by, number)));
        let mut after = None::<String>;
        while let page =
            phone.list("", "", after.as_deref(), PAGE_KEYS, Scope::Latest).await.unwrap()
            && let Some(last) = page.last()
        {
            after = Some(last.key.name.clone());
            for entry in &page {
                let (by, number) = expected.next().expect("a key that nobody has saved");
                let [version] = &entry.versions[..] else { panic!("{entry:?}") };
                assert_eq!(
                    (&entry.key, version.state),
                    (&key(by, number), SaveState::Acknowledged)
                );
                if number >= since[by] {
                    let mut read = Vec::new();
                    phone.read_to(version, &mut read).await.unwrap();
                    assert_eq!(read, value(person, &entry.key));
                }
            }
        }
        assert_eq!(expected.next(), None, "device {device} of person {person} lacks a save");
        phone.close().await.unwrap();
    }

    async fn device(&self, person: usize, device: usize) -> Phone {
        self.open(format!("device-{person}-{device}"), person + device).await
    }

    async fn guardian(&self, band: usize, seat: usize) -> Phone {
        self.open(format!("guardian-{band}-{seat}"), band + seat).await
    }

    async fn open(&self, name: String, site: usize) -> Phone {
        let mut options = PhoneOptions::new(self.folder.join(&name));
        options.config.name = name;
        options.config.relays = vec![self.contacts[site % self.contacts.len()].clone()];
        (options.online, options.simulated_sleep_s) = (false, self.slept_s);
        Phone::open(options).await.unwrap()
    }
}

fn key(device: usize, number: u64) -> Key {
    Key::new("", format!("{device}/{number:08}"))
}

fn value(person: usize, key: &Key) -> Vec<u8> {
    format!("{person} {} ", key.name).bytes().cycle().take(VALUE_BYTES).collect()
}
