//! Making sure that the relays of a cell have the same bucket.
//!
//! Twins pass on only the place of a body that lies in an object. So if each had marked a folder of its own, a
//! confirmed photo would be on one disk.

use std::collections::BTreeSet;

use object_store::path::Path;

use super::{Client, Trouble, User};

impl Client {
    /// On a relay of a cell, fails until a twin has left its word in the bucket that has this `marker`.
    pub(super) async fn require_twin(&self, marker: &Path) -> Result<(), Trouble> {
        let User::Twin(cell, site) = *self.user else { return Ok(()) };
        if self.shared.marker_of_cell.lock().as_ref() == Some(marker) {
            return Ok(());
        }
        let (folder, own) = (self.path(&format!("twins/{cell}")), site.index().to_string());
        let words = self.all_under(&folder).await?;
        let mut sites = BTreeSet::from_iter(words.iter().filter_map(super::folder_of));
        if !sites.remove(&*own) {
            self.put_under(folder.join(own), "kinfold\n").await?;
        }
        if sites.is_empty() {
            return Err(Trouble::Unshared);
        }
        *self.shared.marker_of_cell.lock() = Some(marker.clone());
        Ok(())
    }
}
