//! The vault for a phone: the library's own file, encrypted under a key that the app keeps.

use std::path::PathBuf;

use kinfold_core::crypto::{DataKey, Erased};
use kinfold_core::{DiskError, Vault, VaultContents};

use super::{FileVault, with_entries};

/// Starts a sealed blob. A plain one starts with its version, which is never 0.
const SEALED: &[u8] = &[0];
/// A blob is sealed with this while the earlier vault still has it, and so may go on without the file.
const HANDING_OVER: &[u8] = b"handing over";
/// An entry is sealed with this.
const ENTRY: &[u8] = b"entry";

/// How the file holds its blob.
#[derive(Clone, Copy, PartialEq)]
enum Held {
    Plain,
    HandingOver,
    Sealed,
}

/// A [`FileVault`] whose file is useless without the app's key.
///
/// So a backup that holds the file gives no key away, and the file still notices if it is put back.
/// A backup seldom brings the key along. A copy that the key does not open counts as no vault, and
/// the phone then finds itself [restored](kinfold_core::Situation::Restored).
pub struct SealedVault {
    dir: PathBuf,
    key: DataKey,
    file: Option<FileVault>,
    /// The vault that the app used before, until that has been emptied.
    earlier: Option<Box<dyn Vault>>,
}

impl SealedVault {
    /// The vault in `dir`, under 32 random bytes from the platform's Keychain or Keystore.
    ///
    /// If `dir` holds a plain [`FileVault`], that is sealed in place.
    pub fn new(dir: impl Into<PathBuf>, key: &[u8; 32]) -> Self {
        let key = DataKey::derive("kinfold 1 vault key", key);
        // The working directory may change before the folder is opened again.
        let dir = dir.into();
        Self { dir: std::path::absolute(&dir).unwrap_or(dir), key, file: None, earlier: None }
    }

    /// Takes over from the vault that the app used before. Its blob moves here, and it is left
    /// with an empty one, so that the old blob can never sign again.
    #[must_use]
    pub fn replacing(self, earlier: Box<dyn Vault>) -> Self {
        Self { earlier: Some(earlier), ..self }
    }

    /// What the earlier vault holds, unless it has been emptied.
    fn load_earlier(&mut self, held: Held) -> Result<VaultContents, DiskError> {
        match self.earlier.as_mut().map(|earlier| earlier.load()).transpose()? {
            Some(contents) if blob_of(&contents).is_some_and(|it| !it.is_empty()) => Ok(contents),
            _ => {
                // Amid a handover, it may show a write that has failed. So it is emptied again.
                self.earlier.take_if(|_| held != Held::HandingOver);
                Ok(VaultContents::Empty)
            }
        }
    }

    /// What the file holds, and how.
    fn load_file(&mut self) -> Result<(VaultContents, Held), DiskError> {
        // The folder may have been deleted or replaced.
        self.file = None;
        let (stored, entries) = self.file.insert(FileVault::open(&self.dir)?).load_parts()?;
        let Some(cipher) = blob_of(&stored).and_then(|blob| blob.strip_prefix(SEALED)) else {
            return Ok((with_entries(stored, &entries), Held::Plain));
        };
        let open = |(context, held)| Some((self.key.decrypt(context, cipher)?, held));
        let ways = [(&[][..], Held::Sealed), (HANDING_OVER, Held::HandingOver)];
        let entries: Option<Vec<_>> =
            entries.iter().map(|entry| self.key.decrypt(ENTRY, &entry.0).map(Erased)).collect();
        match (ways.into_iter().find_map(open).zip(entries), stored) {
            (Some(((blob, held), entries)), VaultContents::Current(_)) => {
                Ok((with_entries(VaultContents::Current(blob), &entries), held))
            }
            (Some(((blob, held), entries)), _) => {
                Ok((with_entries(VaultContents::Copied(blob), &entries), held))
            }
            // These are the only keys of live seats, and the right key may yet be found.
            (None, VaultContents::Current(_)) => Err(DiskError::Failed(format!(
                "the vault in {} was sealed on this phone under another key; if that key is gone \
                 for good, delete that folder, and the phone opens as a restored one",
                self.dir.display()
            ))),
            (None, _) => Ok((VaultContents::Empty, Held::Plain)),
        }
    }

    fn seal(&mut self, context: &[u8], blob: &[u8]) -> Result<(), DiskError> {
        let sealed = [SEALED, &self.key.encrypt(context, blob)].concat();
        self.file()?.store(&sealed)
    }

    fn file(&mut self) -> Result<&mut FileVault, DiskError> {
        self.file.as_mut().ok_or_else(|| DiskError::Failed("the vault was not loaded first".into()))
    }
}

impl Vault for SealedVault {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        let (stored, held) = self.load_file()?;
        let earlier = self.load_earlier(held)?;
        let is_in_use = held == Held::Sealed
            || (held == Held::Plain && matches!(stored, VaultContents::Current(_)));
        let contents = match (&earlier, held) {
            (VaultContents::Empty, _) | (VaultContents::Copied(_), Held::Sealed) => stored,
            // Either may have the only keys of live seats, so neither is given up.
            _ if is_in_use && blob_of(&earlier) != blob_of(&stored) => {
                return Err(DiskError::Failed(format!(
                    "the app's vault and the one in {} hold different keys; to go on with the \
                     app's, delete that folder, or else open the phone without the app's",
                    self.dir.display()
                )));
            }
            // The file was never in use, and the app's vault may have gone on.
            _ => earlier,
        };
        // Storing a copy would make it look current. The node stores it once it has taken note.
        if let VaultContents::Current(blob) = &contents
            && (held != Held::Sealed || self.earlier.is_some())
        {
            self.store(blob)?;
        }
        Ok(contents)
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        if self.earlier.is_some() {
            self.seal(HANDING_OVER, blob)?;
            self.earlier.iter_mut().try_for_each(|earlier| earlier.store(&[]))?;
            self.earlier = None;
        }
        self.seal(&[], blob)
    }

    fn room_bytes(&self) -> usize {
        let file = self.file.as_ref().filter(|_| self.earlier.is_none());
        file.map_or(0, |file| file.room_bytes().saturating_sub(DataKey::OVERHEAD_BYTES))
    }

    fn append(&mut self, entry: &[u8]) -> Result<(), DiskError> {
        let sealed = self.key.encrypt(ENTRY, entry);
        self.file()?.append(&sealed)
    }

    fn tells_copies(&mut self) -> Result<bool, DiskError> {
        self.file()?.tells_copies()
    }

    fn is_file(&self) -> bool {
        true
    }

    fn unlock(&mut self) {
        self.file = None;
    }
}

fn blob_of(contents: &VaultContents) -> Option<&[u8]> {
    match contents {
        VaultContents::Empty => None,
        VaultContents::Current(blob) | VaultContents::Copied(blob) => Some(blob),
    }
}
