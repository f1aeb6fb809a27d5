//! The words that the relays of cells leave for each other in the bucket.
//!
//! Twins pass on only the place of a body that lies in an object. So they must have the same bucket: if each had marked
//! a folder of its own, a confirmed photo would be on one disk. And an object outlives the disk that wrote it. So the
//! bucket keeps which disks have met, where a copy of a disk cannot take it along.

use std::collections::BTreeSet;

use hex::FromHex;
use kinfold_core::layout::{Layout, Stage};
use kinfold_core::{Bucket, Cell, Hash};
use object_store::path::Path;

use super::writers::{Tag, tag};
use super::{Client, Trouble, User};

/// The last layout for which the bucket had a former cell's word, and whether a request is under way.
#[derive(Default)]
pub(super) struct MoveWord {
    found: Option<Hash>,
    is_asking: bool,
}

impl Client {
    /// Only the places of bodies move, so the former cell leaves a word that the new one must find. This never waits:
    /// it says whether the word is known to be there, and if not, begins to leave it or to look for it.
    pub fn has_word_of_move(&self, layout: &Layout, cell: Cell) -> Option<bool> {
        let moving = layout.moving().filter(|it| it.stage == Stage::Copying)?;
        let (is_former, digest) = (moving.partner_of(cell)? == moving.to, layout.digest());
        let mut word = self.shared.move_word.lock();
        if word.found != Some(digest) && !std::mem::replace(&mut word.is_asking, true) {
            let (client, folder) = (self.clone(), self.path("moves").join(hex::encode(digest.0)));
            self.shared.runtime.spawn(async move {
                let is_there = match is_former {
                    true => client.is_up() && client.put_under(folder, "kinfold\n").await.is_ok(),
                    false => client.all_under(&folder).await.is_ok_and(|all| !all.is_empty()),
                };
                let found = is_there.then_some(digest);
                *client.shared.move_word.lock() = MoveWord { found, is_asking: false };
            });
        }
        Some(word.found == Some(digest))
    }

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

    /// Leaves word that the disk of `generation` has met those `others`, unless the bucket has that.
    pub(super) async fn note_met(&self, generation: u64, others: &[u64]) -> Result<(), Trouble> {
        let known = self.meetings().await?;
        for other in others {
            let mut pair = [tag(generation), tag(*other)];
            pair.sort_unstable();
            if !known.contains(&pair) {
                let folder = self.path("twins/met").join(pair.map(hex::encode).join("."));
                self.put_under(folder, "kinfold\n").await?;
            }
        }
        self.find_marker().await
    }

    /// The tags of all disks that a chain of meetings joins to the one with this tag.
    pub(super) async fn tags_of_store(&self, own: Tag) -> Result<BTreeSet<Tag>, Trouble> {
        let mut tags = BTreeSet::from([own]);
        if matches!(*self.user, User::Twin(..)) {
            let meetings = self.meetings().await?;
            while let Some(pair) =
                meetings.iter().find(|[one, other]| tags.contains(one) != tags.contains(other))
            {
                tags.extend(pair);
            }
        }
        Ok(tags)
    }

    async fn meetings(&self) -> Result<BTreeSet<[Tag; 2]>, Trouble> {
        let words = self.all_under(&self.path("twins/met")).await?;
        let pairs = words.iter().filter_map(|word| {
            let (one, other) = super::folder_of(word)?.split_once('.')?;
            Some([Tag::from_hex(one).ok()?, Tag::from_hex(other).ok()?])
        });
        Ok(pairs.collect())
    }
}
