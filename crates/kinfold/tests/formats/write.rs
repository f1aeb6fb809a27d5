//! Writing this release's fixture.

use std::fs;

use kinfold_core::{Holders, Key, Node, Operation, Role};
use serde_json::{Map, Value, json};

use crate::nodes::{NOW, Opening, exchange, open, open_relay};
use crate::{copy_folder, fixtures, shown};

/// The phones of a fixture: the owner's two devices, five guardians, a friend, a device and a
/// guardian that have left, a phone that waits for a seat, one that asks to recover, and a draft.
pub const PHONES: [&str; 13] = [
    "owner",
    "tablet",
    "guardian",
    "b",
    "c",
    "d",
    "newcomer",
    "friend",
    "removed",
    "leaver",
    "invited",
    "requester",
    "draft",
];

/// How long the guardians hold back a yes to a recovery.
pub const WAIT_S: u64 = 3600;

#[test]
#[ignore = "adds a fixture to the source tree"]
fn write_the_fixture_of_this_release() {
    let target = fixtures().join(env!("CARGO_PKG_VERSION"));
    assert!(!target.exists(), "this release has its fixture");
    let folder = tempfile::tempdir().unwrap();
    let mut relay = open_relay(&folder.path().join("relay"));
    let mut phones = PHONES.map(|name| open(&folder.path().join(name), Opening::AsItIs));
    let mut now = NOW;
    let mut rounds = |phones: &mut [Node], count| {
        for _ in 0..count {
            phones.iter_mut().for_each(|phone| drop(exchange(phone, &mut relay, &mut now)));
        }
    };
    let enlist = |phones: &mut [Node], index: usize, role| {
        let invitation = phones[0].invite(role).unwrap();
        let acceptance = phones[index].accept(&invitation).unwrap();
        phones[0].admit(&acceptance).unwrap();
        acceptance.phone()
    };

    let journal = phones[0].create_identity().unwrap();
    phones[0].put(&"from the draft".into(), b"early").unwrap();
    let devices = [1, 8].map(|index| enlist(&mut phones, index, Role::Device));
    let guardians = [2, 3, 4, 5, 9].map(|index| enlist(&mut phones, index, Role::Guardian)).into();
    let friends = vec![enlist(&mut phones, 7, Role::Friend)];
    let mut holders = Holders { guardians, friends, threshold: 3, wait_s: WAIT_S };
    phones[0].found(&devices, &holders).unwrap();
    rounds(&mut phones, 2);

    phones[0].put(&"chunked".into(), &[1; 70_000]).unwrap();
    phones[0].put(&"concurrent".into(), b"one").unwrap();
    phones[1].put(&"concurrent".into(), b"two").unwrap();
    phones[8].put(&"from the removed device".into(), b"kept").unwrap();
    phones[0].put(&"deleted".into(), b"soon").unwrap();
    phones[0].delete(&"deleted".into()).unwrap();
    holders.guardians[4] = enlist(&mut phones, 6, Role::Guardian);
    for operation in [
        Operation::Rotate,
        Operation::SetHolders(holders),
        Operation::RemoveDevice(devices[1]),
        Operation::ReplaceKey,
        Operation::Compact,
    ] {
        phones[0]
            .put(&Key::new("work", "overwritten"), format!("{operation:.8?}").as_bytes())
            .unwrap();
        phones[0].propose(operation).unwrap();
        rounds(&mut phones, 1);
        for guardian in &mut phones[2..5] {
            for question in guardian.questions().unwrap() {
                guardian.answer(journal, question.id, true).unwrap();
            }
        }
        rounds(&mut phones, 6);
    }

    // Work that is still open: a draft, an acceptance, a request with one yes that is held back,
    // a challenge, a rotation with two votes, and saves that have reached two guardians or nobody.
    phones[12].create_identity().unwrap();
    phones[12].put(&"drafted".into(), b"alone").unwrap();
    enlist(&mut phones, 10, Role::Device);
    let link = phones[2].recovery_link(journal).unwrap();
    let (_, request) = phones[11].recover(&link).unwrap();
    let question = phones[2].hand_request(&request).unwrap();
    phones[2].answer(journal, question, true).unwrap();
    phones[0].check_health().unwrap();
    phones[0].propose(Operation::Rotate).unwrap();
    phones[1].put(&"on its way".into(), b"two receipts").unwrap();
    rounds(&mut phones[..4], 2);
    phones[0].put(&"pending".into(), b"late").unwrap();
    phones[0].put(&"pending in chunks".into(), &[2; 70_000]).unwrap();

    let members = PHONES.iter().zip(&mut phones).take(8);
    let expected: Map<_, _> = members.map(|(name, one)| (name.to_string(), shown(one))).collect();
    let expected = Value::from(expected);
    assert_eq!(expected["owner"]["epoch"], json!([5, 5]));
    phones.into_iter().for_each(|node| node.close().unwrap());
    relay.close().unwrap();
    // It is a megabyte of zeros, which each start makes again.
    fs::remove_file(folder.path().join("relay/data/mailboxes/reserve")).unwrap();
    copy_folder(folder.path(), &target);
    fs::write(target.join("shown.json"), format!("{expected:#}\n")).unwrap();
}
