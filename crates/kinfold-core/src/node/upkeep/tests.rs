use crate::memory::MemoryDisk;
use crate::rows::Table;
use crate::{Config, Key, Node, Time, VaultContents};

#[test]
fn tidying_leaves_no_run_in_the_vaults_log() {
    let (disk, config, now) = (MemoryDisk::default(), Config::default(), Time::at(1_800_000_000));
    let mut node =
        Node::open_phone(disk.store(), disk.vault(), config, [1; 32], now, false).unwrap();
    node.create_identity().and_then(|_| node.flush()).unwrap();
    node.put(&Key::new("", "note"), b"value").and_then(|_| node.flush()).unwrap();
    let snapshot = disk.snapshot();
    let (_, run) = snapshot.rows().find(|(key, _)| key[5] == Table::Segment as u8).unwrap();
    let is_logged = || {
        let Ok(VaultContents::Current(blob)) = disk.vault().load() else { unreachable!() };
        blob.windows(run.len()).any(|part| part == run)
    };
    assert!(is_logged());
    node.tidy().unwrap();
    assert!(!is_logged());
}

#[test]
fn a_disk_that_was_too_full_to_tidy_waits_for_room_or_a_further_drop() {
    for gets_room in [false, true] {
        let (disk, now) = (MemoryDisk::default(), Time::at(1_800_000_000));
        let node =
            Node::open_phone(disk.store(), disk.vault(), Config::default(), [1; 32], now, false);
        let mut node = node.unwrap();
        node.create_identity().and_then(|_| node.flush()).unwrap();
        node.env.totals.is_untidy = true;
        node.set_free_bytes(Some(0));
        node.note_full_disk();
        node.set_online(true);
        node.flush().unwrap();
        assert!(node.env.totals.is_untidy && !node.env.has_upkeep(), "it has tried again");

        match gets_room {
            true => node.set_free_bytes(Some(1 << 30)),
            false => {
                node.env.rows.has_dropped = true;
                node.commit().unwrap();
            }
        }
        node.flush().unwrap();
        assert!(!node.env.totals.is_untidy);
    }
}
