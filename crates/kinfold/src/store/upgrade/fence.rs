//! Shutting 0.5.0 out of a home, before the files of its store stop counting.
//!
//! If it could still open the vault, it would find no store and begin a second. Loading the library's
//! vault raises its file's format, which 0.5.0 refuses. An app's own vault has no such file, so its blob
//! gets a prefix that 0.5.0 takes for a later format. The node's next write replaces all of it.

use kinfold_core::{DiskError, Vault, VaultContents};
use zeroize::Zeroizing;

/// No format of the vault's contents starts like these.
const FENCED: &[u8] = b"\x7fcurrent";
const FENCED_COPY: &[u8] = b"\x7fcopied";

/// A vault that may have been fenced, and gives its blob as it was.
pub struct Fenced {
    vault: Box<dyn Vault>,
    /// What was loaded before the node asked. The vault is not asked twice.
    loaded: Option<VaultContents>,
}

impl Fenced {
    pub fn new(vault: Box<dyn Vault>) -> Self {
        Self { vault, loaded: None }
    }

    /// Makes 0.5.0 refuse the vault.
    pub fn fence(mut self) -> Result<Self, DiskError> {
        let contents = self.load()?;
        let parts = match &contents {
            VaultContents::Current(blob) if !self.vault.is_file() => Some([FENCED, blob]),
            VaultContents::Copied(blob) if !self.vault.is_file() => Some([FENCED_COPY, blob]),
            _ => None,
        };
        parts.map_or(Ok(()), |parts| self.vault.store(&Zeroizing::new(parts.concat())))?;
        Ok(Self { loaded: Some(contents), ..self })
    }
}

impl Vault for Fenced {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        let (mut blob, mut is_copy) =
            match self.loaded.take().map_or_else(|| self.vault.load(), Ok)? {
                VaultContents::Empty => return Ok(VaultContents::Empty),
                VaultContents::Current(blob) => (blob, false),
                VaultContents::Copied(blob) => (blob, true),
            };
        if let Some(prefix) = [FENCED, FENCED_COPY].into_iter().find(|it| blob.starts_with(it)) {
            blob = Zeroizing::new(blob)[prefix.len()..].to_vec();
            is_copy |= prefix == FENCED_COPY;
        }
        Ok(if is_copy { VaultContents::Copied(blob) } else { VaultContents::Current(blob) })
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        self.loaded = None;
        self.vault.store(blob)
    }

    fn room_bytes(&self) -> usize {
        self.vault.room_bytes()
    }

    fn append(&mut self, entry: &[u8]) -> Result<(), DiskError> {
        self.vault.append(entry)
    }

    fn tells_copies(&mut self) -> Result<bool, DiskError> {
        self.vault.tells_copies()
    }
}
