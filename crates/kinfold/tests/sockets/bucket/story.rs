//! A family's life on relays whose bucket fails. The service's tests play it on S3 too.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use kinfold::{Direct, JournalId, Operation, Phase, Phone, PhoneOptions, Relay};

use crate::cluster::*;

const PHOTO_BYTES: usize = 1_500_000;
/// What encryption adds to all photos. It is less than any chunk of one.
const SEALS_BYTES_MAX: u64 = 10_000;
const NAMES: [&str; 6] = ["ann", "bo", "cy", "di", "ed", "flo"];

/// Each name, with the length.
pub type Objects = BTreeMap<String, u64>;

/// The bucket, as its owner sees it.
pub trait Hands {
    /// What lies in this folder under the relay's key.
    fn files(&self, folder: &str) -> Objects;
    /// What the relays keep outside it.
    async fn held_bytes(&self) -> u64;
    fn lose(&self, journal: JournalId, object: &str);
    fn set_reachable(&self, is_reachable: bool);

    /// Those that have no warrant.
    fn objects(&self, journal: JournalId) -> Objects {
        let mut objects = self.files(&folder_of(journal));
        let warrants = self.files(&format!("warrants/{journal}"));
        objects.retain(|name, _| !warrants.keys().any(|it| it.starts_with(name)));
        objects
    }
}

/// A bucket whose objects are the files of a folder, and its relay.
pub struct Folder(pub PathBuf, pub Relay);

impl Folder {
    pub fn path(&self, folder: &str) -> PathBuf {
        self.0.join(format!("{}/{folder}", self.1.contact().key))
    }
}

impl Hands for Folder {
    fn files(&self, folder: &str) -> Objects {
        let files = fs::read_dir(self.path(folder)).into_iter().flatten().flatten();
        let sized = files
            .filter_map(|it| Some((it.file_name().into_string().ok()?, it.metadata().ok()?.len())));
        sized.filter(|(name, _)| !name.contains('#')).collect()
    }

    async fn held_bytes(&self) -> u64 {
        self.1.counters().await.unwrap().held_bytes
    }

    fn lose(&self, journal: JournalId, object: &str) {
        fs::write(self.path(&folder_of(journal)).join(object), "").unwrap();
    }

    /// As a volume that is no longer mounted.
    fn set_reachable(&self, is_reachable: bool) {
        let aside = self.0.with_extension("aside");
        if is_reachable {
            fs::remove_dir_all(&self.0).and_then(|()| fs::rename(aside, &self.0)).unwrap();
        } else {
            fs::rename(&self.0, aside).and_then(|()| fs::create_dir(&self.0)).unwrap();
        }
    }
}

pub fn folder_of(journal: JournalId) -> String {
    format!("objects/{journal:.2}/{journal}")
}

/// The owner, and then her five guardians.
pub struct Family {
    pub phones: Vec<Phone>,
    pub journal: JournalId,
}

impl Family {
    pub async fn found(cluster: &Cluster) -> Self {
        let phones = open(cluster, 0).await;
        let journal = found(&phones[0], &phones[1..]).await;
        for phone in phones.iter().chain(&phones) {
            phone.sync(PATIENCE).await.unwrap();
        }
        Self { phones, journal }
    }

    pub async fn upload(&self, number: u8, bytes: usize) {
        let key = format!("photo-{number}");
        self.phones[0].put(&key.as_str().into(), &vec![number; bytes]).await.unwrap();
        self.catch_up(0, &[]).await;
    }

    /// Wakes `helpers` and then `phone`, until that one has caught up.
    pub async fn catch_up(&self, phone: usize, helpers: &[usize]) {
        let wake = async || {
            for helper in helpers {
                catches_up(&self.phones[*helper]).await;
            }
            catches_up(&self.phones[phone]).await.then_some(())
        };
        eventually("a phone to catch up", wake).await;
    }

    pub async fn outlast_an_outage_and_a_loss(&self, bucket: &impl Hands) {
        let (ann, before) = (&self.phones[0], bucket.objects(self.journal));
        // How a photo is cut into objects depends on the pace of its upload. But each byte is there once.
        let await_photos = async |count: usize| {
            await_move(bucket).await;
            let least = before.values().sum::<u64>() + (count * PHOTO_BYTES) as u64;
            let is_exact =
                |it: &Objects| (least..least + SEALS_BYTES_MAX).contains(&it.values().sum());
            let listed = async || Some(bucket.objects(self.journal)).filter(is_exact);
            eventually("the photos, and no stray object", listed).await
        };
        for number in [1, 2] {
            self.upload(number, PHOTO_BYTES).await;
            await_photos(number.into()).await;
        }

        bucket.set_reachable(false);
        let note = ann.put(&"note".into(), b"text").await.unwrap();
        self.upload(3, PHOTO_BYTES).await;
        for guardian in &self.phones[1..4] {
            assert!(!catches_up(guardian).await, "it lacks the photos");
        }
        ann.sync(PATIENCE).await.unwrap();
        acknowledged(ann, note).await;
        bucket.set_reachable(true);
        self.catch_up(1, &[]).await;
        await_photos(3).await;
        self.upload(4, PHOTO_BYTES).await;
        let mut others = await_photos(4).await;

        let lost = others.iter().max_by_key(|it| it.1).unwrap().0.clone();
        let lost_bytes = others.remove(&lost).unwrap();
        let sent_bytes = || self.phones.iter().map(|it| it.traffic().sent_bytes).sum::<u64>();
        let sent_before = sent_bytes();
        bucket.lose(self.journal, &lost);
        self.catch_up(2, &[1, 0]).await;
        let refill_bytes = sent_bytes() - sent_before;
        assert!((lost_bytes..2 * lost_bytes).contains(&refill_bytes), "{refill_bytes}");
        let replaced = async || Some(await_photos(4).await).filter(|it| !it.contains_key(&lost));
        let after = eventually("a new object in its place", replaced).await;
        assert!(others.keys().all(|name| after.contains_key(name)), "only one is replaced");
        self.catch_up(3, &[]).await;
    }

    pub async fn delete(self, cluster: &Cluster, bucket: &impl Hands) {
        let Self { phones, journal } = self;
        phones[0].propose(Operation::Delete).await.unwrap();
        for phone in std::iter::repeat_n(&phones, 8).flatten() {
            approve_and_wake(phone).await;
        }
        phones[0].propose(Operation::DeleteFinally).await.unwrap();
        for phone in phones {
            approve_and_wake(&phone).await;
            phone.close().await.unwrap();
        }
        assert!(!bucket.objects(journal).is_empty());
        let phones = open(cluster, 31).await;
        for phone in std::iter::repeat_n(&phones, 8).flatten() {
            approve_and_wake(phone).await;
        }
        assert_eq!(phones[1].status(journal).await.unwrap().phase, Phase::Deleted);
        for folder in [folder_of(journal), format!("warrants/{journal}")] {
            eventually(&format!("{folder} to be empty"), async || {
                bucket.files(&folder).is_empty().then_some(())
            })
            .await;
        }
    }
}

async fn catches_up(phone: &Phone) -> bool {
    phone.sync(PATIENCE).await.unwrap().caught_up
}

async fn approve_and_wake(phone: &Phone) {
    for question in phone.questions().await.unwrap() {
        // The owner is only shown them.
        phone.answer(question.journal, question.id, true).await.ok();
    }
    phone.sync(PATIENCE).await.unwrap();
}

async fn open(cluster: &Cluster, days: u32) -> Vec<Phone> {
    let mut phones = Vec::new();
    for name in NAMES {
        let mut options =
            PhoneOptions { simulated_sleep_s: days * 24 * 3600, ..cluster.phone_options(name) };
        (options.listener, options.config.direct) = (None, Direct::Never);
        phones.push(Phone::open(options).await.unwrap());
    }
    phones
}

pub async fn await_move(bucket: &impl Hands) {
    eventually("the photos to leave the store", async || {
        (bucket.held_bytes().await < 100_000).then_some(())
    })
    .await;
}
