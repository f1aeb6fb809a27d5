//! The vault keeps its newest blob, and knows a copy from the original (R15).

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use itertools::iproduct;
use kinfold::vault::{FileVault, SealedVault};
use kinfold::{DiskError, Vault, VaultContents};
use kinfold_core::memory::MemoryDisk;
use tempfile::tempdir;

use crate::{flip_bit, length, pattern, shell, truncate};

#[derive(Debug, PartialEq)]
pub enum Found {
    Empty,
    Current(Vec<u8>),
    Copied(Vec<u8>),
    Damaged,
}

pub fn load(dir: &Path) -> Found {
    found(&mut FileVault::open(dir).unwrap())
}

pub fn found(vault: &mut dyn Vault) -> Found {
    match vault.load() {
        Ok(VaultContents::Empty) => Found::Empty,
        Ok(VaultContents::Current(blob)) => Found::Current(blob),
        Ok(VaultContents::Copied(blob)) => Found::Copied(blob),
        Err(DiskError::Damaged(_)) => Found::Damaged,
        Err(other) => panic!("{other}"),
    }
}

fn store(dir: &Path, blob: &[u8]) {
    let mut vault = FileVault::open(dir).unwrap();
    vault.load().unwrap();
    vault.store(blob).unwrap();
}

#[test]
fn keeps_the_newest_blob_as_it_grows_and_shrinks() {
    let dir = tempdir().unwrap();
    assert_eq!(load(dir.path()), Found::Empty);
    for (seed, length) in
        [0, 10, 4016, 4017, 16_304, 16_305, 3000, 100_000, 5, 6, 200_000].into_iter().enumerate()
    {
        let blob = pattern(seed as u64, length);
        store(dir.path(), &blob);
        assert_eq!(load(dir.path()), Found::Current(blob));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    }
}

#[test]
fn every_way_of_putting_a_copy_back_is_noticed() {
    let ways = [
        "cp -a backup/. vault/",
        "cp backup/* vault/",
        "rm -r vault; cp -a backup vault",
        "rm -r vault; mv backup vault",
        "rm vault/vault.*; cp -a backup/vault.* vault/",
        "tar -C backup -cf - . | tar -C vault -xf -",
        "rm -r vault; mkdir vault; tar -C backup -cf - . | tar -C vault -xf -",
        "cat backup/vault.* > $(ls vault/vault.*)",
    ];
    for way in ways {
        for (stores_since, entries_since) in iproduct!(0..4, 0..3).skip(1) {
            let home = tempdir().unwrap();
            let dir = home.path().join("vault");
            store(&dir, b"old");
            shell(home.path(), "cp -a vault backup");
            (0..stores_since).for_each(|_| store(&dir, b"new"));
            for _ in 0..entries_since {
                FileVault::open(&dir).unwrap().append(b"entry").unwrap();
            }
            shell(home.path(), way);
            assert!(matches!(load(&dir), Found::Copied(_)), "{way}");
            assert!(matches!(load(&dir), Found::Copied(_)), "it stays a copy: {way}");
            store(&dir, b"afresh");
            assert_eq!(load(&dir), Found::Current(b"afresh".into()), "{way}");
        }
    }
}

#[test]
fn a_clone_is_a_copy_but_a_moved_folder_is_not() {
    let dir = tempdir().unwrap();
    store(&dir.path().join("home/vault"), b"blob");
    shell(dir.path(), "cp -a home clone; mv home moved");
    assert_eq!(load(&dir.path().join("clone/vault")), Found::Copied(b"blob".into()));
    assert_eq!(load(&dir.path().join("moved/vault")), Found::Current(b"blob".into()));
}

#[test]
fn a_hard_link_never_brings_an_older_blob_back() {
    for stores_since in 1..5 {
        for length in [10, 50_000] {
            let home = tempdir().unwrap();
            let dir = home.path().join("vault");
            store(&dir, b"old");
            shell(home.path(), "cp -al vault backup");
            (1..=stores_since).for_each(|seed| store(&dir, &pattern(seed, length)));
            shell(home.path(), "cp -al vault later; rm vault/vault.*; ln backup/vault.* vault");
            (0..2)
                .for_each(|_| assert!(load(&dir) == Found::Current(pattern(stores_since, length))));

            store(&dir, b"afresh");
            assert_eq!(load(&dir), Found::Current(b"afresh".into()));
            shell(home.path(), "rm vault/vault.*; ln later/vault.* vault");
            assert_eq!(load(&dir), Found::Current(b"afresh".into()), "no link keeps the old seats");
        }
    }
}

#[test]
fn a_snapshot_of_hard_links_is_a_copy_and_using_it_leaves_the_original_alone() {
    for stores_since in 0..3 {
        let home = tempdir().unwrap();
        let (dir, snapshot) = (home.path().join("vault"), home.path().join("snapshot"));
        store(&dir, b"live");
        shell(home.path(), "cp -al vault snapshot");
        (0..stores_since).for_each(|_| store(&dir, b"live"));
        assert_eq!(load(&snapshot), Found::Copied(b"live".into()));
        (0..3).for_each(|_| store(&snapshot, b"afresh"));
        assert_eq!(load(&snapshot), Found::Current(b"afresh".into()));
        assert_eq!(load(&dir), Found::Current(b"live".into()));
    }
}

#[test]
fn the_loss_of_any_block_of_16_kib_costs_nothing() {
    const BLOCK_BYTES: usize = 16 << 10;
    let dir = tempdir().unwrap();
    store_in_format(3, dir.path(), b"blob");
    for (serial, blob) in (3..).zip([b"blob".into(), pattern(0, 20_000), pattern(1, 40_000)]) {
        store(dir.path(), &blob);
        let file = dir.path().join(format!("vault.{serial}"));
        let sound = fs::read(&file).unwrap();
        for start in (0..sound.len()).step_by(BLOCK_BYTES) {
            let mut bytes = sound.clone();
            bytes[start..].iter_mut().take(BLOCK_BYTES).for_each(|byte| *byte = 0);
            fs::write(&file, bytes).unwrap();
            assert!(load(dir.path()) == Found::Current(blob.clone()), "at {start}");
        }
    }
}

#[test]
fn a_file_that_is_cut_to_any_length_is_mended() {
    for bytes in [1001, 5000, 16 << 10, 20_001] {
        let dir = tempdir().unwrap();
        store(dir.path(), b"older");
        truncate(&dir.path().join("vault.1"), bytes);
        store(dir.path(), b"newer");
        flip_bit(&dir.path().join("vault.2"), 0);
        assert_eq!(load(dir.path()), Found::Current(b"newer".into()), "{bytes} bytes");
    }
}

/// Writes `vault.1` as 0.6.0 did with format 2, and 0.7.0 with format 3: in halves of 4 KiB, and with no
/// mark of the folder.
fn store_in_format(format: u8, dir: &Path, blob: &[u8]) {
    drop(FileVault::open(dir).unwrap());
    let made = tempfile::tempdir_in(dir).unwrap();
    store(made.path(), blob);
    let file = made.path().join("vault.1");
    let mut half = fs::read(&file).unwrap();
    half.truncate(48 + blob.len());
    half[8] = format;
    half[12..16].copy_from_slice(&(blob.len() as u32).to_le_bytes());
    half.extend(xxhash_rust::xxh3::xxh3_64(&half).to_le_bytes());
    half.resize(4096, 0);
    fs::write(&file, half.repeat(2)).unwrap();
    fs::rename(file, dir.join("vault.1")).unwrap();
    truncate(&dir.join("lock"), if format == 3 { 3 } else { 0 });
}

#[test]
fn an_earlier_format_is_bound_to_its_folder_at_its_first_opening() {
    for format in [2, 3] {
        let home = tempdir().unwrap();
        let dir = home.path().join("vault");
        store_in_format(format, &dir, SECRET);
        shell(home.path(), "cp -al vault snapshot");
        assert_eq!(load(&dir), Found::Current(SECRET.into()));
        assert_eq!(load(&home.path().join("snapshot")), Found::Copied(SECRET.into()));
        store(&dir, b"short");
        assert!(!shows_the_secret(&dir), "the second half of format {format} is left");
    }
}

/// Never change the fixture: a phone may have such a file.
#[test]
fn a_file_of_format_4_is_read_and_is_still_written_the_same_way() {
    let (dir, fixture) = (tempdir().unwrap(), include_bytes!("fixtures/vault-4/vault.1"));
    fs::write(dir.path().join("vault.1"), fixture).unwrap();
    assert_eq!(load(dir.path()), Found::Copied(SECRET.into()));

    let dir = tempdir().unwrap();
    store(dir.path(), SECRET);
    // All but the two marks, the secret of the log and the checksum.
    let lasting = |file: &[u8]| {
        let (half, end) = (&file[..file.len() / 2], 48 + SECRET.len());
        [&half[..24], &half[48..end], &half[end + 64..]].concat()
    };
    assert!(lasting(&fs::read(dir.path().join("vault.1")).unwrap()) == lasting(fixture));
}

#[test]
fn a_file_that_is_replaced_while_it_is_open_takes_no_blob() {
    let dir = tempdir().unwrap();
    let mut vault = FileVault::open(dir.path()).unwrap();
    vault.store(b"old").unwrap();
    shell(dir.path(), "cp vault.1 copy; mv copy vault.1");
    assert!(matches!(vault.store(b"new"), Err(DiskError::Failed(_))));
    assert_eq!(found(&mut vault), Found::Copied(b"old".into()));
}

#[test]
fn damage_to_one_half_costs_nothing_and_is_mended() {
    let dir = tempdir().unwrap();
    store(dir.path(), b"older");
    store(dir.path(), b"newer");
    let file = dir.path().join("vault.2");
    let half = length(&file) / 2;
    for bit in 0..85 * 8 {
        let bits = [bit, half * 8 + bit];
        for bit in bits {
            flip_bit(&file, bit);
            assert_eq!(load(dir.path()), Found::Current(b"newer".into()));
        }
        bits.iter().for_each(|bit| flip_bit(&file, *bit));
        assert_eq!(load(dir.path()), Found::Damaged);
        bits.iter().for_each(|bit| flip_bit(&file, *bit));
    }
    truncate(&file, 0);
    assert_eq!(load(dir.path()), Found::Damaged);
}

/// 0.6.0 kept the blob before the last in the other half.
#[test]
fn damage_never_passes_an_older_blob_as_current() {
    let dir = tempdir().unwrap();
    store(dir.path(), b"older");
    let older = fs::read(dir.path().join("vault.1")).unwrap();
    store(dir.path(), b"newer");
    let (file, half) = (dir.path().join("vault.2"), older.len() / 2);
    let both = [&fs::read(&file).unwrap()[..half], &older[half..]].concat();
    for bit in 0..85 * 8 {
        fs::write(&file, &both).unwrap();
        flip_bit(&file, bit);
        assert_eq!(load(dir.path()), Found::Copied(b"older".into()));
        flip_bit(&file, half as u64 * 8 + bit);
        assert_eq!(load(dir.path()), Found::Damaged);
        flip_bit(&file, bit);
        assert_eq!(load(dir.path()), Found::Current(b"newer".into()));
    }
}

#[test]
fn a_store_whose_rename_was_lost_is_finished() {
    let dir = tempdir().unwrap();
    store(dir.path(), b"older");
    store(dir.path(), b"newer");
    shell(dir.path(), "mv vault.2 vault.1");
    assert_eq!(load(dir.path()), Found::Current(b"newer".into()));
    assert!(dir.path().join("vault.2").exists());
}

#[test]
fn an_empty_file_under_the_name_before_makes_no_copy() {
    let dir = tempdir().unwrap();
    (0..2).for_each(|_| store(dir.path(), b"blob"));
    shell(dir.path(), "touch vault.1");
    assert_eq!(load(dir.path()), Found::Current(b"blob".into()));
}

const NEW_METADATA: &str = "chmod -R g+r vault; chown -R $(id -u) vault; ln vault/* links/";

#[test]
fn a_change_of_metadata_makes_no_copy() {
    let home = tempdir().unwrap();
    store(&home.path().join("vault"), b"blob");
    shell(
        home.path(),
        &format!("mkdir links; sleep 0.05; {NEW_METADATA}; touch -d 2001-01-01 vault/*"),
    );
    assert_eq!(load(&home.path().join("vault")), Found::Current(b"blob".into()));
}

/// Writes `b"blob"` as 0.5.0 did, with the file's birth or else the change time of the lock.
fn store_in_format_1(dir: &Path, has_birth_times: bool) {
    drop(FileVault::open(dir).unwrap());
    shell(dir, "sleep 0.05; touch vault.2; sleep 0.06");
    let [file, lock] = ["vault.2", "lock"].map(|name| dir.join(name).metadata().unwrap());
    let birth = file.created().unwrap_or(SystemTime::now()).duration_since(UNIX_EPOCH).unwrap();
    let time = match has_birth_times {
        true => [birth.as_secs(), birth.subsec_nanos().into()],
        false => [lock.ctime(), lock.ctime_nsec()].map(i64::cast_unsigned),
    };
    let numbers = [1 | 4 << 32, 2, file.ino(), time[0], time[1]].map(u64::to_le_bytes);
    let mut bytes = [b"KFVAULT\n", numbers.as_flattened(), b"blob"].concat();
    bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
    bytes.resize(8192, 0);
    fs::write(dir.join("vault.2"), bytes).unwrap();
}

#[test]
fn a_file_of_format_1_outlives_new_metadata_and_still_notices_a_copy() {
    let changes = [
        (NEW_METADATA, true),
        ("cp -a vault backup; rm -r vault; cp -a backup vault", false),
        ("cp -a vault backup; rm vault/vault.*; cp -a backup/vault.* vault/", false),
    ];
    for has_birth_times in [true, false] {
        for (change, is_current) in changes {
            let home = tempdir().unwrap();
            let dir = home.path().join("vault");
            store_in_format_1(&dir, has_birth_times);
            shell(home.path(), &format!("mkdir links; sleep 0.05; {change}"));
            let expected = if is_current { Found::Current } else { Found::Copied };
            assert_eq!(load(&dir), expected(b"blob".into()), "{change}");
            store(&dir, b"newer");
            assert_eq!(load(&dir), Found::Current(b"newer".into()));
        }
    }
}

/// 0.6.0 replaced a file that had become too small, and left it whole. This is what a snapshot of
/// hard links from before that gives, if it comes back after the upgrade or before.
fn link_to_a_replaced_file(is_upgraded: bool, has_lock: bool) -> Found {
    let home = tempdir().unwrap();
    let dir = home.path().join("vault");
    store_in_format(2, &dir, b"older");
    // Before the upgrade only births tell, and two within one tick of the clock are the same.
    if !is_upgraded {
        shell(home.path(), "sleep 0.05");
    }
    shell(home.path(), "cp -al vault backup");
    if !has_lock {
        shell(home.path(), "rm backup/lock");
    }
    store_in_format(2, &dir, b"newer");
    if is_upgraded {
        assert_eq!(load(&dir), Found::Current(b"newer".into()));
    }
    shell(home.path(), "rm -r vault; mv backup vault");
    load(&dir)
}

#[test]
fn a_link_to_a_file_of_format_2_that_was_replaced_is_a_copy() {
    assert_eq!(link_to_a_replaced_file(true, true), Found::Copied(b"older".into()));
}

/// Without birth times, nothing tells a snapshot from the folder of an earlier release.
fn has_birth_times() -> bool {
    cfg!(target_os = "linux") && tempdir().unwrap().path().metadata().unwrap().created().is_ok()
}

#[test]
fn a_link_to_a_replaced_vault_that_comes_back_before_the_upgrade_is_a_copy() {
    let found = link_to_a_replaced_file(false, true);
    let expected = if has_birth_times() { Found::Copied } else { Found::Current };
    assert_eq!(found, expected(b"older".into()));
}

/// Only the clock then says that the folder is younger than its file, and the clock may have been set.
#[test]
fn a_link_to_a_replaced_vault_that_comes_back_without_its_lock_passes_for_the_vault() {
    let found = link_to_a_replaced_file(false, false);
    assert_eq!(found, Found::Current(b"older".into()));
}

#[test]
fn a_snapshot_of_hard_links_that_is_upgraded_first_costs_the_live_phone_no_seat() {
    for format in (1..=3).filter(|_| has_birth_times()) {
        let home = tempdir().unwrap();
        let (dir, snapshot) = (home.path().join("vault"), home.path().join("snapshot"));
        match format {
            1 => store_in_format_1(&dir, true),
            _ => store_in_format(format, &dir, b"blob"),
        }
        shell(home.path(), "sleep 0.05; cp -al vault snapshot");
        assert_eq!(load(&snapshot), Found::Copied(b"blob".into()));
        store(&snapshot, b"afresh");
        assert_eq!(load(&dir), Found::Current(b"blob".into()));
    }
}

/// A file that was born in the same tick as the lock has the lock's time for its mark.
#[test]
fn a_copy_of_format_1_is_noticed_on_the_same_inode_and_beside_the_same_lock() {
    let dir = tempdir().unwrap();
    store_in_format_1(dir.path(), false);
    let (file, blob) = (dir.path().join("vault.2"), || b"blob".to_vec());
    let (bytes, written) = (fs::read(&file).unwrap(), file.metadata().unwrap().modified().unwrap());
    let set_written = |time| fs::File::open(&file).unwrap().set_modified(time).unwrap();
    if let Ok(born) = file.metadata().unwrap().created() {
        set_written(born);
        assert_eq!(load(dir.path()), Found::Copied(blob()), "a copy is written as it is born");
        set_written(written);
    }
    assert_eq!(load(dir.path()), Found::Current(blob()));
    shell(dir.path(), "mv vault.3 vault.2");
    fs::write(&file, bytes).unwrap();
    assert_eq!(load(dir.path()), Found::Copied(blob()));
}

pub const SECRET: &[u8] = b"a secret blob";

pub fn shows_the_secret(dir: &Path) -> bool {
    let mut files = fs::read_dir(dir).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
    files.any(|bytes| bytes.windows(SECRET.len()).any(|part| part == SECRET))
}

#[test]
fn no_byte_of_an_earlier_blob_stays_in_the_file() {
    let dir = tempdir().unwrap();
    (0..2).for_each(|_| store(dir.path(), &SECRET.repeat(400)));
    store(dir.path(), b"short");
    assert!(!shows_the_secret(dir.path()));
}

#[test]
fn what_a_torn_write_left_past_the_slot_goes_once_the_next_blob_has_its_name() {
    for is_cut_short in [false, true] {
        let dir = tempdir().unwrap();
        (0..2).for_each(|_| store(dir.path(), b"short"));
        let file = dir.path().join("vault.2");
        let mut bytes = fs::read(&file).unwrap();
        bytes[8192..][..SECRET.len()].copy_from_slice(SECRET);
        fs::write(&file, bytes).unwrap();
        match is_cut_short {
            true => shell(dir.path(), "mv vault.2 vault.1"),
            false => store(dir.path(), b"short"),
        }
        assert_eq!(load(dir.path()), Found::Current(b"short".into()));
        assert!(!shows_the_secret(dir.path()));
    }
}

#[test]
fn growing_leaves_no_byte_of_the_second_half_behind() {
    let dir = tempdir().unwrap();
    store(dir.path(), &SECRET.repeat(1000));
    store(dir.path(), &pattern(0, 17_000));
    assert!(!shows_the_secret(dir.path()));
}

#[test]
fn a_sealed_vault_hides_its_blob_needs_its_key_and_notices_a_copy() {
    let home = tempdir().unwrap();
    let dir = home.path().join("vault");
    (0..2).for_each(|_| store(&dir, SECRET));
    assert!(shows_the_secret(&dir));
    assert_eq!(found(&mut SealedVault::new(&dir, &[1; 32])), Found::Current(SECRET.into()));
    assert!(!shows_the_secret(&dir));

    let wrong = SealedVault::new(&dir, &[2; 32]).load().err().unwrap();
    assert!(wrong.to_string().contains("another key"), "{wrong}");
    assert_eq!(found(&mut SealedVault::new(&dir, &[1; 32])), Found::Current(SECRET.into()));
    shell(home.path(), "cp -a vault backup; rm -r vault; mv backup vault");
    for _ in 0..2 {
        assert_eq!(found(&mut SealedVault::new(&dir, &[1; 32])), Found::Copied(SECRET.into()));
    }
}

#[test]
fn a_copy_of_a_sealed_vault_is_no_vault_under_a_new_key() {
    let home = tempdir().unwrap();
    let open = |key| SealedVault::new(home.path().join("vault"), &[key; 32]);
    let mut old = open(1);
    assert_eq!(found(&mut old), Found::Empty);
    old.store(SECRET).unwrap();
    drop(old);
    shell(home.path(), "cp -a vault backup; rm -r vault; mv backup vault");

    let mut new = open(2);
    assert_eq!(found(&mut new), Found::Empty);
    new.store(b"new").unwrap();
    drop(new);
    assert_eq!(found(&mut open(2)), Found::Current(b"new".into()));
}

#[test]
fn a_sealed_vault_takes_over_from_the_apps_own_and_empties_it() {
    for is_copy in [false, true] {
        let (dir, app) = (tempdir().unwrap(), MemoryDisk::default());
        app.vault().store(SECRET).unwrap();
        if is_copy {
            app.restore_everything(&app.snapshot());
        }
        let open = || SealedVault::new(dir.path(), &[1; 32]).replacing(app.vault());
        let expected = if is_copy { Found::Copied } else { Found::Current };
        assert_eq!(found(&mut open()), expected(SECRET.into()));
        let mut vault = open();
        assert_eq!(found(&mut vault), expected(SECRET.into()));
        vault.store(b"newer").unwrap();
        drop(vault);
        assert_eq!(found(&mut *app.vault()), Found::Current(Vec::new()));
        assert_eq!(found(&mut open()), Found::Current(b"newer".into()));
    }
}

/// An app's vault that can be read and not written.
struct Locked(Box<dyn Vault>);

impl Vault for Locked {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.0.load()
    }

    fn store(&mut self, _: &[u8]) -> Result<(), DiskError> {
        Err(DiskError::Failed("locked".into()))
    }
}

#[test]
fn a_handover_that_failed_does_not_outlive_what_the_apps_vault_did_since() {
    let (dir, app) = (tempdir().unwrap(), MemoryDisk::default());
    let open = || SealedVault::new(dir.path(), &[1; 32]);
    app.vault().store(b"older").unwrap();
    assert!(open().replacing(Box::new(Locked(app.vault()))).load().is_err());
    app.vault().store(b"newer").unwrap();
    assert_eq!(found(&mut open().replacing(app.vault())), Found::Current(b"newer".into()));
    assert_eq!(found(&mut open()), Found::Current(b"newer".into()));
}

#[test]
fn a_handover_erases_no_plain_file_that_has_other_keys() {
    let (dir, app) = (tempdir().unwrap(), MemoryDisk::default());
    app.vault().store(b"the app's").unwrap();
    let mut plain = FileVault::open(dir.path()).unwrap();
    plain.load().and_then(|_| plain.store(b"the file's")).unwrap();
    drop(plain);
    assert!(SealedVault::new(dir.path(), &[1; 32]).replacing(app.vault()).load().is_err());
    let kept = found(&mut FileVault::open(dir.path()).unwrap());
    assert_eq!(kept, Found::Current(b"the file's".into()));
}

#[test]
fn of_two_vaults_that_were_both_in_use_neither_is_erased() {
    let (dir, app) = (tempdir().unwrap(), MemoryDisk::default());
    let open = || SealedVault::new(dir.path(), &[1; 32]);
    app.vault().store(b"the app's").unwrap();
    let mut alone = open();
    alone.load().and_then(|_| alone.store(b"the file's")).unwrap();
    drop(alone);
    let refusal = open().replacing(app.vault()).load().err().unwrap();
    assert!(refusal.to_string().contains("different keys"), "{refusal}");
    assert_eq!(found(&mut *app.vault()), Found::Current(b"the app's".into()));
    assert_eq!(found(&mut open()), Found::Current(b"the file's".into()));
}
