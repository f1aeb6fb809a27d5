mod s3;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::mpsc;

use tempfile::TempDir;

use super::*;

const ID: JournalId = JournalId([1; 32]);
const KEY: PeerKey = PeerKey([2; 32]);
const ORIGINAL: u64 = 7;
const COPY: u64 = 8;

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self, rest: &str) -> PathBuf {
        self.0.path().join(format!("bucket/{KEY}/{rest}"))
    }

    /// As a relay with no mailboxes opens it.
    fn open(&self, generation: u64) -> OpenBucket {
        let options =
            BucketOptions { folder: Some(self.0.path().join("bucket")), ..Default::default() };
        let bucket = OpenBucket::new(&options, KEY).unwrap();
        bucket.client.mark_if_new(&[generation]).unwrap();
        bucket
    }

    fn write(&self, rest: &str, text: &str) {
        fs::create_dir_all(self.path(rest).parent().unwrap()).unwrap();
        fs::write(self.path(rest), text).unwrap();
    }
}

fn used_by(bucket: &OpenBucket, user: User) -> Client {
    Client { user: Arc::new(user), ..bucket.client.clone() }
}

fn put(client: &Client, generation: u64) -> Result<ObjectName, Miss> {
    let (name, (deliver, delivered)) = (client.fresh_name(generation)?, mpsc::channel());
    client.put(ID, name, vec![1], Box::new(move |it| deliver.send(it).unwrap()));
    delivered.recv().unwrap().map(|()| name)
}

/// What is left once a mailbox of `generation` has been forgotten, and its warrants have been carried out.
fn left_by(client: &Client, generation: u64) -> BTreeSet<ObjectName> {
    left_beside(client, generation, &[])
}

/// The same on a relay whose twins have these generations.
fn left_beside(client: &Client, generation: u64, twins: &[u64]) -> BTreeSet<ObjectName> {
    let deletable = client.deletable(generation, twins, &client.list(ID).unwrap()).unwrap();
    client.delete(ID, &deletable).unwrap();
    client.list(ID).unwrap().into_iter().collect()
}

#[test]
fn a_folder_that_was_just_unmounted_takes_no_object() {
    let folder = Folder::new();
    let (bucket, aside) = (folder.open(ORIGINAL), folder.0.path().join("aside"));
    fs::rename(folder.path(""), &aside).unwrap();
    assert_eq!(put(&bucket.client, ORIGINAL), Err(Miss::OutOfReach));
    assert!(!folder.path("").exists() && !bucket.client.is_up());
    let name = bucket.client.fresh_name(ORIGINAL).unwrap();
    assert_eq!(bucket.client.delete(ID, &[name]), Err(Miss::OutOfReach));

    fs::rename(aside, folder.path("")).unwrap();
    bucket.client.delete(ID, &[name]).unwrap();
    assert!(put(&bucket.client, ORIGINAL).is_ok() && bucket.client.fault().is_none());
}

#[test]
fn a_bucket_that_takes_no_object_has_a_fault_but_is_still_read() {
    let folder = Folder::new();
    let client = &folder.open(ORIGINAL).client;
    folder.write("objects", "a file in the place of a folder");
    assert_eq!(put(client, ORIGINAL), Err(Miss::OutOfReach));
    assert!(client.check().is_ok() && client.is_up() && client.fault().is_some());
    fs::remove_file(folder.path("objects")).unwrap();
    assert!(put(client, ORIGINAL).is_ok() && client.fault().is_none());
}

#[test]
fn a_store_and_its_copy_spare_each_others_objects_until_one_is_given_the_bucket() {
    let folder = Folder::new();
    let (original, copy) = (&folder.open(ORIGINAL).client, &folder.open(COPY).client);
    let [first, _] = [put(original, ORIGINAL), put(copy, COPY)].map(Result::unwrap);
    assert_eq!(left_by(copy, COPY), [first].into());
    let second = put(copy, COPY).unwrap();
    assert_eq!(left_by(original, ORIGINAL), [second].into());
    assert_eq!([original, copy].map(|it| it.counts().spared.load(Relaxed)), [1, 1]);

    put(original, ORIGINAL).unwrap();
    copy.take_over(&[COPY]).unwrap();
    assert_eq!(left_by(copy, COPY), [].into());
    let late = put(original, ORIGINAL).unwrap();
    assert_eq!(left_by(copy, COPY), [late].into());
}

#[test]
fn an_owner_deletes_what_another_of_its_own_generations_has_written() {
    let (folder, renewed) = (Folder::new(), 9);
    let client = &folder.open(ORIGINAL).client;
    client.take_over(&[ORIGINAL, renewed]).unwrap();
    let [_, of_copy] = [ORIGINAL, COPY].map(|generation| put(client, generation).unwrap());
    assert_eq!(left_by(client, renewed), [of_copy].into());
}

#[test]
fn warrants_and_their_waits_are_read_as_they_were_left() {
    let folder = Folder::new();
    let (client, other) = (&folder.open(ORIGINAL).client, JournalId([3; 32]));
    [ID, ID, other].into_iter().for_each(|id| client.condemn(id, &[[9; 8]]).unwrap());
    folder.write(&format!("warrants/{ID}/notes.txt"), "not the relay's");
    let of_one = client.warrants(Some(ID)).unwrap();
    assert!(of_one.len() == 2 && of_one.iter().all(|it| (it.journal, it.object) == (ID, [9; 8])));
    client.withdraw(&of_one).unwrap();
    assert_eq!(Vec::from_iter(client.warrants(None).unwrap().iter().map(|it| it.journal)), [other]);

    client.add_waits(vec![1, 2]).unwrap();
    let (number, bytes) = client.waits().unwrap().pop().unwrap();
    client.remove_waits(&[number]).unwrap();
    assert_eq!((bytes, client.waits()), (vec![1, 2], Ok(Vec::new())));

    fs::rename(folder.path(""), folder.0.path().join("unmounted")).unwrap();
    assert_eq!(client.warrants(None), Err(Miss::OutOfReach));
}

#[test]
fn the_objects_of_0_8_0_belong_to_the_store_that_was_not_copied_since() {
    let folder = Folder::new();
    folder.write("markers/0123456789abcdef", "kinfold\n");
    folder.write(&format!("objects/01/{ID}/0909090909090909"), "bodies");
    let bucket = folder.open(COPY);
    let client = used_by(&bucket, User::Separate(Vec::new()));
    assert_eq!(left_by(&client, COPY), [[9; 8]].into());
    assert_eq!(left_by(&client, 0), [].into());
}

/// A link to itself fails each call, as a dead mount does.
#[cfg(unix)]
#[test]
fn a_folder_that_fails_at_the_start_is_down_until_it_is_back() {
    let folder = Folder::new();
    let [path, aside] = ["bucket", "aside"].map(|it| folder.0.path().join(it));
    let options = folder.open(ORIGINAL).client.shared.options.clone();
    fs::rename(&path, &aside).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let client = &OpenBucket::new(&options, KEY).unwrap().client;
    assert!(matches!(client.check(), Err(Trouble::Down(_))));

    fs::remove_file(&path).unwrap();
    fs::write(&path, "a file in the place of a folder").unwrap();
    assert!(matches!(client.check(), Err(Trouble::Refused(_))));

    fs::remove_file(&path).unwrap();
    fs::rename(aside, path).unwrap();
    put(client, ORIGINAL).unwrap();
}

#[test]
fn a_relay_of_a_cell_uses_only_a_bucket_that_a_twin_has_too() {
    let (shared, own) = (Folder::new(), Folder::new());
    let buckets = [&shared, &shared, &own, &shared].map(|it| it.open(ORIGINAL));
    let posts = [(0, Site::A), (1, Site::B), (0, Site::B), (0, Site::C)];
    let [a, of_other_cell, b, c] =
        [0, 1, 2, 3].map(|at| used_by(&buckets[at], User::Twin(posts[at].0, posts[at].1)));
    for lonely in [&a, &of_other_cell, &b, &a] {
        assert_eq!(put(lonely, ORIGINAL), Err(Miss::OutOfReach));
        assert_eq!(lonely.fault(), Some(Trouble::Unshared));
    }
    assert!(put(&c, ORIGINAL).is_ok() && put(&a, ORIGINAL).is_ok() && put(&b, ORIGINAL).is_err());
}

#[test]
fn a_store_deletes_nothing_once_a_copy_on_0_9_0_has_written_and_leaves_that_one_a_stamp() {
    let (folder, tag) = (Folder::new(), hex::encode(writers::tag(ORIGINAL)));
    let bucket = folder.open(ORIGINAL);
    fs::write(folder.0.path().join("stamps"), "run.2\n").unwrap();
    let client = &used_by(&bucket, User::Separate(Stamp::all_in(folder.0.path())));
    let stamps = || fs::read_dir(folder.path(&format!("stamps/{tag}"))).unwrap().count();
    for (stamp, left) in [("run.2", 0), ("run.3", 1)] {
        folder.write(&format!("stamps/{tag}/0123456789abcdef.{stamp}"), "kinfold\n");
        put(client, ORIGINAL).unwrap();
        assert_eq!(left_by(client, ORIGINAL).len(), left, "{stamp}");
    }
    assert_eq!(stamps(), 3);
    client.take_over(&[ORIGINAL]).unwrap();
    put(client, ORIGINAL).unwrap();
    assert!(left_by(client, ORIGINAL).is_empty() && stamps() == 1);
}

#[test]
fn a_cell_inherits_the_objects_of_the_disks_that_it_descends_from_and_a_trial_does_not() {
    let folder = Folder::new();
    let bucket = folder.open(ORIGINAL);
    let [client, twin] = [Site::A, Site::B].map(|site| used_by(&bucket, User::Twin(0, site)));
    assert!(twin.check().is_err() && client.check().is_ok());
    let meet = |own, others: &[u64]| {
        client.shared.runtime.block_on(client.note_met(own, others)).unwrap();
    };
    // Disk 1 has met only 2, which has met the cell of 3, 4 and 5. The trial runs on 11, 12 and 13.
    for (own, others) in [(1, &[2][..]), (3, &[2, 4, 5]), (4, &[3, 5]), (11, &[12, 13])] {
        meet(own, others);
    }
    let [of_gone, of_twin, of_trial] = [1, 5, 12].map(|it| put(&client, it).unwrap());
    assert_eq!(left_beside(&client, 4, &[]), [of_gone, of_twin, of_trial].into());
    assert_eq!(client.counts().spared.load(Relaxed), 0);
    assert_eq!(left_beside(&client, 11, &[12, 13]), [of_gone, of_twin, of_trial].into());
    assert_eq!(left_beside(&client, 4, &[3, 5]), [of_twin, of_trial].into());
    assert_eq!(fs::read_dir(folder.path("twins/met")).unwrap().count(), 7);
}

#[test]
fn a_listing_spares_a_file_that_another_relay_is_writing() {
    let folder = Folder::new();
    let (client, name) = (&folder.open(ORIGINAL).client, format!("objects/01/{ID}/ab#1"));
    folder.write(&name, "half");
    let outlasts_a_sweep = || {
        client.remove_unfinished(&client.slice_path(1), folder::ABANDONED_AGE);
        folder.path(&name).exists()
    };
    assert_eq!((client.list(ID), outlasts_a_sweep()), (Ok(Vec::new()), true));
    let file = fs::File::open(folder.path(&name)).unwrap();
    file.set_modified(file.metadata().unwrap().modified().unwrap() - 2 * folder::ABANDONED_AGE)
        .unwrap();
    assert!(!outlasts_a_sweep());
}

#[test]
fn no_other_user_can_enter_a_relays_part_of_a_folder() {
    let folder = Folder::new();
    let mode = || fs::metadata(folder.path("")).unwrap().permissions().mode() & 0o777;
    folder.open(ORIGINAL);
    assert_eq!(mode(), 0o700);
    // As earlier releases have left it.
    fs::set_permissions(folder.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    folder.open(ORIGINAL);
    assert_eq!(mode(), 0o700);
}
