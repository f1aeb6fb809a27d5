//! Reading what a service on PostgreSQL has left: the backup of 0.8.0 or 0.9.0, and its partitions' generations.
//!
//! | File | Job |
//! | --- | --- |
//! | `backup.rs` | The file's records, and the rows of tables in them |
//! | `partition.rs` | One partition's mailboxes, as a depot that is only read |
//! | `claim.sql` | What the operator runs on each old cell |
//! | `generations.rs` | What `psql` prints of that |

mod backup;
#[cfg(any(test, feature = "fuzzing"))]
pub(in crate::store) mod fuzzing;
mod generations;
mod partition;

pub(crate) use self::backup::{OldBackup, OldPartition};
pub(crate) use self::generations::{Generations, claim_sql};
