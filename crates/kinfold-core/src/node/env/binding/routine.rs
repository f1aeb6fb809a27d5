//! The changes to a record that saves, receipts and views make.
//!
//! None of them touches a seat, a key or a closing. So their commit need not look at any other record.

use super::OpenVault;
use crate::node::env::stretches::Stretch;
use crate::{Head, JournalId, LogId, Result};

impl OpenVault {
    /// Notes a write that is still to be signed.
    pub fn note_write(&mut self, id: JournalId, write: Stretch, key: (&str, &str)) -> Result<()> {
        self.change_record(id).map(|record| record.note_write(write, key.0, key.1))
    }

    /// Notes the last position that this device has shown of each of its own forks.
    pub fn note_settled(&mut self, id: JournalId, ends: &[(LogId, u64)]) -> Result<()> {
        self.change_record(id).map(|record| record.device_mut().settle_writes(ends))
    }

    /// Notes the new tip of one of this device's logs.
    pub fn note_written(&mut self, id: JournalId, tip: Head) -> Result<()> {
        self.change_record(id).map(|record| record.device_mut().extend_log(tip))
    }

    /// Returns the version for a statement that is made with this `chain` of commits.
    pub fn note_statement(&mut self, id: JournalId, chain: u64) -> Result<u64> {
        self.change_record(id).map(|record| record.speak(chain))
    }

    /// Notes the heads that a receipt names.
    pub fn note_held(&mut self, id: JournalId, heads: &[Head]) -> Result<()> {
        self.change_record(id).map(|record| record.guardian_mut().vouch(heads))
    }

    /// Notes a view: its settled heads, and its chain of commits.
    pub fn note_shown(&mut self, id: JournalId, shown: Vec<Head>, chain: u64) -> Result<()> {
        self.change_record(id).map(|record| record.show(shown, chain))
    }
}
