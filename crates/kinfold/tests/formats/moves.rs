//! What earlier releases left half done.

use kinfold::store::FileStore;
use kinfold_core::{Answer, Error, Phase, Role, Scope, Situation, Store, Taken, Time};

use crate::nodes::{NOW, Opening, exchange, open, open_at, open_relay};
use crate::write::WAIT_S;
use crate::{copy_of, fixtures};

/// Each has a draft that has moved out, and the phone that asked for it. That of 0.7.0 has taken
/// the first page.
#[test]
fn a_move_that_began_before_the_update_is_finished() {
    for (name, first) in [("moving-0.6.0", Taken::Again), ("moving-0.7.0", Taken::More)] {
        let folder = copy_of(&fixtures().with_file_name(name));
        let open = |name| open(&folder.path().join(name), Opening::InPlace);
        let mut left = open("left");
        assert!(matches!(left.move_cancel(), Err(Error::Refused(_))));
        let pages = Vec::from_iter((0..).map_while(|index| left.parcel_page(index).unwrap()));
        assert_eq!(open("asking").move_in(&pages[0]), Ok(first));
        let mut asking = open("asking");
        let taken = pages.iter().map(|page| asking.move_in(page).unwrap());
        assert_eq!(taken.last(), Some(Taken::Done));
        drop(asking);
        let mut arrived = open("asking");
        let versions = arrived.get(&"note".into(), Scope::Latest).unwrap();
        assert_eq!(arrived.read(&versions[0]).unwrap(), b"precious");
    }
}

#[test]
fn a_data_folder_with_only_the_first_pages_of_a_parcel_is_made_again() {
    // Its runs, keys or index are the first to be missing. Without table 26 it would not load.
    for (name, table) in [("guardian", 12), ("owner", 13), ("owner", 15)] {
        let home = copy_of(&fixtures().join("0.6.0").join(name));
        let mut store = FileStore::open(&home.path().join("data"), 1 << 20).unwrap();
        store
            .delete(&[0, 0, 0, 0, 1, table], &[0, 0, 0, 0, 1, 26])
            .and_then(|()| store.commit())
            .unwrap();
        drop(store);
        let mut phone = open(home.path(), Opening::InPlace);
        if name == "guardian" {
            assert_eq!(phone.status(phone.journals()[0]).unwrap().phase, Phase::CatchingUp);
        } else {
            assert_ne!(phone.get(&"chunked".into(), Scope::Latest), Ok(Vec::new()));
        }
    }
}

#[test]
fn a_restored_home_of_0_5_0_can_ask_to_recover_at_once() {
    let folder = copy_of(&fixtures().join("0.5.0"));
    std::fs::remove_dir_all(folder.path().join("owner/vault")).unwrap();
    let mut guardian = open(&folder.path().join("guardian"), Opening::InPlace);
    let link = guardian.recovery_link(guardian.journals()[0]).unwrap();
    let mut restored = open(&folder.path().join("owner"), Opening::AsItIs);
    assert!(matches!(restored.situation(), Ok(Situation::Restored { identity: Some(_) })));
    restored.recover(&link).unwrap();
    restored.flush().unwrap();
}

#[test]
fn a_device_admits_an_acceptance_before_its_first_wake() {
    let folder = copy_of(&fixtures().join("0.5.0"));
    let open = |name| open(&folder.path().join(name), Opening::InPlace);
    let acceptance = open("fresh").accept(&open("owner").invite(Role::Guardian).unwrap()).unwrap();
    assert_eq!(open("tablet").admit(&acceptance), Ok(()));
}

#[test]
fn a_wrong_clock_at_the_update_ends_no_wait() {
    let folder = copy_of(&fixtures().join("0.5.0"));
    let home = folder.path().join("guardian");
    let ahead = Time { wall_s: NOW.wall_s + 10 * WAIT_S, ..NOW };
    open_at(&home, Opening::InPlace, ahead).close().unwrap();
    let mut guardian = open(&home, Opening::InPlace);
    exchange(&mut guardian, &mut open_relay(&folder.path().join("relay")), &mut { NOW });
    let answers = Vec::from_iter(guardian.questions().unwrap().into_iter().map(|it| it.answer));
    assert!(matches!(answers[..], [Answer::Waiting(_)]), "{answers:?}");
}

/// In `second-genesis-0.6.0`, ann's folder has another genesis than her vault and her guardians.
#[test]
fn saves_under_a_second_genesis_are_made_again_under_the_right_key() {
    let folder = copy_of(&fixtures().with_file_name("second-genesis-0.6.0"));
    let open = |name| open(&folder.path().join(name), Opening::InPlace);
    let (mut relay, mut now) = (open_relay(&folder.path().join("relay")), NOW);
    let mut rounds = |phones: &mut [kinfold_core::Node]| {
        for index in (0..phones.len()).cycle().take(4 * phones.len()) {
            exchange(&mut phones[index], &mut relay, &mut now);
        }
    };
    rounds(&mut ["g1", "g2", "g3", "ann"].map(open));
    // With its vault alone, it has only the keys that the guardians give.
    std::fs::remove_dir_all(folder.path().join("ann/data")).unwrap();
    let mut alone = [open("ann")];
    rounds(&mut alone);
    for (key, value) in [("old", &b"draft"[..]), ("note", b"precious"), ("large", &[b'x'; 70_000])]
    {
        let versions = alone[0].get(&key.into(), Scope::Settled).unwrap();
        assert!(versions.len() == 1 && alone[0].read(&versions[0]).unwrap() == value, "{key}");
    }
}

#[test]
fn saves_under_a_second_genesis_are_shown_before_they_are_made_again() {
    let folder = copy_of(&fixtures().with_file_name("second-genesis-0.6.0"));
    let open = |name| open(&folder.path().join(name), Opening::InPlace);
    let (mut relay, mut now) = (open_relay(&folder.path().join("relay")), NOW);
    let mut phones = ["g1", "g2", "g3"].map(open);
    phones.iter_mut().for_each(|phone| drop(exchange(phone, &mut relay, &mut now)));
    let mut ann = open("ann");
    for _ in 0..3 {
        exchange(&mut ann, &mut relay, &mut now);
    }
    let versions = ann.get(&"large".into(), Scope::Settled).unwrap();
    assert!(versions.len() == 1 && ann.read(&versions[0]).unwrap() == [b'x'; 70_000]);
}

#[test]
fn a_first_status_after_the_update_says_of_no_key_that_it_waits() {
    for (folder, _) in crate::releases() {
        let mut owner = open(&folder.path().join("owner"), Opening::InPlace);
        assert!(!owner.status(owner.journals()[0]).unwrap().keys_wait);
    }
}
