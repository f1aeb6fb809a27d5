//! A draft's backup as a file.

use std::fs::{self, File};

use kinfold::{BackupFile, Error, Phone, PhoneOptions, Scope, new_backup_key};

#[tokio::test]
async fn a_backup_replaces_only_its_own_file_and_only_when_it_is_whole() {
    let dir = tempfile::tempdir().unwrap();
    let open = async |name| Phone::open(PhoneOptions::new(dir.path().join(name))).await.unwrap();
    let (old, new, key) = (open("old").await, open("new").await, new_backup_key().unwrap());
    let [path, partial, notes] = ["file", "file.partial", "notes"].map(|it| dir.path().join(it));
    assert!(matches!(old.backup(&key, &path).await, Err(Error::NotFound(_))));
    assert!(matches!(new.restore(&key, &path).await, Err(Error::NotFound(_))));
    old.create_identity().await.unwrap();
    old.backup(&key, &path).await.unwrap();
    old.put(&"photo".into(), &vec![7; 1_500_000]).await.unwrap();
    let first = fs::read(&path).unwrap();

    fs::write(&notes, "milk").unwrap();
    // As while another backup is at work, and then after that was killed.
    fs::write(&partial, &first[..40]).unwrap();
    let lock = File::open(&partial).unwrap();
    lock.lock().unwrap();
    for (key, path) in [(&key, &notes), (&new_backup_key().unwrap(), &path), (&key, &path)] {
        assert!(matches!(old.backup(key, path).await, Err(Error::Refused(_))));
    }
    assert!(fs::read(&path).unwrap() == first && fs::read(&notes).unwrap() == b"milk");
    lock.unlock().unwrap();
    let made = old.backup(&key, &path).await.unwrap();
    assert!(!partial.exists() && (made.values, made.bytes) == (1, 1_500_000));

    assert_eq!(new.restore(&key, &path).await, Ok(made));
    let versions = new.get(&"photo".into(), Scope::Latest).await.unwrap();
    assert!(new.read(&versions[0]).await.unwrap() == vec![7; 1_500_000]);
}

#[test]
fn a_backup_does_not_replace_a_file_that_has_come_since_it_began() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("file");
    let file = BackupFile::open(&path).unwrap();
    file.write(b"older").unwrap();
    fs::write(&path, "newer").unwrap();
    assert!(matches!(file.finish(), Err(Error::Refused(_))));
    assert_eq!(fs::read(&path).unwrap(), b"newer");
}

#[test]
fn only_what_a_backup_may_have_left_gives_way_to_the_next() {
    let dir = tempfile::tempdir().unwrap();
    let [path, partial] = ["file", "file.partial"].map(|it| dir.path().join(it));
    for left in [vec![0; 5000], new_backup_key().unwrap().header()] {
        fs::write(&partial, left).unwrap();
        BackupFile::open(&path).unwrap();
    }
    fs::write(&partial, "milk").unwrap();
    assert!(matches!(BackupFile::open(&path), Err(Error::Refused(_))));
    assert_eq!(fs::read(&partial).unwrap(), b"milk");
}
