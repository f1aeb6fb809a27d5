//! All that reads or converts the files of 0.5.0. Later releases have today's files.

mod fence;
mod import;
mod parting;
#[cfg(feature = "relay")]
pub(super) mod relay;
mod sqlite;

pub(crate) use self::fence::Fenced;
pub(super) use self::import::Import;
pub(super) use self::parting::BORDER_FILE;
