//! Reading what a service on PostgreSQL has left: the backup of 0.8.0 or 0.9.0.
//!
//! | File | Job |
//! | --- | --- |
//! | `backup.rs` | The file's records, and the rows of tables in them |
//! | `partition.rs` | One partition's mailboxes, as a depot that is only read |

mod backup;
#[cfg(any(test, feature = "fuzzing"))]
pub(in crate::store) mod fuzzing;
mod partition;

pub(crate) use self::backup::{OldBackup, OldPartition};
