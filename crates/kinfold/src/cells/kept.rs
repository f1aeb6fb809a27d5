//! The files in which a relay keeps the highest layout that it has met, and its pledge to commands.
//!
//! One is in its data folder, so an old `layout.toml` that is copied over its own takes nothing back. It also rewrites
//! `layout.toml`, so that an emptied disk starts under the present layout.

use std::path::PathBuf;

use kinfold_core::PeerKey;
use kinfold_core::layout::Kept;

use super::{CellsOptions, load_layout, save_layout};
use crate::{RelayOptions, Result, files};

const KEPT: &str = "kept-layout.toml";

pub struct KeptFiles {
    given: PathBuf,
    in_data: PathBuf,
}

impl KeptFiles {
    pub fn of(cells: &CellsOptions, relay: &RelayOptions) -> Self {
        Self { given: cells.layout_file.clone(), in_data: relay.data.join(KEPT) }
    }

    /// A file in the data folder that is damaged, or of another signer, is as good as none.
    pub fn load(&self, service: PeerKey) -> Result<Kept> {
        let given = load_layout(&self.given, service)?;
        let kept = self.in_data.exists().then(|| files::read_toml::<Kept>(&self.in_data));
        let kept = kept.and_then(|it| {
            it.inspect_err(|error| tracing::warn!(%error, "going by the given layout")).ok()
        });
        let is_ours =
            |it: &Kept| (it.layout.service(), it.layout.signer()) == (service, given.signer());
        let mut kept = kept.filter(is_ours).unwrap_or_else(|| Kept::new(given.clone()));
        kept.meet(&given);
        Ok(kept)
    }

    /// It is durable on return.
    pub fn save(&self, kept: &Kept) -> Result<()> {
        files::replace(&self.in_data, &files::to_toml(kept)?)?;
        if let Err(error) = save_layout(&self.given, &kept.layout) {
            tracing::warn!(%error, "give this relay the present layout before it starts on an empty disk");
        }
        Ok(())
    }
}
