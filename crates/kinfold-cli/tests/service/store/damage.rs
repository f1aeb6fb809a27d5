//! Files of the primary that are damaged.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kinfold::service::{Followed, List, Postgres};
use kinfold::{Cells, DiskError, PeerKey, RecordSwap};
use kinfold_fleet::sites::Server;

use super::{Mailbox, connect, connect_with, journal, start_cells};
use crate::support::{Rig, until};

const PHONE: PeerKey = PeerKey([1; 32]);

#[test]
#[ignore = "needs ./test-service"]
fn a_table_that_is_damaged_on_the_primary_is_reported_and_mended_with_no_row_lost() {
    let rig = start_cells(1);
    let store = connect(&rig, 0);
    let mut first = Mailbox::open(&store, journal(1)).unwrap();
    first.opened.draft.seat(PHONE, true).unwrap();
    first.fill(1);
    let rows = first.all().unwrap();
    let toast = "select reltoastrelid::regclass from pg_class where relname = 'leaves'";
    let toast = rig.sql(0, toast).unwrap();
    type Harm = fn(&Path);
    let harms: [(&str, Harm); 5] = [
        ("kinfold.heads", flip),
        ("kinfold.heads_pkey", |file| fs::write(file, [0; 16384]).unwrap()),
        ("kinfold.slabs", |file| fs::write(file, []).unwrap()),
        ("kinfold.seats", flip),
        (&toast, flip),
    ];
    for (relation, harm) in harms {
        harm(&evicted(&rig, relation));
        let is_served = || -> Result<bool, DiskError> {
            let mut mailbox = Mailbox::open(&store, journal(1))?;
            assert!(mailbox.all()? == rows, "{relation}");
            assert_eq!(store.seats(PHONE, journal(0), 9)?.len(), 1);
            // A standby gives the leaves, so only deleting them meets their damage.
            (relation == toast).then(|| mailbox.forget());
            mailbox.swap()
        };
        until(relation, || is_served().ok().filter(|has_won| *has_won));
    }
    let status = rig.operate(&["status"]).unwrap();
    assert!(status.contains("have failed their checksum"), "{status}");
}

#[test]
#[ignore = "needs ./test-service"]
fn rows_in_a_page_of_zeros_are_not_taken_for_absent() {
    let rig = start_cells(1);
    let store = connect(&rig, 0);
    let mut first = Mailbox::open(&store, journal(1)).unwrap();
    first.opened.draft.seat(PHONE, true).unwrap();
    first.fill(1);
    let rows = until("its rows", || first.all().ok());
    store.set_listed(List::Banned, &[journal(2)], true).unwrap();
    let backup = rig.dir.path().join("backup").display().to_string();
    let backup_bytes = || {
        fs::remove_file(&backup).ok();
        until("a backup", || rig.operate(&["backup", &backup]).ok());
        fs::metadata(&backup).unwrap().len()
    };
    rig.operate(&["backup", &backup]).unwrap();
    let whole_bytes = fs::metadata(&backup).unwrap().len();
    let primary = ["a", "b", "c"][rig.primary(0).unwrap()];
    let without_standbys = connect_with(&rig, 0, 0, |options| {
        let copies = options.cells.values_mut().flatten().filter(|(site, _)| *site != primary);
        copies.for_each(|(_, text)| text.push_str("_unknown"));
    });
    let is_served = |store: &Postgres| {
        let check = || -> Result<bool, DiskError> {
            assert!(Mailbox::open(store, journal(1))?.all()? == rows);
            assert_eq!(store.seats(PHONE, journal(0), 9)?.len(), 1);
            let bans = store.follow(List::Banned, &mut Followed::default());
            Ok(bans.inspect(|bans| assert_eq!(*bans, [journal(2)])).is_some())
        };
        store.follow(List::Banned, &mut Followed::default());
        match check() {
            Err(DiskError::Unavailable(_)) => false,
            checked => checked.unwrap(),
        }
    };
    for table in ["heads", "slabs", "seats", "banned", "leaves"] {
        zero(&evicted(&rig, &format!("kinfold.{table}")));
        assert!(!is_served(&without_standbys), "{table}");
        until(table, || is_served(&store).then_some(()));
        zero(&evicted(&rig, &format!("kinfold.{table}")));
        assert_eq!(backup_bytes(), whole_bytes, "{table}");
    }
}

#[test]
#[ignore = "needs ./test-service"]
fn a_page_of_zeros_costs_no_record_no_listed_name_and_no_count() {
    let rig = start_cells(1);
    let store = connect(&rig, 0);
    let harm = |table| {
        rig.sql(0, &format!("alter table kinfold.{table} set (autovacuum_enabled = off)")).unwrap();
        zero(&evicted(&rig, &format!("kinfold.{table}")));
    };
    let swap = [RecordSwap { phone: PHONE, from: Vec::new(), to: vec![1] }];
    until("a record", || store.swap_records(&swap).remove(0).ok());
    harm("records");
    assert_eq!(until("the record", || store.records(&[PHONE]).remove(0).ok()).0, [1]);

    for (table, list) in [("admitted", List::Admitted), ("imported", List::Imported)] {
        until("a name", || store.set_listed(list, &[journal(2)], true).ok());
        harm(table);
        assert_eq!(until(table, || store.follow(list, &mut Followed::default())), [journal(2)]);
    }
    until("a lift", || store.set_listed(List::Banned, &[journal(2)], false).ok());
    harm("lifted");
    assert_eq!(until("an import", || store.import_bans(&[journal(2)]).ok()), [].into());

    until("a swap", || Mailbox::open(&store, journal(1)).ok()?.put(b"row", b"1").ok());
    let sums = || rig.sql(0, "select held_bytes, mailboxes from kinfold.sums").unwrap();
    let before = sums();
    drop(store);
    harm("writers");
    let _store = connect(&rig, 0);
    until("the same sums", || (sums() == before).then_some(()));
}

#[test]
#[ignore = "needs ./test-service"]
fn a_row_that_every_copy_has_lost_holds_up_its_journal_only_until_all_say_so() {
    for (partition, bytes) in [(1, 8192), (2, 600 << 20)] {
        // Each size has its own cell, or a late mending of the first could cure the second unasked.
        let rig = start_cells(1);
        let store = connect(&rig, 0);
        rig.sql(0, "alter table kinfold.heads set (autovacuum_enabled = off)").unwrap();
        let open = || Mailbox::open(&store, journal(partition));
        until("a swap", || open().ok()?.put(b"row", b"").ok().filter(|has_won| *has_won));
        File::options()
            .write(true)
            .open(evicted(&rig, "kinfold.heads"))
            .unwrap()
            .set_len(bytes)
            .unwrap();
        rig.sql(0, "set session_replication_role = replica; delete from kinfold.heads").unwrap();
        assert!(open().is_err());
        assert_eq!(until("an empty mailbox", || open().ok()).opened.version.count, 0);
    }
}

#[test]
#[ignore = "needs ./test-service"]
#[should_panic(expected = "the confirmed row is lost")]
fn known_issue_a_page_of_zeros_that_is_used_again_costs_the_standbys_no_row() {
    let rig = start_cells(1);
    let put = |partition| {
        let store = connect(&rig, 0);
        until("a swap", || Mailbox::open(&store, journal(partition)).ok()?.put(b"row", b"").ok());
    };
    put(1);
    zero(&evicted(&rig, "kinfold.heads"));
    put(2);
    let store = connect(&rig, 0);
    let rows = |partition| {
        until("its rows", || Mailbox::open(&store, journal(partition)).ok()?.all().ok())
    };
    let [first, second] = [1, 2].map(rows);
    assert_eq!(second.len(), 1);
    assert_eq!(first.len(), 1, "the confirmed row is lost");
}

#[test]
#[ignore = "needs ./test-service"]
#[should_panic(expected = "waits for a switchover")]
fn known_issue_a_large_table_that_is_damaged_on_the_primary_is_mended() {
    let rig = start_cells(1);
    let store = connect(&rig, 0);
    rig.sql(0, "alter table kinfold.heads set (autovacuum_enabled = off)").unwrap();
    assert!(Mailbox::open(&store, journal(1)).unwrap().put(b"row", b"").unwrap());
    let file = evicted(&rig, "kinfold.heads");
    // PostgreSQL takes zeros for empty pages.
    File::options().write(true).open(&file).unwrap().set_len(600 << 20).unwrap();
    flip(&file);
    rig.set_relays(1).unwrap();
    let log = || fs::read_to_string(rig.folder(Server::Relay(0)).join("log")).unwrap();
    until("its sweep", || log().contains("switch over to another copy").then_some(()));
    let metrics = rig.ask_relay(0, "metrics").unwrap();
    let mut counts = metrics.lines().filter(|it| it.starts_with("kinfold_cell_damage_total"));
    assert!(counts.any(|it| !it.ends_with(" 0")), "{metrics}");
    assert!(Mailbox::open(&store, journal(1)).is_ok(), "the journal waits for a switchover");
}

#[test]
#[ignore = "needs ./test-service"]
#[should_panic(expected = "still has the bytes")]
fn known_issue_a_forgotten_mailbox_leaves_no_bytes_in_a_cells_files() {
    const VALUE: &[u8] = b"this stands for a deleted identity's ciphertext";
    let rig = start_cells(1);
    let mut mailbox = Mailbox::open(&connect(&rig, 0), journal(1)).unwrap();
    assert!(mailbox.put(b"row", VALUE).unwrap());
    mailbox.forget();
    assert!(mailbox.swap().unwrap());
    rig.sql(0, "vacuum; checkpoint").unwrap();
    let folder = rig.folder(Server::Copy { cell: 0, site: rig.primary(0).unwrap() });
    for entry in
        walkdir::WalkDir::new(folder).into_iter().flatten().filter(|it| it.file_type().is_file())
    {
        let bytes = fs::read(entry.path()).unwrap_or_default();
        assert!(memchr::memmem::find(&bytes, VALUE).is_none(), "{entry:?} still has the bytes");
    }
}

#[test]
#[ignore = "needs ./test-service"]
fn a_relay_that_has_never_read_a_cells_bans_does_not_take_them_for_none() {
    let rig = start_cells(1);
    let store = connect(&rig, 0);
    rig.sql(0, "alter table kinfold.banned rename to unreadable").unwrap();
    assert_eq!(store.follow(List::Banned, &mut Followed::default()), None);
    assert!(Mailbox::open(&store, journal(1)).is_err(), "it serves the cell without its bans");
    rig.sql(0, "alter table kinfold.unreadable rename to banned").unwrap();
    until("the bans", || store.follow(List::Banned, &mut Followed::default()));
    until("the mailbox", || Mailbox::open(&store, journal(1)).ok());
}

/// The primary's file of a table or an index, of which it then has no page in memory.
fn evicted(rig: &Rig, relation: &str) -> PathBuf {
    let admin = |sql: &str| rig.sql(0, sql).unwrap();
    admin("create extension if not exists pg_buffercache");
    let left = format!(
        "select count(pg_buffercache_evict(bufferid)) from pg_buffercache
        where relfilenode = pg_relation_filenode('{relation}')"
    );
    until("no page in memory", || (admin(&left) == "0").then_some(()));
    let folder = rig.folder(Server::Copy { cell: 0, site: rig.primary(0).unwrap() });
    folder.join("data").join(admin(&format!("select pg_relation_filepath('{relation}')")))
}

fn zero(path: &Path) {
    let bytes = fs::metadata(path).unwrap().len() as usize;
    File::options().write(true).open(path).unwrap().write_all_at(&vec![0; bytes], 0).unwrap();
}

fn flip(path: &Path) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, 8000).unwrap();
    file.write_all_at(&[byte[0] ^ 1], 8000).unwrap();
}
