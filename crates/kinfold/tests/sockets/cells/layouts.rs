//! Changing the layout of relays that run.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use kinfold::cells::Operator;
use kinfold::layout::{Goal, Layout, Partition, Staffing};
use kinfold::{Relay, RelayOptions};

use super::owners_in_two_cells;
use super::service::{Service, own_address};
use crate::cluster::{eventually, save, soon};

async fn mailboxes(service: &Service, expected: &[u64]) {
    for (index, count) in expected.iter().enumerate() {
        let has = async || (service.status(index).await.mailboxes == *count).then_some(());
        eventually(&format!("relay {index} to have {count} mailboxes"), has).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_has_missed_a_layout_gets_it_from_the_others_and_keeps_it() {
    let mut service = Service::start(1, 4).await;
    let (file, settings) = (service.folder().join("relay-3/layout.toml"), service.settings(3));
    let first = fs::read(&file).unwrap();
    service.relays[3].kill().await;
    // Nobody dials it at an address at which it listens any more, so it has to ask.
    service.description.relays[3].address = "127.0.0.1:1".into();
    assert_eq!(service.description.init(&service.folder()).unwrap().number(), 2);
    for number in [1, 2] {
        fs::write(&file, &first).unwrap();
        service.relays[3] = service.start_relay(3).await;
        let metrics = service.metrics(3);
        let has_it =
            async || crate::relays::get(metrics, "/metrics").await.contains("layout_number 2");
        eventually("the layout to arrive", async || has_it().await.then_some(())).await;
        assert_eq!(Operator::load(&settings).unwrap().unwrap().layout().number(), 3 - number);
        for relay in &service.relays {
            relay.kill().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_cell_gets_its_share_and_the_former_drops_it() {
    let mut service = Service::start(1, 3).await;
    let (owners, _guardians) = owners_in_two_cells(&mut service, 0).await;
    for owner in &owners {
        save(owner, "photo", &vec![7; 3 << 20]).await;
    }
    let count = service.status(0).await.mailboxes;
    for index in 3..6 {
        service.describe(index, &format!("new-{index}"), Some(1)).await;
    }
    service.description.init(&service.folder()).unwrap();
    for index in 3..6 {
        service.relays.push(service.start_relay(index).await);
    }
    let layout = service.operator().carry_out(Goal::Balance([].into()), |_| {}).await.unwrap();
    assert_eq!((layout.partitions_of(1).count(), layout.moving()), (512, None));
    // No phone has given it again.
    assert_eq!(service.relays[5].counters().await.unwrap().held_bytes >> 20, 3);
    for owner in &owners {
        save(owner, "note", b"after").await;
    }

    let all = Goal::Move(Partition::all().collect(), 1);
    service.operator().carry_out(all, |_| {}).await.unwrap();
    mailboxes(&service, &[0, 0, 0, count, count, count]).await;
    save(&owners[0], "last", b"in the other cell").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_relay_stops_and_never_starts_again() {
    let mut service = Service::start(1, 3).await;
    service.phones.contacts = vec![service.contact(&[0])];
    let (ann, _guardians, _) = service.phones.family().await;
    // The relay in the last site is dialled by both twins, and dials nobody.
    let settings = RelayOptions::load(&service.settings(2)).unwrap();
    service.relays[2].kill().await;
    service.describe(2, "new", Some(0)).await;
    service.description.init(&service.folder()).unwrap();
    save(&ann, "note", b"on two").await;

    let old = Relay::start(settings.clone()).await.unwrap();
    let refusal = "relay relay-2 has been replaced or removed, as layout 2 says";
    assert!(old.stopped().await.unwrap_err().to_string().contains(refusal));
    assert!(Relay::start(settings).await.err().unwrap().to_string().contains(refusal));

    service.relays[2] = service.start_relay(2).await;
    service.whole().await;
    mailboxes(&service, &[1, 1, 1]).await;
    service.relays[1].kill().await;
    save(&ann, "other", b"through the new relay").await;

    service.describe(2, "relay-2", Some(0)).await;
    let error = service.description.init(&service.folder()).unwrap_err().to_string();
    assert!(error.contains("relay-2 has left the service"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_lost_sites_are_replaced_under_a_new_generation() {
    let mut service = Service::start(1, 3).await;
    service.phones.contacts = vec![service.contact(&[0])];
    let (ann, _guardians, journal) = service.phones.family().await;
    for index in [1, 2] {
        service.relays[index].kill().await;
        service.describe(index, &format!("new-{index}"), Some(0)).await;
    }
    let lost = BTreeSet::from([0]);
    let layout = service.description.init_after_loss(&service.folder(), lost, |_| {}).unwrap();
    assert!(layout.generation_of(&journal.0) > 1);
    for index in [1, 2] {
        service.relays[index] = service.start_relay(index).await;
    }
    save(&ann, "note", b"after").await;
    service.whole().await;
}

/// Keeps a relay from saving any layout. Removing the folder that it returns ends that.
fn block_layouts(service: &Service, index: usize) -> PathBuf {
    let kept = service.settings(index).with_file_name("data/kept-layout.toml");
    fs::remove_file(&kept).ok();
    fs::create_dir(&kept).unwrap();
    kept
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_relays_stop_though_they_cannot_save_the_layout() {
    let mut service = Service::start(1, 3).await;
    let old = [0, 1].map(|index| (block_layouts(&service, index), service.relays[index].clone()));
    for index in [0, 1] {
        service.describe(index, &format!("new-{index}"), Some(0)).await;
    }
    service.description.init_after_loss(&service.folder(), [0].into(), |_| {}).unwrap();
    for (_, relay) in old {
        let why = soon(relay.stopped()).await.unwrap_err().to_string();
        assert!(why.contains("has been replaced or removed"), "{why}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_says_why_a_relay_cannot_take_its_lock() {
    let service = Service::start(1, 3).await;
    block_layouts(&service, 2);
    let (operator, (tell, mut told)) = (service.operator(), tokio::sync::watch::channel(false));
    let progress = |what: &str| {
        let has_cause = what.contains("relay-2 has failed") && what.contains("kept-layout.toml");
        has_cause.then(|| tell.send(true));
    };
    tokio::select! {
        biased;
        _ = told.changed() => {}
        ended = operator.carry_out(Goal::Renew(1), progress) => panic!("{:?}", ended.err()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_that_cannot_save_a_later_layout_end_no_round_until_they_can() {
    let service = Service::start(1, 3).await;
    let blocked = [0, 1].map(|index| block_layouts(&service, index));
    // The third relay starts under a layout that follows a loss.
    service.relays[2].kill().await;
    let first = service.operator().layout().clone();
    let (sites, relays) = (first.plan().sites.clone(), first.plan().relays.clone());
    let plan = Staffing { sites, relays, lost: [0].into() }.plan_after(&first).unwrap();
    let signer = kinfold::open_key_file(&service.folder().join("layout.key")).unwrap();
    let later = Layout::sign(1001, plan, first.service(), &signer).unwrap();
    let file = service.settings(2).with_file_name("layout.toml");
    fs::write(file, toml::to_string(&later).unwrap()).unwrap();
    let third = service.start_relay(2).await;
    service.fault(0, "relay-1", "has yet to save layout 1001").await;

    // Nobody shows them that layout again.
    third.kill().await;
    blocked.iter().for_each(|it| fs::remove_dir(it).unwrap());
    let is_linked = async || {
        let status = service.status(0).await;
        (status.layout_number == 1001 && status.twins[0].fault.is_none()).then_some(())
    };
    eventually("both to take the layout", is_linked).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn twins_keep_to_one_of_two_machines_with_the_same_key() {
    let service = Service::start(1, 3).await;
    let ended = async || Vec::from_iter(service.twins(0).await.iter().map(|it| it.links_ended));
    let (before, mut options) = (ended().await, RelayOptions::load(&service.settings(0)).unwrap());
    (options.data, options.listen) = (service.folder().join("double"), own_address());
    options.metrics = Some(own_address());
    options.cells.as_mut().unwrap().listen = Some(own_address());
    let double = Relay::start(options).await.unwrap();
    let is_turned_away = async || {
        let health = crate::relays::get(double.metrics_address().unwrap(), "/health").await;
        (health.matches("another machine runs with").count() == 2).then_some(())
    };
    eventually("both twins to turn it away", is_turned_away).await;
    service.whole().await;
    assert_eq!(ended().await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn init_makes_no_key_for_a_relay_that_only_its_own_layout_lacks() {
    let (mut service, other) = (Service::start(1, 3).await, tempfile::tempdir().unwrap());
    for name in ["service.key", "layout.key", "layout.toml"] {
        fs::copy(service.folder().join(name), other.path().join(name)).unwrap();
    }
    service.describe(3, "front", None).await;
    let layout = service.description.init(&service.folder()).unwrap();
    assert_eq!(service.description.init(other.path()).unwrap(), layout);
    assert!(!other.path().join("front/own.key").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_gets_the_layout_though_all_that_it_knows_have_gone() {
    let mut service = Service::start(1, 4).await;
    let file = service.folder().join("relay-3/layout.toml");
    let first = fs::read(&file).unwrap();
    for relay in &service.relays {
        relay.kill().await;
    }
    for index in 0..3 {
        service.describe(index, &format!("new-{index}"), Some(0)).await;
    }
    let layout = service.description.init_after_loss(&service.folder(), [0].into(), |_| {});
    fs::write(&file, first).unwrap();
    for index in 0..4 {
        service.relays[index] = service.start_relay(index).await;
    }
    let number = layout.unwrap().number();
    let has_it = async || (service.status(3).await.layout_number == number).then_some(());
    eventually("the layout to arrive", has_it).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn init_from_an_old_folder_removes_no_relay_that_it_has_never_heard_of() {
    let (mut service, other) = (Service::start(1, 3).await, tempfile::tempdir().unwrap());
    for name in ["service.key", "layout.key", "layout.toml"] {
        fs::copy(service.folder().join(name), other.path().join(name)).unwrap();
    }
    service.describe(3, "front", None).await;
    let layout = service.description.init(&service.folder()).unwrap();
    service.describe(3, "other", None).await;
    let error = service.description.init(other.path()).unwrap_err().to_string();
    assert!(error.contains("relay front"), "{error}");
    assert_eq!(service.status(0).await.layout, layout.digest());
}
