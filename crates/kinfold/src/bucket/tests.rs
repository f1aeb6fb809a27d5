mod s3;

use std::fs;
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

    /// As the relay with this data folder opens it.
    fn open_on(&self, data: &str) -> OpenBucket {
        let (mut bucket, data) = (self.open(ORIGINAL), self.0.path().join(data));
        fs::create_dir_all(&data).unwrap();
        bucket.client.history = Some(Arc::new(HistoryFile::new(&data).unwrap()));
        bucket
    }

    /// A copy of the disk's blocks keeps the original's generation.
    fn copy_blocks(&self) -> OpenBucket {
        let bucket = self.open_on("copy");
        let [from, to] = ["original/stamps", "copy/stamps"].map(|it| self.0.path().join(it));
        fs::copy(from, to).unwrap();
        bucket
    }

    fn write(&self, rest: &str, text: &str) {
        fs::create_dir_all(self.path(rest).parent().unwrap()).unwrap();
        fs::write(self.path(rest), text).unwrap();
    }
}

fn put(client: &Client, generation: u64) -> Result<ObjectName, Miss> {
    let (name, (deliver, delivered)) = (client.fresh_name(generation)?, mpsc::channel());
    client.put(ID, name, vec![1], Box::new(move |it| deliver.send(it).unwrap()));
    delivered.recv().unwrap().map(|()| name)
}

/// What is left once a mailbox of `generation` has been forgotten.
fn left_by(client: &Client, generation: u64) -> BTreeSet<ObjectName> {
    client.delete(ID, generation, &client.list(ID).unwrap()).unwrap();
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
    assert_eq!(bucket.client.delete(ID, ORIGINAL, &[name]), Err(Miss::OutOfReach));

    fs::rename(aside, folder.path("")).unwrap();
    bucket.client.delete(ID, ORIGINAL, &[name]).unwrap();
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
fn a_block_level_copy_and_its_original_spare_each_others_objects_until_one_is_given_the_bucket() {
    let folder = Folder::new();
    let original = &folder.open_on("original").client;
    let earlier = put(original, ORIGINAL).unwrap();
    let copy = &folder.copy_blocks().client;
    let later = put(original, ORIGINAL).unwrap();
    assert_eq!(left_by(copy, ORIGINAL), [earlier, later].into());
    let of_copy = put(copy, ORIGINAL).unwrap();
    assert!(left_by(original, ORIGINAL).contains(&of_copy));
    original.take_over(&[ORIGINAL]).unwrap();
    assert_eq!(left_by(original, ORIGINAL), [].into());
}

#[test]
fn a_store_that_has_restarted_deletes_its_objects_and_keeps_few_stamps() {
    let folder = Folder::new();
    for _ in 0..2 {
        let client = &folder.open_on("original").client;
        (0..4).for_each(|_| _ = put(client, ORIGINAL).unwrap());
    }
    let path = folder.path(&format!("stamps/{}", hex::encode(writers::tag(ORIGINAL))));
    let stamps =
        || fs::read_dir(&path).unwrap().map(|it| fs::File::open(it.unwrap().path()).unwrap());
    assert_eq!(stamps().count(), 4);
    stamps().skip(1).for_each(|it| it.set_modified(std::time::UNIX_EPOCH).unwrap());
    assert_eq!(left_by(&folder.open_on("original").client, ORIGINAL), [].into());
    assert_eq!(stamps().count(), 1);
}

/// The copy sees the same disk and bucket as the original would after a crash.
#[test]
#[should_panic(expected = "has deleted the original's object")]
fn known_issue_a_block_level_copy_spares_the_objects_of_an_original_that_has_written_none_since() {
    let folder = Folder::new();
    let name = put(&folder.open_on("original").client, ORIGINAL).unwrap();
    let left = left_by(&folder.copy_blocks().client, ORIGINAL);
    assert!(left.contains(&name), "it has deleted the original's object");
}

#[test]
fn the_objects_of_0_8_0_belong_to_the_store_that_was_not_copied_since() {
    let second = |it: u64| (it << 31) + 5;
    for (is_of_service, original, copy) in [(false, 0, COPY), (true, second(1000), second(1001))] {
        let folder = Folder::new();
        folder.write("markers/0123456789abcdef", "kinfold\n");
        let marker = fs::File::open(folder.path("markers/0123456789abcdef")).unwrap();
        marker.set_modified(std::time::UNIX_EPOCH + Duration::from_secs(1000)).unwrap();
        folder.write(&format!("objects/01/{ID}/0909090909090909"), "bodies");
        let bucket = folder.open(copy);
        let client = Client { is_of_service, ..bucket.client.clone() };
        assert_eq!(left_by(&client, copy), [[9; 8]].into());
        assert_eq!(left_by(&client, original), [].into());
    }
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
