//! Small saves, reads and lists on a device with few keys and with many. Every answer is checked.
//!
//! The node is called directly, so that no hop between threads hides what the index costs.

use std::collections::BTreeMap;
use std::time::Instant;

use kinfold::crypto::Rng;
use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold_core::{Config, Key, Node, Scope, Time};

use crate::size::size;

const CONTEXTS: [&str; 3] = ["", "photos", "a context with a longer name"];
const LIST_KEYS: usize = 100;

type Model = BTreeMap<Key, Vec<u8>>;

pub fn run() {
    for facts in [200, size(200_000, 1000)] {
        println!("after {facts} saves, microseconds for each");
        measure(facts);
    }
}

/// A few hot keys, counters, deep paths and long names, in contexts of very different sizes.
pub fn uneven_key(rng: &mut Rng) -> Key {
    let mut skewed = |bits| {
        let bits = 1 + rng.below(bits);
        rng.below(1 << bits)
    };
    let (context, a, b) = (CONTEXTS[skewed(2) as usize % 3], skewed(40), skewed(8));
    let name = match rng.below(20) {
        0..3 => format!("settings/{b}"),
        3..10 => format!("{a}"),
        10..19 => format!("albums/{b}/année {}/IMG_{a}.jpeg", b % 7),
        _ => format!("{}{a}", "deep/".repeat(b as usize / 2)),
    };
    Key::new(context, name)
}

fn measure(facts: usize) {
    let home = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let store = Box::new(FileStore::open(&home.path().join("data"), 1 << 20).unwrap());
    let vault = Box::new(FileVault::open(&home.path().join("vault")).unwrap());
    let node = Node::open_phone(store, vault, Config::default(), [1; 32], Time::default(), false);
    let (mut node, mut rng, mut model) = (node.unwrap(), Rng::new([2; 32]), Model::new());
    node.create_identity().unwrap();
    let mut save = |node: &mut Node, count: usize| {
        for _ in 0..count {
            let (key, value) = (uneven_key(&mut rng), rng.bytes::<256>());
            node.put(&key, &value).unwrap();
            model.insert(key, value.to_vec());
        }
        node.flush().unwrap();
    };
    time("save, 200 in a flush", facts / 200, 200, |_| save(&mut node, 200));
    time("save, alone", 500, 1, |_| save(&mut node, 1));

    let held: Vec<_> = model.iter().collect();
    let mut pick = || held[rng.below(held.len() as u64) as usize];
    time("get", 20_000, 1, |_| assert_eq!(node.get(pick().0, Scope::Latest).unwrap().len(), 1));
    time("get of a missing key", 20_000, 1, |_| {
        let Key { context, name } = pick().0;
        assert_eq!(node.get(&Key::new(context, format!("{name}?")), Scope::Latest), Ok(Vec::new()));
    });
    time("get and read", 5000, 1, |_| {
        let (key, value) = pick();
        let versions = node.get(key, Scope::Latest).unwrap();
        assert_eq!(node.read(&versions[0]).as_ref(), Ok(value));
    });
    time("list 100 keys", 2000, 1, |_| {
        let after = pick().0;
        let listed = node.list(&after.context, "", Some(&after.name), LIST_KEYS, Scope::Latest);
        let expected = model.range(after..).skip(1).map(|(key, _)| key);
        let expected = expected.take_while(|key| key.context == after.context).take(LIST_KEYS);
        assert!(listed.unwrap().iter().map(|entry| &entry.key).eq(expected));
    });
    time("list the hot keys", 200, 1, |_| {
        let listed = node.list("", "settings/", None, usize::MAX, Scope::Latest).unwrap();
        let expected = model.range(Key::new("", "settings/")..Key::new("", "settings0"));
        assert!(listed.iter().map(|entry| &entry.key).eq(expected.map(|(key, _)| key)));
    });
}

fn time(what: &str, rounds: usize, each: usize, round: impl FnMut(usize)) {
    let (rounds, start) = (size(rounds, rounds.min(20)), Instant::now());
    (0..rounds).for_each(round);
    println!("  {what:<24}{:>9.1}", start.elapsed().as_secs_f64() * 1e6 / (rounds * each) as f64);
}
