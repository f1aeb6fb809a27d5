//! Files of the primary that PostgreSQL itself finds damaged.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kinfold::service::{Followed, List};
use kinfold::{Cells, DiskError, PeerKey};
use kinfold_fleet::sites::Server;

use super::{Mailbox, connect, journal, start_cells};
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
#[should_panic(expected = "without its bans")]
fn known_issue_a_relay_that_has_never_read_a_cells_bans_does_not_take_them_for_none() {
    let rig = start_cells(1);
    let store = connect(&rig, 0);
    rig.sql(0, "alter table kinfold.banned rename to unreadable").unwrap();
    assert_eq!(store.follow(List::Banned, &mut Followed::default()), None);
    assert!(Mailbox::open(&store, journal(1)).is_err(), "it serves the cell without its bans");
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

fn flip(path: &Path) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, 8000).unwrap();
    file.write_all_at(&[byte[0] ^ 1], 8000).unwrap();
}
