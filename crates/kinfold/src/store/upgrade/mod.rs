//! All that reads or converts the files of 0.5.0, and the backups of PostgreSQL. All other files are today's.

mod fence;
mod import;
mod parting;
#[cfg(feature = "relay")]
pub(super) mod relay;
#[cfg(feature = "relay")]
pub(super) mod service;
mod sqlite;

pub(crate) use self::fence::Fenced;
pub(super) use self::import::Import;
pub(super) use self::parting::BORDER_FILE;
