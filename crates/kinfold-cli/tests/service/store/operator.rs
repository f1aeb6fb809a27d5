//! Moving partitions, and backups.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use kinfold::service::{Followed, List, Postgres};
use kinfold::{Cells, JournalId, PeerKey};
use serde_json::Value;

use super::{Mailbox, connect, journal, start_cells};
use crate::support::{PROGRAM, Rig, until};

#[test]
#[ignore = "needs ./test-service"]
fn partitions_move_under_writes_and_a_killed_move_resumes() {
    let rig = start_cells(1);
    let unaware = connect(&rig, 0);
    rig.add_cells(1).unwrap();
    assert!(refusal(&rig, &["balance"]).contains("kinfold service init"));
    rig.operate(&["init"]).unwrap();
    assert!(refusal(&rig, &["balance"]).contains("no connection from 1 of the relays"));
    assert!(refusal(&rig, &["move", "1024", "--to", "cell1"]).contains("0 to 1023"));
    assert!(refusal(&rig, &["move", "1", "--to", "x';"]).contains("no cell named x';"));
    drop(unaware);

    let (stores, phone) = ([0, 1].map(|relay| connect(&rig, relay)), PeerKey([1; 32]));
    let [mut before, mut late] = [(); 2].map(|()| Mailbox::open(&stores[0], journal(9)).unwrap());
    before.opened.draft.seat(phone, true).unwrap();
    before.fill(1);
    stores[0].set_listed(List::Banned, &[journal(9)], true).unwrap();
    rig.operate(&["move", "9", "--to", "cell1"]).unwrap();
    assert!(!late.swap().unwrap() && !late.put(b"row", b"").unwrap(), "the old cell refuses it");
    let mut after = Mailbox::open(&stores[1], journal(9)).unwrap();
    assert_eq!((after.opened.cell, after.opened.version), (1, before.opened.version));
    assert_eq!(after.all().unwrap().len(), 8);
    assert_eq!(stores[1].seats(phone, journal(0), 9).unwrap(), [(journal(9), 1)]);
    assert_eq!(stores[1].follow(List::Banned, &mut Followed::default()).unwrap(), [journal(9)]);

    a_move_waits_for_a_commit_that_has_begun(&rig, &stores[0]);

    let confirmed = thread::scope(|scope| {
        let mover = std::sync::Arc::new(scope.spawn(|| move_to_and_fro(&rig)));
        let writers = [0, 1].map(|writer| {
            let (store, mover) = (&stores[usize::from(writer)], mover.clone());
            scope.spawn(move || write_until(store, writer, || mover.is_finished()))
        });
        writers.map(|writer| writer.join().unwrap()).concat()
    });
    rig.operate(&["balance"]).unwrap();
    for id in (0..4).map(journal) {
        let rows = Mailbox::open(&stores[0], id).unwrap().all().unwrap();
        let mut keys = confirmed.iter().filter(|(of, _)| *of == id).peekable();
        assert!(keys.peek().is_some() && keys.all(|(_, key)| rows.contains_key(key)));
    }
    let status = status(&rig);
    for cell in 0..2 {
        let found = &status["cells"][cell];
        assert_eq!(found["partitions"].as_array().unwrap().len(), 512);
        let sums = rig
            .sql(cell, "select count(*), coalesce(sum(held_bytes), 0) from kinfold.heads")
            .unwrap();
        assert_eq!(sums, format!("{}|{}", found["mailboxes"], found["held_bytes"]));
    }
}

/// The commit has found the partition open, and is then held up for a second.
fn a_move_waits_for_a_commit_that_has_begun(rig: &Rig, store: &Postgres) {
    let mut mailbox = Mailbox::open(store, journal(10)).unwrap();
    assert!(mailbox.put(b"early", b"").unwrap());
    rig.delay_swaps(0, 1);
    let has_won = thread::scope(|scope| {
        scope.spawn(|| rig.operate(&["move", "10", "--to", "cell1"]).unwrap());
        mailbox.put(b"late", b"") == Ok(true)
    });
    rig.sql(0, "drop function slow cascade").unwrap();
    let rows = until("the mailbox", || Mailbox::open(store, journal(10)).ok()).all().unwrap();
    assert!(rows.len() > usize::from(has_won));
}

/// Kills each move a little later than the last, once it is under way.
fn move_to_and_fro(rig: &Rig) {
    for turn in 0..40 {
        let mut command = Command::new(PROGRAM);
        command.args(["service", "move", "0-3", "--to", &format!("cell{}", turn % 2), "--config"]);
        command.arg(rig.relay_settings(0).unwrap()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.next().is_none_or(|line| line.starts_with("Partition ")));
        thread::sleep(Duration::from_millis(3 * turn));
        child.kill().unwrap();
        child.wait().unwrap();
    }
}

/// Returns the rows whose swaps have won.
fn write_until(
    store: &Postgres,
    writer: u8,
    is_over: impl Fn() -> bool,
) -> Vec<(JournalId, Vec<u8>)> {
    let rows = (0u16..)
        .take_while(|_| !is_over())
        .map(|row| (journal(row % 4), [&[writer; 6][..], &row.to_be_bytes()].concat()));
    let write = |id, key: &[u8]| Mailbox::open(store, id)?.put(key, &[writer; 3_000]);
    rows.filter(|(id, key)| write(*id, key) == Ok(true)).collect()
}

#[test]
#[ignore = "needs ./test-service"]
fn a_backup_comes_back_whole_under_a_new_generation() {
    let rig = start_cells(2);
    let store = connect(&rig, 0);
    let open =
        |partition| until("the partition", || Mailbox::open(&store, journal(partition)).ok());
    let generations = || [0, 1023].map(|partition| open(partition).opened.version.generation);
    let saved = [0, 1023].map(|partition| {
        open(partition).fill(partition as u8);
        open(partition).all().unwrap()
    });
    let [file, bad] = ["backup", "bad"].map(|name| rig.dir.path().join(name).display().to_string());
    rig.operate(&["backup", &file]).unwrap();
    assert!(refusal(&rig, &["backup", &file]).contains("exists already"));
    assert!(open(0).put(b"later", b"").unwrap() && open(1).put(b"later", b"").unwrap());

    let (bytes, first) = (std::fs::read(&file).unwrap(), generations());
    let flipped = |at: usize| [&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat();
    for (bytes, why) in [
        (bytes[..bytes.len() - 1].to_vec(), "cut short"),
        (flipped(bytes.len() - 1000), "damaged"),
        (flipped(40), "another key"),
        (Vec::new(), "no backup"),
    ] {
        std::fs::write(&bad, bytes).unwrap();
        assert!(refusal(&rig, &["restore", &bad]).contains(why), "{why}");
    }
    assert_eq!(generations(), first);
    rig.operate(&["renew", "--cell", "cell1"]).unwrap();
    let second = generations();
    assert!(second[0] == first[0] && second[1] != first[1]);
    let was_lost = |byte| store.records(&[kinfold::PeerKey([byte; 32])]).remove(0).unwrap().1 > 0;
    assert_eq!([0, 255].map(was_lost), [false, true]);

    until("a wipe", || rig.sql(1, "drop schema kinfold cascade").ok());
    assert_eq!(status(&rig)["unserved_partitions"], 512);
    rig.operate(&["restore", &file]).unwrap();
    assert!([0, 1023].map(|partition| open(partition).all().unwrap()) == saved);
    assert!(open(1).all().unwrap().is_empty());
    assert!(generations().iter().all(|it| !first.contains(it) && !second.contains(it)));
    until("the sums", || (store.mailbox_count() == Ok(2)).then_some(()));
    let banned = until("an import", || store.import_bans(&[0, 1, 1023].map(journal)).ok());
    assert_eq!(banned, [journal(1)].into(), "the backup may lack the others' lifts");

    // With no rows in the later tables, one of 0.8.0 differs only in its version.
    let mut first = bytes.clone();
    first["kinfold service backup\n".len()] = 1;
    std::fs::write(&file, first).unwrap();
    let key_file = kinfold::RelayOptions::load(&rig.relay_settings(0).unwrap()).unwrap().key_file;
    let key = PeerKey(kinfold::open_key_file(&key_file).unwrap().public());
    kinfold::service::check_backup(file.as_ref(), key).unwrap();
}

#[test]
#[ignore = "needs ./test-service"]
fn rows_that_a_killed_move_left_get_a_new_generation_if_their_next_cell_was_wiped() {
    let rig = start_cells(2);
    let of_partition =
        |cell| rig.sql(cell, "select generation from kinfold.partitions where number = 9").unwrap();
    let before = of_partition(0);
    rig.sql(
        0,
        "update kinfold.partitions set state = 'leaving', next_cell = 'cell1' where number = 9",
    )
    .unwrap();
    until("a wipe", || rig.sql(1, "drop schema kinfold cascade").ok());
    rig.operate(&["init"]).unwrap();
    rig.operate(&["move", "9", "--to", "cell1"]).unwrap();
    assert!(![before, String::new()].contains(&of_partition(1)));
}

#[test]
#[ignore = "needs ./test-service"]
fn an_import_brings_back_no_ban_whose_lift_went_with_a_wiped_cell() {
    let rig = start_cells(1);
    let options = kinfold::RelayOptions::load(&rig.relay_settings(0).unwrap()).unwrap();
    for is_banned in [true, false] {
        until("the ban", || options.set_banned(journal(1), is_banned).ok());
    }
    until("a wipe", || rig.sql(0, "drop schema kinfold cascade").ok());
    rig.operate(&["init"]).unwrap();
    let store = connect(&rig, 0);
    until("the partition", || Mailbox::open(&store, journal(1)).ok()).fill(1);
    assert_eq!(until("an import", || store.import_bans(&[journal(1)]).ok()), [].into());
}

pub fn refusal(rig: &Rig, words: &[&str]) -> String {
    format!("{:#}", rig.operate(words).unwrap_err())
}

pub fn status(rig: &Rig) -> Value {
    serde_json::from_str(&rig.operate(&["status", "--json"]).unwrap()).unwrap()
}
