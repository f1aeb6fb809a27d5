//! Phones and relays on loopback, with their homes in one temporary folder.

use std::path::PathBuf;
use std::time::Duration;

use kinfold::{
    Contact, Head, Holders, JournalId, Key, Listener, Phone, PhoneOptions, Relay, RelayOptions,
    Role, SaveState, Scope,
};
use kinfold_fleet::ports::Ports;
use tempfile::TempDir;

/// Long enough for a loaded machine. Nothing here measures speed.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct Cluster {
    folder: TempDir,
    pub relays: Vec<Relay>,
    /// What phones are opened with. It stays the same when relays restart.
    pub contacts: Vec<Contact>,
    /// With no relays, all phones listen here.
    listener: Option<Listener>,
    /// Those of the first relays, which nothing else takes while one is down.
    ports: Ports,
}

impl Cluster {
    pub async fn start(relays: usize) -> Self {
        Self::start_with(relays, |_| {}).await
    }

    pub async fn start_with(relays: usize, change: impl Fn(&mut RelayOptions)) -> Self {
        let mut cluster = Self {
            folder: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            relays: Vec::new(),
            contacts: Vec::new(),
            listener: (relays == 0).then(|| Listener::bind(([127, 0, 0, 1], 0).into()).unwrap()),
            ports: Ports::claim(relays.try_into().unwrap()).unwrap(),
        };
        for index in 0..relays {
            let mut options = cluster.relay_options(index);
            change(&mut options);
            cluster.relays.push(Relay::start(options).await.unwrap());
        }
        cluster.contacts = cluster.relays.iter().map(Relay::contact).collect();
        cluster
    }

    /// Has no phone listen, for relays that are started some other way.
    pub fn without_listener(self) -> Self {
        Self { listener: None, ..self }
    }

    pub fn home(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The options of a relay, on the address that it had if it has run before.
    pub fn relay_options(&self, index: usize) -> RelayOptions {
        let first = self.ports.addresses().nth(index).unwrap_or(([127, 0, 0, 1], 0).into());
        RelayOptions {
            listen: self.relays.get(index).map_or(first, Relay::address),
            ..RelayOptions::new(self.home(&format!("relay-{index}")))
        }
    }

    pub fn phone_options(&self, name: &str) -> PhoneOptions {
        let mut options = PhoneOptions::new(self.home(name));
        options.config.name = name.into();
        options.config.relays = self.contacts.clone();
        options.listener = self.listener.clone();
        options.online = false;
        options
    }

    /// Opens a phone, offline.
    pub async fn phone(&self, name: &str) -> Phone {
        Phone::open(self.phone_options(name)).await.unwrap()
    }

    pub async fn guardians(&self) -> Vec<Phone> {
        let mut guardians = Vec::new();
        for index in 0..5 {
            guardians.push(self.phone(&format!("guardian-{index}")).await);
        }
        guardians
    }

    /// An owner called ann and her five guardians, online, with one save acknowledged.
    pub async fn family(&self) -> (Phone, Vec<Phone>, JournalId) {
        let (ann, guardians) = (self.phone("ann").await, self.guardians().await);
        let journal = found(&ann, &guardians).await;
        connect(guardians.iter().chain([&ann])).await;
        let first = save(&ann, "first", b"one").await;
        for guardian in &guardians {
            held(guardian, journal, &first).await;
        }
        (ann, guardians, journal)
    }
}

/// Makes an identity on `owner` with a threshold of 3. No phone needs to be online.
pub async fn found(owner: &Phone, guardians: &[Phone]) -> JournalId {
    let journal = owner.create_identity().await.unwrap();
    seat(owner, guardians).await;
    journal
}

/// Founds the identity that `owner` has created.
pub async fn seat(owner: &Phone, guardians: &[Phone]) {
    let invitation = owner.invite(Role::Guardian).await.unwrap();
    for guardian in guardians {
        owner.admit(&guardian.accept(&invitation).await.unwrap()).await.unwrap();
    }
    let guardians = guardians.iter().map(Phone::key).collect();
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    owner.found(&[], &holders).await.unwrap();
}

pub async fn connect(phones: impl IntoIterator<Item = &Phone>) {
    for phone in phones {
        phone.connect().await.unwrap();
    }
}

/// Puts a value, and waits until it is acknowledged.
pub async fn save(owner: &Phone, name: &str, value: &[u8]) -> Head {
    let key = Key::from(name);
    eventually(name, async || match owner.put(&key, value).await {
        Err(kinfold::Error::Busy(_)) => None,
        result => Some(acknowledged(owner, result.unwrap()).await),
    })
    .await
}

pub async fn acknowledged(owner: &Phone, save: Head) -> Head {
    assert_eq!(soon(owner.wait_acknowledged(&save)).await, Ok(SaveState::Acknowledged));
    save
}

/// Waits until `holder` has the save.
pub async fn held(holder: &Phone, journal: JournalId, save: &Head) {
    let holds = async || holder.fact_ids(journal).await.ok()?.contains(&save.fact).then_some(());
    eventually("a holder to get a save", holds).await;
}

/// The one value of a key.
pub async fn value(device: &Phone, name: &str) -> Vec<u8> {
    let versions = device.get(&name.into(), Scope::Latest).await.unwrap();
    assert_eq!(versions.len(), 1, "the values of {name}");
    device.read(&versions[0]).await.unwrap()
}

#[track_caller]
pub fn soon<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    async move {
        let result = tokio::time::timeout(PATIENCE, future).await;
        result.unwrap_or_else(|_| panic!("waited too long at {caller}"))
    }
}

pub async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let start = std::time::Instant::now();
    loop {
        if let Some(found) = check().await {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "waited too long for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
