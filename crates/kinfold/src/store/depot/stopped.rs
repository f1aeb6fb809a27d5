//! Reading the data folder of a relay that has stopped, without changing a byte of its mailboxes.

use std::path::Path;
use std::sync::Arc;

use kinfold_core::limits::Limits;
use kinfold_core::{Depot, Error, Losses, Mailboxes, Result, Stint};
use tempfile::TempDir;

use super::opening::FOLDER;
use super::synced::Synced;
use super::{FileDepot, Shared, bar, open_mailboxes, stint};
use crate::folder::{At, Folder};
use crate::store::FileStore;
use crate::store::sectors::Sectors;
use crate::store::upgrade::relay::copy_old_store;

const CACHE_BYTES: usize = 64 << 20;

/// The relay cannot start until this is dropped.
pub(crate) struct StoppedFolder {
    pub mailboxes: Arc<Mailboxes>,
    /// Whether it is not the very folder that the relay used last.
    pub is_copy: bool,
    /// What opening it has stepped over.
    pub losses: Losses,
    /// Its files, if it is of 0.7.0 or later, and is known to be that one.
    original: Option<Arc<Shared>>,
    _old: Option<Folder>,
    _scratch: TempDir,
}

impl StoppedFolder {
    /// `note` names the relay's last folder.
    pub fn open(data: &Path, note: &Path) -> Result<Self> {
        let _scratch = tempfile::tempdir().at(&std::env::temp_dir())?;
        if FileStore::exists(data)? {
            let _old = Some(Folder::open_to_read(data)?);
            copy_old_store(data, _scratch.path())?;
            let mailboxes = open_mailboxes(_scratch.path(), Limits::relay(), CACHE_BYTES, 1)?;
            let losses = Losses::default();
            return Ok(Self { mailboxes, is_copy: false, losses, original: None, _old, _scratch });
        }
        if !data.join(FOLDER).is_dir() {
            return Err(Error::NotFound(format!("{} holds no mailboxes", data.display())));
        }
        let folder = Folder::open_to_read(&data.join(FOLDER))?;
        let sectors = Arc::new(Sectors::open(&Folder::open(_scratch.path())?)?);
        let (number, is_copy) = stint::last(&folder, &sectors, stint::noted(note)?)?;
        let is_original = !is_copy && !stint::may_hide_copy(&folder)?;
        let knows_synced_end = Synced::read(&folder, &sectors)?.is_some();
        let depot = FileDepot::of(folder, sectors)?;
        let original = is_original.then(|| depot.shared.clone());
        if depot.has_skipped {
            tracing::warn!(folder = %data.display(), "the log is damaged or torn, so guardians may have to bring some saves");
        }
        let mut losses = depot.take_losses();
        losses.has_unnamed |= depot.has_skipped && !knows_synced_end && losses.mailboxes.is_empty();
        depot.stint.get_or_init(|| Stint { folder: number, id: 0 });
        let mailboxes = Mailboxes::new(Box::new(depot), Limits::relay(), CACHE_BYTES, 1);
        Ok(Self { mailboxes, is_copy, losses, original, _old: None, _scratch })
    }

    /// Fails if [`bar`](Self::bar) would for want of room, and changes nothing.
    pub fn check_room_for_bar(&self) -> Result<()> {
        self.original.iter().try_for_each(|it| bar::check_room(&it.log.folder))
    }

    /// Keeps the relay from starting again. It leaves what may be a copy alone.
    pub fn bar(&self) -> Result<()> {
        self.original.iter().try_for_each(|it| bar::make(&it.log.folder))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use kinfold_core::{Bin, JournalId};

    use super::*;

    /// The folder of a release that does not note how far its log is synced.
    struct Old(TempDir);

    impl Old {
        /// It has a small record, and then a large one. Returns where that lies.
        fn new() -> (Self, std::ops::Range<usize>) {
            let old = Self(tempfile::tempdir().unwrap());
            FileDepot::open(&old.0.path().join(FOLDER)).unwrap().prepare(None).unwrap();
            let large = old.commit(1, 300)..old.commit(2, 60_000);
            (old, large)
        }

        /// Returns the log's length.
        fn commit(&self, id: u8, bytes: usize) -> usize {
            let synced = self.0.path().join(FOLDER).join("synced");
            fs::remove_file(&synced).ok();
            let depot = FileDepot::open(synced.parent().unwrap()).unwrap();
            let mut rows = depot.open(Bin::Mailbox(JournalId([id; 32]))).unwrap();
            rows.put(&[0], &vec![7; bytes]).and_then(|()| rows.commit()).unwrap();
            depot.sync().unwrap();
            fs::remove_file(&synced).unwrap();
            self.change(|_| ())
        }

        fn change(&self, change: impl FnOnce(&mut Vec<u8>)) -> usize {
            let path = self.0.path().join(FOLDER).join("log-0000000000000000");
            let mut log = fs::read(&path).unwrap();
            change(&mut log);
            fs::write(path, &log).map(|()| log.len()).unwrap()
        }

        fn has_losses(&self) -> bool {
            let folder = StoppedFolder::open(self.0.path(), &self.0.path().join("note")).unwrap();
            folder.losses != Losses::default()
        }
    }

    /// A kill leaves the same bytes, and so is called a loss too.
    #[test]
    fn a_record_that_is_cut_short_is_a_loss_even_once_its_relay_has_gone_on() {
        let (old, large) = Old::new();
        old.change(|log| log.truncate(large.start + 20_000));
        assert!(old.has_losses());
        old.change(|log| log.push(0));
        old.commit(3, 300);
        assert!(old.has_losses(), "the save may have been confirmed");
    }

    #[test]
    #[should_panic = "it is called a loss"]
    fn known_issue_a_header_that_a_kill_has_torn_is_no_loss_once_its_relay_has_gone_on() {
        let (old, large) = Old::new();
        old.change(|log| log.truncate(large.start + 45));
        old.change(|log| log.push(0));
        old.commit(3, 300);
        assert!(!old.has_losses(), "it is called a loss");
    }

    #[test]
    #[should_panic = "it is called a loss"]
    fn known_issue_a_kill_amid_two_large_writes_is_no_loss_once_its_relay_has_gone_on() {
        let (old, first) = Old::new();
        old.commit(3, 60_000);
        old.change(|log| log[first.start + 20_000..first.end].fill(0));
        old.change(|log| log.push(0));
        old.commit(4, 300);
        assert!(!old.has_losses(), "it is called a loss");
    }

    #[test]
    fn zeros_or_rot_in_a_record_are_a_loss() {
        type Spoiler = fn(&mut [u8], std::ops::Range<usize>);
        let spoilers: [Spoiler; 6] = [
            |_, _| (),
            |log, large| log[large].fill(0),
            |log, large| log[large.start..large.end / 512 * 512].fill(0),
            |log, large| log[large.end / 512 * 512 - 512..large.end].fill(0),
            |log, large| log[large.start] ^= 1,
            |log, large| log[large.end - 99] ^= 1,
        ];
        for (case, spoil) in spoilers.into_iter().enumerate() {
            let (old, large) = Old::new();
            old.commit(3, 300);
            old.change(|log| spoil(log, large));
            assert_eq!(old.has_losses(), case > 0, "{case}");
        }
    }
}
