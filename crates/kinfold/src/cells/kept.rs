//! The files in which a relay keeps the highest layout that it has met, and its pledge to commands.
//!
//! One is in its data folder, so an old `layout.toml` that is copied over its own takes nothing back. It also rewrites
//! `layout.toml`, so that an emptied disk starts under the present layout.

use std::path::{Path, PathBuf};

use kinfold_core::PeerKey;
use kinfold_core::layout::Kept;

use super::{CellsOptions, load_layout, save_layout};
use crate::{RelayOptions, Result, files};

const KEPT: &str = "kept-layout.toml";

pub struct KeptFiles {
    given: PathBuf,
    data: PathBuf,
}

impl KeptFiles {
    pub fn of(cells: &CellsOptions, relay: &RelayOptions) -> Self {
        Self { given: cells.layout_file.clone(), data: relay.data.clone() }
    }

    /// A file in the data folder that is damaged is as good as none. So is one of another signer, but only a relay that
    /// holds no mailboxes [opens](super::mark) such a folder.
    pub fn load(&self, service: PeerKey) -> Result<Kept> {
        let (given, kept) = (load_layout(&self.given, service)?, read(&self.data));
        let is_ours =
            |it: &Kept| (it.layout.service(), it.layout.signer()) == (service, given.signer());
        let mut kept = kept.filter(is_ours).unwrap_or_else(|| Kept::new(given.clone()));
        kept.meet(&given);
        Ok(kept)
    }

    /// It is durable on return. The given file gets the layout even if the data folder's disk is full.
    pub fn save(&self, kept: &Kept) -> Result<()> {
        let saved = files::replace(&self.data.join(KEPT), &files::to_toml(kept)?);
        if let Err(error) = save_layout(&self.given, &kept.layout) {
            tracing::warn!(%error, "give this relay the present layout before it starts on an empty disk");
        }
        saved
    }
}

/// What the folder `data` has kept.
pub(super) fn read(data: &Path) -> Option<Kept> {
    let path = Some(data.join(KEPT)).filter(|it| it.exists())?;
    let kept = files::read_toml(&path);
    kept.inspect_err(|error| tracing::warn!(%error, "going by the given layout")).ok()
}
