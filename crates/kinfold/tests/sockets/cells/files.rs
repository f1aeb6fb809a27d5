//! What `init` writes, and what a relay makes of files that do not belong together.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use kinfold::cells::{Description, LocalRelay};
use kinfold::layout::Kept;
use kinfold::{Relay, RelayOptions};

use super::service::own_address;

fn description() -> Description {
    description_of(1)
}

fn description_of(cells: usize) -> Description {
    let relay = |_| {
        let (listen, address) = (own_address(), own_address());
        LocalRelay { listen, metrics: None, relays_listen: address, address }
    };
    Description::local(cells, (0..3 * cells).map(relay))
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut all = BTreeMap::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => all.extend(files(&path)),
            false => drop(all.insert(path.clone(), fs::read(path).unwrap())),
        }
    }
    all
}

#[test]
fn init_makes_again_what_is_missing_and_keeps_every_key() {
    let (folder, description) = (tempfile::tempdir().unwrap(), description());
    let layout = description.init(folder.path()).unwrap();
    let whole = files(folder.path());
    assert_eq!(whole.len(), 3 + 3 * 5);
    for (path, bytes) in &whole {
        let is_key = path.extension().is_some_and(|it| it == "key");
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0, is_key);
        fs::remove_file(path).unwrap();
        let again = description.init(folder.path());
        if *path == folder.path().join("service.key") {
            assert!(again.unwrap_err().to_string().contains("put it back"));
        } else {
            assert_eq!(again.unwrap(), layout);
            // A relay's own key may have moved to its machine, and its cell may be in use.
            let is_made_once =
                ["own.key", "new-cell", "layout.key"].iter().any(|it| path.ends_with(it));
            assert_eq!(path.exists(), !is_made_once);
        }
        if !path.exists() {
            fs::write(path, bytes).unwrap();
        }
        assert_eq!(files(folder.path()), whole);
    }
}

#[test]
fn a_bad_description_is_refused_before_anything_is_written() {
    for (settings, cause) in [
        ("lisen = 1", "lisen"),
        ("bucket = { folder = 'b', keep = 'until_held' }", "until_held"),
        ("listen = '0.0.0.0:443'", "strangers"),
        ("listen = '127.0.0.1:1'\ncells.listen = '0.0.0.0:1'", "`listen` needs another port"),
        ("cells.listen = '127.0.0.1:0'", "needs a port"),
        ("data = '.'", "outside `data`"),
        (&format!("operator = '{}'", "ab".repeat(32)), "the same `operator`"),
    ] {
        let (folder, mut description) = (tempfile::tempdir().unwrap(), description());
        description.relays[2].settings = settings.parse().unwrap();
        let error = description.init(folder.path()).unwrap_err().to_string();
        assert!(error.contains(cause) && error.contains("relay-2"), "{error}");
        assert!(files(folder.path()).is_empty());
    }
}

#[test]
fn a_change_that_could_lose_saves_is_refused_with_its_cause() {
    let (folder, description) = (tempfile::tempdir().unwrap(), description_of(2));
    let layout = description.init(folder.path()).unwrap();
    type Mistake = fn(&mut Description);
    let cases: [(Mistake, &str); 3] = [
        (|it| it.relays[..2].iter_mut().for_each(|it| it.name += "-new"), "add `--lost 0`"),
        (|it| it.relays.truncate(3), "cell 1 holds 512-1023, but has no relays"),
        (|it| (it.relays[0].cell, it.relays[3].cell) = (Some(1), Some(0)), "relay-0 cannot change"),
    ];
    for (mistake, cause) in cases {
        let mut changed = description.clone();
        mistake(&mut changed);
        let error = changed.init(folder.path()).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
        assert_eq!(description.init(folder.path()).unwrap(), layout);
    }
}

#[tokio::test]
async fn a_relay_starts_only_with_its_own_services_files() {
    let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [ours, theirs] = [&ours, &theirs].map(|folder| {
        description().init(folder.path()).unwrap();
        folder.path().join("relay-0")
    });
    let refusal = async || {
        let options = RelayOptions::load(&ours.join("relay.toml")).unwrap();
        Relay::start(options).await.err().unwrap().to_string()
    };
    for (name, cause) in [
        ("layout.toml", "is of the service"),
        ("service.key", "is of the service"),
        ("own.key", "layout 1 has no relay with the key"),
    ] {
        let (path, kept) = (ours.join(name), fs::read(ours.join(name)).unwrap());
        fs::copy(theirs.join(name), &path).unwrap();
        assert!(refusal().await.contains(cause), "{name}");
        fs::remove_file(&path).unwrap();
        assert!(refusal().await.contains(name) && !path.exists(), "{name}");
        fs::write(path, kept).unwrap();
    }
    let layout = fs::read_to_string(ours.join("layout.toml")).unwrap();
    fs::write(ours.join("layout.toml"), layout.replace("generation = 1", "generation = 2"))
        .unwrap();
    assert!(refusal().await.contains("changed after it was signed"));
    assert!(!ours.join("data").exists());
}

#[tokio::test]
async fn a_relay_opens_only_its_own_cells_data_folder() {
    let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    description_of(2).init(ours.path()).unwrap();
    description().init(theirs.path()).unwrap();
    let load = |folder: &Path, name: &str| {
        RelayOptions::load(&folder.join(name).join("relay.toml")).unwrap()
    };
    let lone = RelayOptions { listen: own_address(), ..RelayOptions::new(theirs.path()) };
    let [first, of_other_cell] = ["relay-0", "relay-3"].map(|name| load(ours.path(), name));
    let all = [first, of_other_cell, load(theirs.path(), "relay-0"), lone];
    for options in &all {
        Relay::start(options.clone()).await.unwrap().close().await.unwrap();
    }
    for (options, other) in all.iter().flat_map(|it| all.iter().map(move |other| (it, other))) {
        let before = files(&other.data);
        match Relay::start(RelayOptions { data: other.data.clone(), ..options.clone() }).await {
            Ok(relay) => {
                relay.close().await.unwrap();
                assert_eq!(options.data, other.data);
            }
            Err(error) => {
                assert!(error.to_string().contains("its own data folder"), "{error}");
                assert!(options.data != other.data && files(&other.data) == before);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_only_forwards_refuses_a_separate_relays_mailboxes() {
    let old = crate::cluster::Cluster::start(1).await;
    let _family = old.family().await;
    old.relays[0].close().await.unwrap();
    let (folder, mut description) = (tempfile::tempdir().unwrap(), description_of(2));
    description.relays.truncate(4);
    description.relays[3].cell = None;
    description.init(folder.path()).unwrap();
    let options = RelayOptions::load(&folder.path().join("relay-3/relay.toml")).unwrap();
    let data = old.relay_options(0).data;
    let files = || {
        let paths = std::fs::read_dir(data.join("mailboxes")).unwrap().map(|it| it.unwrap().path());
        let read = paths.map(|path| (std::fs::read(&path).ok(), path));
        std::collections::BTreeSet::from_iter(read)
    };
    let before = files();
    let started = Relay::start(RelayOptions { data: data.clone(), ..options }).await;
    assert!(started.err().unwrap().to_string().contains("a separate relay"));
    assert!(files() == before, "it has changed the folder");
}

#[tokio::test]
async fn a_relay_refuses_a_data_folder_that_had_another_signers_layouts() {
    let [former, anew] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let layout = description().init(former.path()).unwrap();
    fs::copy(former.path().join("service.key"), anew.path().join("service.key")).unwrap();
    description().init(anew.path()).unwrap();
    let [own, other] = [&former, &anew]
        .map(|it| RelayOptions::load(&it.path().join("relay-0/relay.toml")).unwrap());
    let run = async |options: &RelayOptions| {
        Relay::start(RelayOptions { data: own.data.clone(), ..options.clone() })
            .await?
            .close()
            .await
    };
    let assert_refused = async || {
        let (before, error) = (files(&own.data), run(&other).await.unwrap_err().to_string());
        assert!(error.contains("another `layout.key`") && files(&own.data) == before, "{error}");
    };
    run(&own).await.unwrap();
    assert_refused().await;

    // The first release with cells left only its kept layout.
    fs::remove_file(own.data.join(format!("of-signer-{:.16}", layout.signer()))).unwrap();
    let kept = toml::to_string(&Kept::new(layout)).unwrap();
    fs::write(own.data.join("kept-layout.toml"), kept).unwrap();
    assert_refused().await;
    run(&own).await.unwrap();
}

#[test]
fn a_first_init_heeds_which_cells_are_lost() {
    let (folder, description) = (tempfile::tempdir().unwrap(), description_of(2));
    let init = |cell| description.init_after_loss(folder.path(), [cell].into(), |_| {});
    assert!(init(7).unwrap_err().to_string().contains("no cell 7"));
    let layout = init(1).unwrap();
    assert_eq!([0, 255].map(|it| layout.generation_of(&[it; 32])), [1, layout.number()]);
    assert!(layout.number() > 1);
}

#[tokio::test]
async fn a_relay_that_other_machines_can_bring_phones_is_open_only_if_its_settings_say_so() {
    let (folder, mut description) = (tempfile::tempdir().unwrap(), description());
    description.relays[2].settings = "cells.listen = '0.0.0.0:1'".parse().unwrap();
    description.init(folder.path()).unwrap();
    let path = folder.path().join("relay-2/relay.toml");
    let options = kinfold::RelayOptions::load(&path).unwrap();
    assert_eq!(options.admission, Some(kinfold::Admission::Open));
    let unsaid = kinfold::RelayOptions { admission: None, ..options };
    let error = kinfold::Relay::start(unsaid).await.err().unwrap().to_string();
    assert!(error.contains("strangers"), "{error}");
}

#[test]
fn the_order_of_the_sites_does_not_count() {
    let (folder, mut description) = (tempfile::tempdir().unwrap(), description());
    let layout = description.init(folder.path()).unwrap();
    description.sites.reverse();
    assert_eq!(description.init(folder.path()).unwrap(), layout);
}
