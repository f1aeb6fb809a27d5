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
