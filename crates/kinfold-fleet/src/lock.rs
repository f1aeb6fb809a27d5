//! The lock that keeps a second run or service out of a folder.

use std::fs::{File, TryLockError};

/// Held until it is dropped.
pub struct Lock(File);

impl Lock {
    pub fn take(file: File) -> Result<Self, TryLockError> {
        file.try_lock()?;
        Ok(Self(file))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // A child that another thread is spawning shares the descriptor, and would keep the lock.
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_though_its_descriptor_is_still_shared() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let first = Lock::take(file.reopen().unwrap()).unwrap();
        let _a_childs = first.0.try_clone().unwrap();
        assert!(Lock::take(file.reopen().unwrap()).is_err());
        drop(first);
        assert!(Lock::take(file.reopen().unwrap()).is_ok());
    }
}
