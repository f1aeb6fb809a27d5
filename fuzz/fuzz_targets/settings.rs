//! The files that people edit or give. The first byte of an input says which, and the rest is the file.
//!
//! A phone or relay starts with settings that load, except for their paths, ports and commands.

#![no_main]

// The program keeps these modules to itself.
#[allow(dead_code)]
#[path = "../../crates/kinfold-cli/src/failure.rs"]
mod failure;
#[allow(dead_code)]
#[path = "../../crates/kinfold-cli/src/settings.rs"]
mod settings;

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use kinfold::crypto::SigningSecret;
use kinfold::limits::Limits;
use kinfold::{Contact, Hash, PeerKey, Phone, Relay, RelayList, RelayOptions, UrgentMail};
use kinfold_core::fuzzing::play_within;
use kinfold_fleet::script::Script;
use kinfold_fleet::{generate, scale};
use kinfold_fuzz::Target;
use settings::Settings;
use tokio::runtime::Runtime;

/// Each kind of file: its name, and a reader that returns whether it was accepted.
const FILES: [(&str, Reader); 8] = [
    ("phone.toml", phone),
    ("relay.toml", relay),
    ("relays.toml", relay_list),
    ("relay.key", |path, _| kinfold::open_key_file(path).is_ok()),
    ("scenario.toml", |path, _| generate::Scenario::load(path, &[]).is_ok()),
    ("machines.toml", |path, _| scale::scenario::Scenario::load(path).is_ok()),
    ("script.jsonl", |path, _| Script::load(path).is_ok()),
    ("relay.key.banned", |path, _| start_relay(RelayOptions::new(path.parent().unwrap()))),
];

const PROVIDERS: &str = r#"
[bucket]
url = "https://bucket.test/mail"
[urgent_mail.apns]
key_file = "apns.p8"
key_id = "ABCDEFGHIJ"
team_id = "ABCDEFGHIJ"
topic = "test.app"
[urgent_mail.fcm]
key_file = "fcm.json"
url = "https://fcm.test"
[urgent_mail.web_push]
key_file = "vapid.pem"
contact = "mailto:operator@push.test"
hosts = ["*.push.test", "push.test:8443"]
"#;

/// It also gets the number of a scene to play.
type Reader = fn(&Path, u64) -> bool;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

kinfold_fuzz::fuzz!(Target { seeds, run: |input| _ = read(input) });

fn seeds() -> Vec<Vec<u8>> {
    let relays = vec![Contact { key: PeerKey([1; 32]), address: Some("relay.test:1".into()) }];
    let (operator, listen) = (Some(PeerKey(operator().public())), Some(([127, 0, 0, 1], 1).into()));
    let phone = Settings {
        name: "ann".into(),
        relays: relays.clone(),
        operator,
        listen,
        address: Some("phone.test:1".into()),
        proxy: Some("http://ann:secret@proxy.test:1".into()),
        limits: Some(Limits::phone()),
    };
    let relay = RelayOptions {
        metrics: listen,
        relays: relays.clone(),
        relay_list: Some("relays.toml".into()),
        operator,
        urgent_mail: Some(UrgentMail { command: vec!["push".into()], ..UrgentMail::default() }),
        ..RelayOptions::default()
    };
    let files = [
        toml::to_string(&phone).unwrap(),
        toml::to_string(&relay).unwrap() + PROVIDERS,
        toml::to_string(&RelayList::sign(1, relays, &self::operator()).unwrap()).unwrap(),
        "ab".repeat(32),
        include_str!("../../scenarios/faults.toml").into(),
        include_str!("../../scenarios/machines/full.toml").into(),
        include_str!("../../scripts/every-step.jsonl").into(),
        format!("{:064}\n{:064}\n", 1, 2),
    ];
    let mut seeds = Vec::new();
    for (kind, text) in (0..).zip(files) {
        let input = |text: &str| [&[kind], text.as_bytes()].concat();
        assert!(read(&input(&text)), "the seed for {} is refused", FILES[usize::from(kind)].0);
        seeds.push(input(&text));
        // libFuzzer seldom writes a long decimal number.
        for (name, value) in text.lines().filter_map(|line| line.split_once(" = ")) {
            for number in [0, u64::MAX >> 1, u64::MAX] {
                let [old, new] = [value, &number.to_string()].map(|it| format!("{name} = {it}"));
                seeds.push(input(&text.replacen(&old, &new, 1)));
            }
        }
    }
    seeds
}

fn read(input: &[u8]) -> bool {
    let Some((kind, text)) = input.split_first() else { return false };
    let (name, reader) = FILES[usize::from(*kind) % FILES.len()];
    let home = tempfile::tempdir().unwrap();
    let path = home.path().join(name);
    fs::write(&path, text).unwrap();
    reader(&path, u64::from_le_bytes(Hash::of("scene", &input).0.as_chunks().0[0]))
}

fn phone(path: &Path, scene: u64) -> bool {
    let home = path.parent().unwrap();
    let Ok(settings) = Settings::load(home) else { return false };
    play_within(settings.limits.clone().unwrap_or_default(), scene);
    RUNTIME.block_on(async {
        let options = settings.options(home).expect("settings that load give options");
        assert!(!options.online, "it would dial an address from the input");
        if let Ok(phone) = Phone::open(options).await {
            drop(phone.create_identity().await);
            drop(phone.put(&"note".into(), b"value").await);
            phone.close().await.expect("its settings stopped the phone");
        }
    });
    true
}

fn relay(path: &Path, scene: u64) -> bool {
    let Ok(loaded) = RelayOptions::load(path) else { return false };
    let RelayOptions { cache_bytes, connections_max, limits, .. } = loaded;
    play_within(limits.clone(), scene);
    let own = RelayOptions::new(path.parent().unwrap());
    start_relay(RelayOptions { cache_bytes, connections_max, limits, ..own });
    true
}

fn start_relay(options: RelayOptions) -> bool {
    let options = RelayOptions { listen: ([127, 0, 0, 1], 0).into(), ..options };
    RUNTIME.block_on(async {
        let Ok(relay) = Relay::start(options).await else { return false };
        relay.close().await.expect("a file stopped the relay");
        true
    })
}

fn relay_list(path: &Path, _: u64) -> bool {
    let Ok(list) = RelayList::load(path, PeerKey(operator().public())) else { return false };
    assert_eq!((list.version, list.relays.len()), (1, 1), "a forged list loads");
    true
}

fn operator() -> SigningSecret {
    SigningSecret::from_bytes([2; 32])
}
