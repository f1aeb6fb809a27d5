//! Writing this release's fixture.

use std::fs;

use kinfold_core::{Holders, Key, Node, Operation, Role};
use serde_json::json;

use crate::nodes::{Opening, exchange, open};
use crate::{copy_folder, fixtures, shown};

#[test]
#[ignore = "adds a fixture to the source tree"]
fn write_the_fixture_of_this_release() {
    let target = fixtures().join(env!("CARGO_PKG_VERSION"));
    assert!(!target.exists(), "this release has its fixture");
    let folder = tempfile::tempdir().unwrap();
    let mut relay = open(&folder.path().join("relay"), Opening::Relay);
    let names = ["owner", "second", "guardian", "b", "c", "d", "e", "newcomer", "requester"];
    let mut phones = names.map(|name| open(&folder.path().join(name), Opening::AsItIs));
    let mut rounds = |phones: &mut [Node], count| {
        for _ in 0..count {
            phones.iter_mut().for_each(|phone| drop(exchange(phone, &mut relay)));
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
    let second = enlist(&mut phones, 1, Role::Device);
    let guardians = (2..7).map(|index| enlist(&mut phones, index, Role::Guardian)).collect();
    let mut holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    phones[0].found(&[second], &holders).unwrap();
    rounds(&mut phones, 2);

    phones[0].put(&"chunked".into(), &[1; 70_000]).unwrap();
    phones[0].put(&"concurrent".into(), b"one").unwrap();
    phones[1].put(&"concurrent".into(), b"two").unwrap();
    phones[0].put(&"deleted".into(), b"soon").unwrap();
    phones[0].delete(&"deleted".into()).unwrap();
    holders.guardians[4] = enlist(&mut phones, 7, Role::Guardian);
    for operation in [
        Operation::Rotate,
        Operation::SetHolders(holders),
        Operation::RemoveDevice(second),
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
        rounds(&mut phones, 5);
    }

    // Work that is still open: a request with one yes, a challenge, a vote and a pending save.
    let link = phones[2].recovery_link(journal).unwrap();
    let (_, request) = phones[8].recover(&link).unwrap();
    let question = phones[2].hand_request(&request).unwrap();
    phones[2].answer(journal, question, true).unwrap();
    phones[0].check_health().unwrap();
    phones[0].propose(Operation::Rotate).unwrap();
    rounds(&mut phones[..3], 2);
    phones[0].put(&"pending".into(), b"late").unwrap();

    let expected = json!({ "owner": shown(&mut phones[0]), "guardian": shown(&mut phones[2]) });
    assert_eq!(expected["owner"]["epoch"], json!([4, 4]));
    phones.into_iter().chain([relay]).for_each(|node| node.close().unwrap());
    for name in ["owner", "guardian", "relay"] {
        copy_folder(&folder.path().join(name), &target.join(name));
    }
    fs::write(target.join("shown.json"), format!("{expected:#}\n")).unwrap();
}
