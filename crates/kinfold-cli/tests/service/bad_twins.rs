//! A twin gives goods that the others cannot take, under load. `Drill` says what is checked besides.

use kinfold::store::FileDepot;
use kinfold::{Bin, Depot, JournalId};
use kinfold_cli::cluster::OWNER;
use kinfold_fleet::sites::{Server, State};

use crate::drill::Drill;
use crate::later_release::{Novelty, Upgrade};
use crate::support::{Rig, until};
use crate::twins::{await_sure, bring_back, cell};
use crate::witness::{READER, Witness};

/// More than any other row of a new mailbox has.
const VALUE_BYTES: u64 = 8_000;
const SPOILT: &[u8] = b"nobody has signed this";

/// Stops a relay, and opens its disk.
fn open_disk(rig: &Rig, relay: usize) -> FileDepot {
    rig.stop_relay(relay).unwrap();
    FileDepot::open(&rig.folder(Server::Relay(relay)).join("data/mailboxes")).unwrap()
}

fn rows(depot: &FileDepot, id: JournalId) -> Vec<(Vec<u8>, Vec<u8>)> {
    depot
        .open(Bin::Mailbox(id))
        .and_then(|mut it| it.scan(&[], &[u8::MAX; 64], usize::MAX))
        .unwrap()
}

/// Changes some bytes amid a mailbox's largest row, under sound checksums, as bad memory would.
fn spoil(depot: FileDepot, id: JournalId) {
    let (key, mut row) = rows(&depot, id).into_iter().max_by_key(|(_, row)| row.len()).unwrap();
    assert!(row.len() > VALUE_BYTES as usize);
    row[VALUE_BYTES as usize / 2..][..SPOILT.len()].copy_from_slice(SPOILT);
    let mut bin = depot.open(Bin::Mailbox(id)).unwrap();
    bin.put(&key, &row).and_then(|()| bin.commit()).and_then(|()| depot.sync()).unwrap();
}

fn sample(rig: &Rig, relay: usize, name: &str) -> u64 {
    let metrics = rig.ask_relay(relay, "metrics").unwrap();
    let values = metrics.lines().filter(|line| line.starts_with(&format!("kinfold_{name}")));
    values.map(|it| it.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).max().unwrap()
}

#[test]
fn bad_goods_in_one_relay_reach_no_twin() {
    let rig = cell();
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    let part = |is_parted| rig.set_parted(Server::Relay(1), Server::Relay(2), is_parted).unwrap();
    drill.survive("one of the two relays that have a save spoils it", |_| {
        rig.set_site(2, State::Down).unwrap();
        witness.upload("note", VALUE_BYTES);
        spoil(open_disk(&rig, 0), witness.journal());
        // The third can catch up only with that one.
        part(true);
        bring_back(&rig);
        let has_caught_up = || {
            let status = crate::layouts::status(&rig);
            let twins = status["relays"][2]["status"]["cell"]["twins"].as_array()?.clone();
            twins.iter().any(|it| it["caught_up_ms_ago"].is_u64()).then_some(())
        };
        until("the third to take all of the spoilt relay", has_caught_up);
        part(false);
        await_sure(&rig);
    });
    drill.survive("the spoilt relay dies", |_| {
        rig.set_site(0, State::Down).unwrap();
        witness.dial_only(&rig, 2);
        witness.find_uploads();
    });
    drill.finish();
    let is_spoilt = |relay| {
        let rows = rows(&open_disk(&rig, relay), witness.journal());
        rows.iter().any(|(_, row)| memchr::memmem::find(row, SPOILT).is_some())
    };
    assert_eq!([0, 1, 2].map(is_spoilt), [true, false, false]);
}

#[test]
fn in_a_rolling_upgrade_new_goods_hear_busy_until_two_twins_know_them() {
    let rig = cell();
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[2]));
    let upgrade = Upgrade::new(&rig);
    let upgrade_next = || {
        upgrade.next();
        bring_back(&rig);
        await_sure(&rig);
    };
    drill.survive("one twin sends a message that no other knows", |_| {
        upgrade_next();
        let before = sample(&rig, 0, "twin_links_ended");
        upgrade.set_novelty(Some(Novelty::Message));
        until("its links to end", || (sample(&rig, 0, "twin_links_ended") > before).then_some(()));
    });
    drill.survive("one twin has goods that no other knows", |_| {
        upgrade.set_novelty(Some(Novelty::Goods(witness.journal())));
        crate::layouts::await_whole(&rig);
        witness.phones.run(OWNER, &["put", "new", "value"]).unwrap();
        assert_eq!(witness.wake(OWNER)["caught_up"], false);
    });
    drill.survive("two know them", |_| {
        upgrade_next();
        witness.upload("note", 100);
        witness.dial_only(&rig, 0);
        assert_eq!(witness.wake(READER)["caught_up"], false);
    });
    drill.survive("all three do", |_| upgrade_next());
    witness.find_uploads();
    drill.finish();
}
