//! The operator's keys, and those of old relays, as phones meet them on a service.

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, io, thread};

use kinfold::RelayOptions;
use kinfold_cli::cluster::{Cluster, GUARDIANS, Lifetime, OWNER, text};
use kinfold_fleet::sites::{Plan, Server, State};
use serde_json::{Value, json};

use crate::support::{PROGRAM, Rig, until};

const PHOTO_BYTES: usize = 1 << 20;

fn start(relay_settings: Value) -> Rig {
    let relay_settings = serde_json::from_value(relay_settings).unwrap();
    Rig::start(Plan { relay_settings, ..Plan::of_twins(1, 3) })
}

fn path(phones: &Cluster, name: &str) -> String {
    phones.home(name).display().to_string()
}

/// Returns the key's file, and the public key.
fn make_key(phones: &Cluster, name: &str) -> (String, String) {
    let made = phones.run(OWNER, &["relay-list", "key", &path(phones, name)]).unwrap();
    (path(phones, name), text(&made["operator"]))
}

/// Wakes them in turn until all have caught up in one round. Returns the bytes sent in the wakes that did.
fn catch_up(phones: &Cluster, names: &[&str]) -> u64 {
    let mut sent_bytes = 0;
    until("all to catch up", || {
        let wakes = Vec::from_iter(names.iter().map(|name| phones.run(name, &["sync"])));
        sent_bytes += wakes
            .iter()
            .flatten()
            .filter_map(|it| it["traffic"]["sent_bytes"].as_u64())
            .sum::<u64>();
        wakes.iter().all(Result::is_ok).then_some(sent_bytes)
    })
}

/// No two phones are online at once, so only a mailbox can bring this about.
fn acknowledge(phones: &Cluster, key: &str) -> u64 {
    let sent_bytes = [&[OWNER][..], &GUARDIANS, &[OWNER]].map(|names| catch_up(phones, names));
    assert_eq!(phones.run(OWNER, &["get", key]).unwrap()["version"]["state"], "acknowledged");
    sent_bytes.iter().sum()
}

#[test]
fn a_journal_needs_a_pass_and_its_guardians_bring_that_to_a_cell_that_has_lost_all() {
    let dir = tempfile::tempdir().unwrap();
    let mut phones = Cluster::open(Path::new(PROGRAM), dir.path(), Lifetime::Attached).unwrap();
    let [operator, passes, stranger] =
        ["operator", "passes", "stranger"].map(|it| make_key(&phones, it));
    let rig = start(json!({ "operator": operator.1, "pass_key": passes.1 }));
    phones.use_service(rig.contact().unwrap());
    phones.add_phone(OWNER).and_then(|()| phones.run(OWNER, &["create"])).unwrap();
    for name in GUARDIANS {
        phones.add_phone(name).unwrap();
        let (acceptance, code) = phones.accept(OWNER, name, "guardian").unwrap();
        phones.run(OWNER, &["admit", &acceptance, "--code", &code]).unwrap();
    }
    let run = |words: &[&str]| phones.run(OWNER, words).unwrap();
    let is_refused = |why| phones.run(OWNER, &["sync"]).err().filter(|it| it.message.contains(why));
    run(&["found"]);
    run(&["put", "note", "hello"]);
    let journal = text(&run(&["pass"])["journal"]);
    for (key_file, _) in [stranger, passes] {
        until("a refusal", || is_refused("needs a pass"));
        assert_eq!(rig.total("facts_stored_total"), 0);
        let pass = text(&run(&["pass", "issue", &journal, "--key-file", &key_file])["pass"]);
        run(&["pass", "use", &pass]);
    }
    acknowledge(&phones, "note");

    let relays = rig.servers(|it| matches!(it, Server::Relay(_)));
    rig.empty(&relays).and_then(|()| rig.set(&relays, State::Up)).unwrap();
    catch_up(&phones, &GUARDIANS);
    assert!(rig.total("facts_stored_total") > 0);

    let settings = rig.description_file().display().to_string();
    run(&["ban", &journal, "--config", &settings]);
    until("the ban", || is_refused("banned"));
    run(&["ban", &journal, "--lift", "--config", &settings]);
    run(&["put", "later", "hello"]);
    catch_up(&phones, &[&[OWNER][..], &GUARDIANS].concat());
    acknowledge(&phones, "later");
}

/// Has an old relay's address lead to `new`, and counts the dials.
fn point(old: SocketAddr, new: SocketAddr, dials: &Arc<AtomicU64>) {
    let (listener, dials) = (TcpListener::bind(old).unwrap(), dials.clone());
    thread::spawn(move || {
        for phone in listener.incoming().flatten() {
            dials.fetch_add(1, Relaxed);
            let Ok(relay) = TcpStream::connect(new) else { continue };
            for (from, to) in [(&phone, &relay), (&relay, &phone)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || {
                    io::copy(&mut from, &mut to).ok();
                    to.shutdown(Shutdown::Write).ok();
                });
            }
        }
    });
}

#[test]
fn phones_go_from_two_old_keys_to_the_services_own_with_no_upload() {
    let dir = tempfile::tempdir().unwrap();
    let mut phones = Cluster::open(Path::new(PROGRAM), dir.path(), Lifetime::Attached).unwrap();
    phones.found(2, &[]).unwrap();
    phones.run(OWNER, &["put", "first", "hello", "--wait"]).unwrap();
    phones.kill_all().unwrap();
    let (relays, list) = (["relay-1", "relay-2"], path(&phones, "relays.toml"));
    let (key_file, operator) = make_key(&phones, "operator");
    for name in GUARDIANS.iter().chain(&[OWNER]) {
        let file = phones.home(name).join("phone.toml");
        fs::write(
            &file,
            format!("operator = '{operator}'\n{}", fs::read_to_string(&file).unwrap()),
        )
        .unwrap();
    }
    relays.iter().for_each(|name| phones.start(name).unwrap());
    let photo = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(PHOTO_BYTES));
    fs::write(phones.home("photo"), photo).unwrap();
    phones.run(OWNER, &["put", "photo", "--file", &path(&phones, "photo")]).unwrap();
    catch_up(&phones, &[OWNER]);
    phones.kill_all().unwrap();

    let sign = |phones: &Cluster, contacts: &[String]| {
        let mut words = vec!["relay-list", "sign", &list, "--key-file", &key_file];
        words.extend(contacts.iter().flat_map(|contact| ["--relay", contact]));
        phones.run(OWNER, &words).unwrap();
    };
    let files = relays.map(|name| path(&phones, &format!("{name}/relay.toml")));
    let old = files.each_ref().map(|file| RelayOptions::load(Path::new(file)).unwrap());
    let key = |it: &RelayOptions| kinfold::PeerKey(it.open_key().unwrap().public());
    let contacts = old.each_ref().map(|it| format!("{}@{}", key(it), it.listen));
    let named = contacts.each_ref().map(|contact| format!("--relay={contact}"));
    sign(&phones, &contacts);
    let old_key_files = old.each_ref().map(|it| &it.key_file);
    let rig =
        start(json!({ "old_key_files": old_key_files, "operator": operator, "relay_list": list }));
    let old_dials = Arc::default();
    for (file, old) in files.iter().zip(&old) {
        rig.operate(&["import", file, &named[0], &named[1]]).unwrap();
        point(old.listen, rig.layout().relay(0), &old_dials);
    }
    catch_up(&phones, &GUARDIANS);
    assert!(acknowledge(&phones, "photo") < PHOTO_BYTES as u64 / 2);
    assert_eq!(rig.metric(1, "tcp_connections_total"), 0);

    sign(&phones, &[rig.contact().unwrap().to_string()]);
    for name in GUARDIANS.iter().chain(&[OWNER]) {
        until("the new list", || {
            let before = old_dials.load(Relaxed);
            phones.run(name, &["sync"]).ok().filter(|_| old_dials.load(Relaxed) == before)
        });
    }
    phones.kill_all().unwrap();
    phones.run(OWNER, &["put", "note", "hello"]).unwrap();
    acknowledge(&phones, "note");
    assert!(rig.total("tcp_received_bytes_total") < PHOTO_BYTES as u64 / 2);
}
