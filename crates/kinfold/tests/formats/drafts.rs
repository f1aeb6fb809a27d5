//! A draft of 0.5.0 has a first key that only its data folder holds.

use std::fs;

use kinfold_core::{Holders, Node, OperationState, Role, Scope};

use crate::nodes::{NOW, Opening, exchange, open, open_relay};
use crate::{copy_folder, fixtures};

fn settled(phone: &mut Node, key: &str) -> Vec<Vec<u8>> {
    let versions = phone.get(&key.into(), Scope::Settled).unwrap();
    versions.iter().map(|version| phone.read(version).unwrap()).collect()
}

#[test]
fn a_backup_from_before_the_draft_lost_its_folder_is_saved_again_under_a_key_that_guardians_have() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    copy_folder(&fixtures().join("0.5.0/draft"), &at("draft"));
    let mut draft = open(&at("draft"), Opening::InPlace);
    draft.put(&"photo".into(), b"replaced").unwrap();
    draft.put(&"photo".into(), &[7; 100_000]).unwrap();
    draft.put(&"later".into(), b"replaced").unwrap();
    draft.close().unwrap();
    fs::rename(at("draft/data"), at("backup")).unwrap();

    let names = ["draft", "a", "b", "c", "d", "e", "new"];
    let mut phones = Vec::from(names.map(|name| open(&at(name), Opening::InPlace)));
    let (mut relay, mut now) = (open_relay(&at("relay")), NOW);
    let mut rounds = |phones: &mut [Node], count: usize| {
        for index in (0..phones.len()).cycle().take(count * phones.len()) {
            exchange(&mut phones[index], &mut relay, &mut now);
        }
    };
    phones[0].put(&"later".into(), b"kept").unwrap();
    let invitation = phones[0].invite(Role::Guardian).unwrap();
    let guardians = Vec::from_iter((1..6).map(|index| {
        let acceptance = phones[index].accept(&invitation).unwrap();
        phones[0].admit(&acceptance).unwrap();
        acceptance.phone()
    }));
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    phones[0].found(&[], &holders).unwrap();
    rounds(&mut phones[..6], 2);
    phones.remove(0).close().unwrap();
    fs::remove_dir_all(at("draft/data")).unwrap();
    fs::rename(at("backup"), at("draft/data")).unwrap();
    phones.insert(0, open(&at("draft"), Opening::InPlace));
    rounds(&mut phones[..6], 3);
    assert_eq!(settled(&mut phones[0], "later"), [b"kept"]);

    let journal = phones[0].own_journal().unwrap();
    let link = phones[1].recovery_link(journal).unwrap();
    let (_, request) = phones[6].recover(&link).unwrap();
    for guardian in &mut phones[1..4] {
        let question = guardian.hand_request(&request).unwrap();
        guardian.answer(journal, question, true).unwrap();
    }
    rounds(&mut phones[1..], 6);
    let new = &mut phones[6];
    assert!(matches!(new.operations()[..], [(_, OperationState::Done(_))]));
    assert_eq!(settled(new, "drafted"), [b"alone"]);
    assert_eq!(settled(new, "later"), [b"kept"]);
    assert!(settled(new, "photo") == [[7; 100_000]]);
    assert_eq!(new.status(journal).unwrap().unreadable_facts, 4, "the first copies are reported");
}
