//! What the protocol asks of a disk: a store for the data folder, and a vault.

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// Keys from a first to a last.
pub type KeyRange = std::ops::RangeInclusive<Vec<u8>>;

/// Is shown a key and its value, and says whether it wants the next.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> bool + 'a;

/// An ordered map of bytes with atomic, durable commits.
///
/// Reads see uncommitted writes. Dropping a store discards them. A read returns what was written
/// or fails with [`DiskError::Damaged`]: it never returns other bytes, and never misses a row.
/// Keys are at most 2 KiB and values at most 1 MiB. After any error the node is dropped and the
/// store opened again, so a failed sync is never retried.
pub trait Store: Send {
    /// The value of `key`.
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError>;

    /// The first `count` rows with `from <= key < to`, in order.
    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError>;

    /// Shows `visit` the rows with `from <= key < to`, in order, until it returns false.
    fn visit(&mut self, from: &[u8], to: &[u8], visit: &mut Visitor) -> Result<(), DiskError> {
        let mut from = from.to_vec();
        while let Some((key, value)) = self.scan(&from, to, 1)?.pop()
            && visit(&key, &value)
        {
            from = key;
            from.push(0);
        }
        Ok(())
    }

    /// The same, but it stops before rows that it would have to wait for, and then returns false.
    fn visit_at_hand(
        &mut self,
        from: &[u8],
        to: &[u8],
        visit: &mut Visitor,
    ) -> Result<bool, DiskError> {
        Ok(self.is_resident() && self.visit(from, to, visit).map(|()| true)?)
    }

    /// Whether every row can be read without waiting for the disk.
    fn is_resident(&self) -> bool {
        false
    }

    /// The memory that dropping it would free.
    fn memory_bytes(&self) -> usize {
        0
    }

    /// Sets the value of `key`.
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError>;

    /// Removes the rows with `from <= key < to`.
    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError>;

    /// Makes every write since the last commit survive a power loss, all or none.
    fn commit(&mut self) -> Result<(), DiskError>;

    /// Commits without a sync, if it can return a **redo** of at most `bytes_max`: bytes from which
    /// it can make that commit again. Otherwise it commits as usual.
    ///
    /// A power loss may take the last such commits, until a [`sync`](Self::sync) or the next usual
    /// commit that writes something.
    fn commit_unsynced(&mut self, _bytes_max: usize) -> Result<Option<Vec<u8>>, DiskError> {
        self.commit().map(|()| None)
    }

    /// Makes an unsynced commit again, if the store is just as it was before that commit. Any other
    /// store stays as it is. It is given its redos in order as it opens, also if it is damaged.
    fn redo(&mut self, _redo: &[u8]) -> Result<(), DiskError> {
        Ok(())
    }

    /// Makes the unsynced commits survive a power loss, with those whose redos it was given.
    fn sync(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Discards uncommitted writes, and deletes rows that cannot be read, as a write for the next
    /// commit. Returns ranges that include all of those, or `None` if it knows of no damage.
    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError>;

    /// Whether a salvage has **set aside** rows: their reads failed, and may work again some day.
    fn has_set_aside(&mut self) -> Result<bool, DiskError> {
        Ok(false)
    }

    /// Some of those that can be read now, as they were then. They are not put back. `None` ends one
    /// try of them all: the store then forgets those that it has returned, and may commit.
    fn regain(&mut self) -> Result<Option<Vec<Row>>, DiskError> {
        Ok(None)
    }

    /// Frees the room of the rows that are set aside, and may commit.
    fn give_up_set_aside(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Has the next reads come from the disk and not from memory, and checks the bytes that no read
    /// reaches. It mends those if it can, and commits nothing.
    fn recheck(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Commits, and does a short step of giving back the room of deleted and replaced values. Once
    /// it says that it is done, none of their bytes is left in its files.
    fn tidy(&mut self) -> Result<bool, DiskError> {
        self.commit().map(|()| true)
    }
}

/// One small secret blob that the platform keeps out of backups.
pub trait Vault: Send {
    /// The blob that was stored last, with all that was appended to it.
    fn load(&mut self) -> Result<VaultContents, DiskError>;

    /// Replaces the blob atomically, and returns once that survives a power loss.
    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError>;

    /// The longest entry that [`append`](Self::append) would take now. A vault needs neither call:
    /// they only make small changes cheaper.
    fn room_bytes(&self) -> usize {
        0
    }

    /// Adds `entry` to the end of the blob atomically, and returns once that survives a power loss.
    fn append(&mut self, _entry: &[u8]) -> Result<(), DiskError> {
        Err(DiskError::Full)
    }

    /// Whether the vault could notice being put back from a copy, where it lies now (R15). If not, the
    /// phone takes no new seat.
    fn tells_copies(&mut self) -> Result<bool, DiskError> {
        Ok(true)
    }

    /// Whether the blob goes into the library's own file, which flushes the drive. After a write to
    /// any other vault, the phone flushes the drive itself.
    fn is_file(&self) -> bool {
        false
    }

    /// Lets go of its file locks until the next [`load`](Self::load). Another process may use the
    /// vault meanwhile.
    fn unlock(&mut self) {}
}

/// What a vault holds when it is opened.
pub enum VaultContents {
    /// Nothing was ever stored.
    Empty,
    /// The newest blob.
    Current(Vec<u8>),
    /// A blob that was put back from a copy, so it may not be the newest. Its seats are lost.
    Copied(Vec<u8>),
}

/// Why a store or vault failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum DiskError {
    /// There is no room.
    #[error("the disk is full")]
    Full,
    /// Stored bytes changed or vanished.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// Another process, or another handle in this one, has the named folder open.
    #[error("{0} is in use by another process")]
    InUse(String),
    /// Anything else, such as a failed sync or a locked phone.
    #[error("the disk failed: {0}")]
    Failed(String),
}
