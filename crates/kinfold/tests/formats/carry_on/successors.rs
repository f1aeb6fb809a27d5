//! A successor that 0.8.0 has left unfinished carries on in place (R20).
//!
//! The phone and the tablet hold a film and a list with two values, and only the tablet a note. The
//! phone has run `succeed` twice and founded. Its second mark has reached the tablet and is
//! acknowledged, but the film and the first mark have not left it.

use std::path::Path;

use kinfold_core::{Node, Scope};

use crate::copy_of;
use crate::nodes::{NOW, Opening, exchange, open, open_relay};

/// Lets the guardians and the `devices` meet. The first of those does `work` beforehand.
fn carry_on(devices: &[&str], work: impl FnOnce(&mut Node)) {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/successor-0.8.0");
    let folder = copy_of(&fixture);
    let names = devices.iter().chain(&["n1", "n2", "n3"]);
    let mut phones =
        Vec::from_iter(names.map(|name| open(&folder.path().join(name), Opening::InPlace)));
    let (mut relay, mut now) = (open_relay(&folder.path().join("relay")), NOW);
    work(&mut phones[0]);
    for _ in 0..4 {
        phones.iter_mut().for_each(|phone| _ = exchange(phone, &mut relay, &mut now));
    }
    for device in &mut phones[..devices.len()] {
        let sizes = ["film", "list", "note"].map(|key| {
            let versions = device.get(&key.into(), Scope::Settled).unwrap();
            Vec::from_iter(versions.iter().map(|it| device.read(it).unwrap().len()))
        });
        assert_eq!(sizes, [vec![140_000], vec![3, 3], vec![4]]);
        assert_eq!(device.status(device.own_journal().unwrap()).unwrap().pending_facts, 0);
        device.abandon_former(false).unwrap();
    }
}

#[test]
fn both_devices_finish_an_old_successor_unasked() {
    carry_on(&["phone", "tablet"], |phone| assert!(phone.abandon_former(false).is_err()));
}

#[test]
fn an_old_mark_that_has_overtaken_its_copies_does_not_count() {
    carry_on(&["tablet"], |tablet| {
        assert!(tablet.abandon_former(false).is_err());
        tablet.succeed(true).unwrap();
    });
}
