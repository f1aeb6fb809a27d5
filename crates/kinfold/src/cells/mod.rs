//! A service of cells, as its operator sees it: the settings, `init`, `status`, moves, backups and imports.
//!
//! The relays' own side is in `relay/between/`, and the rules are in the core.

mod backup;
pub(crate) mod bans;
mod clerks;
mod commands;
mod description;
mod giving;
pub(crate) mod greeting;
mod import;
mod init;
pub(crate) mod kept;
pub(crate) mod mark;
mod options;
mod state;
mod status;

use std::path::Path;

use kinfold_core::PeerKey;
use kinfold_core::crypto::SigningSecret;
use kinfold_core::layout::Layout;

pub use self::backup::Restored;
pub(crate) use self::commands::Obedience;
pub use self::description::{DescribedRelay, Description, LocalRelay, merge_settings};
pub use self::giving::Giver;
pub use self::import::{Import, ImportNews, Imported, LeftBehind};
pub use self::options::CellsOptions;
pub use self::state::CellState;
pub use self::status::{Operator, PeerStatus, RelayReport, RelayStatus};
use crate::{Error, Result, files};

/// The names that `init` gives its files.
const SERVICE_KEY: &str = "service.key";
const LAYOUT_KEY: &str = "layout.key";
const LAYOUT: &str = "layout.toml";
const UNFINISHED: &str = "unfinished-change";
/// The key that a relay proves to the others. [`Description::init`] makes it once, and it leaves with the folder.
pub const OWN_KEY: &str = "own.key";
/// A relay's settings, in the folder that [`Description::init`] makes for it.
pub const SETTINGS: &str = "relay.toml";
/// The file there that says that the relay's cell has never held anything.
pub const NEW_CELL: &str = "new-cell";

/// Reads a layout, which must be one of the service whose key is `service`.
fn load_layout(path: &Path, service: PeerKey) -> Result<Layout> {
    let layout: Layout = files::read_toml(path)?;
    if layout.service() != service {
        let (path, theirs) = (path.display(), layout.service());
        return Err(Error::Invalid(format!(
            "{path} is of the service {theirs:.16}, but the service's key here is {service:.16}"
        )));
    }
    Ok(layout)
}

/// Writes a layout, unless the file has that one or a later one.
fn save_layout(path: &Path, layout: &Layout) -> Result<()> {
    if files::read_toml::<Layout>(path).is_ok_and(|it| it == *layout || it.is_later_than(layout)) {
        return Ok(());
    }
    let heading = "# `kinfold service` has signed this file. Any change makes it void.\n";
    files::replace(path, &(heading.to_owned() + &files::to_toml(layout)?))
}

/// Opens a key that only `init` may make.
pub(crate) fn open_given_key(path: &Path) -> Result<SigningSecret> {
    if !path.exists() {
        let why = "`kinfold service init` makes it only once, and the relay needs a copy";
        return Err(Error::Invalid(format!("{} is missing: {why}", path.display())));
    }
    files::open_key_file(path)
}
