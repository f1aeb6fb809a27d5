//! Which store may delete an object, when copies of one share a bucket and a key.
//!
//! A store knows only its own notes, so it takes the objects of any other for strays. Each object's name
//! therefore begins with a *tag* for the generation that wrote it. docs/protocol/objects.md has the rule.

use std::collections::BTreeSet;

use itertools::Itertools;
use kinfold_core::ObjectName;
use xxhash_rust::xxh3::xxh3_64;

use super::marker::text_of;
use super::{Client, Trouble};

pub(super) type Tag = [u8; 4];

/// All that a marker of 0.8.0 holds.
const OLD_MARKER: &str = "kinfold\n";

pub(super) fn tag(generation: u64) -> Tag {
    (xxh3_64(&generation.to_le_bytes()) as u32).to_le_bytes()
}

pub(super) fn name([a, b, c, d]: Tag, [e, f, g, h]: [u8; 4]) -> ObjectName {
    [a, b, c, d, e, f, g, h]
}

pub(super) fn tag_of(&[a, b, c, d, ..]: &ObjectName) -> Tag {
    [a, b, c, d]
}

pub(super) fn marker_text(generations: &[u64]) -> String {
    let tags = generations.iter().map(|it| hex::encode(tag(*it)) + "\n").unique();
    format!("kinfold owners\n{}", String::from_iter(tags))
}

impl Client {
    /// Has the bucket's owner spare the objects with this tag.
    pub(super) async fn enrol(&self, tag: Tag) -> Result<(), Trouble> {
        let folder = self.path("writers").join(hex::encode(tag));
        match self.all_under(&folder).await?[..] {
            [] => self.put_under(folder, OLD_MARKER).await.map(drop),
            _ => Ok(()),
        }
    }

    /// Those of `names` that a mailbox of `generation` may delete.
    pub(super) async fn own_of(
        &self,
        generation: u64,
        names: &[ObjectName],
    ) -> Result<Vec<ObjectName>, Trouble> {
        if names.is_empty() || self.has_mute_copy(tag(generation)).await? {
            return Ok(Vec::new());
        }
        if names.iter().all(|name| tag_of(name) == tag(generation)) {
            return Ok(names.to_vec());
        }
        let tags = self.tags_of_store(tag(generation)).await?;
        let (mut own, others): (Vec<_>, Vec<_>) =
            names.iter().partition(|name| tags.contains(&tag_of(name)));
        if !others.is_empty()
            && let Some(marker) = self.marker_of(generation, &tags).await?
        {
            let writers = self.all_under(&self.path("writers")).await?;
            let writers = writers.iter().filter_map(super::folder_of);
            let writers = BTreeSet::from_iter(writers.filter(|tag| !marker.lines().contains(tag)));
            own.extend(others.iter().filter(|it| !writers.contains(&*hex::encode(tag_of(it)))));
        }
        Ok(own)
    }

    /// The marker that makes `generation` an owner, whose store has these `tags`. Those in it are of the same store too.
    async fn marker_of(
        &self,
        generation: u64,
        tags: &BTreeSet<Tag>,
    ) -> Result<Option<String>, Trouble> {
        for marker in self.all_under(&self.path("markers")).await? {
            let text = text_of(self.objects().await?, &marker);
            let text = self.await_answer(&marker.location, text).await?;
            let is_owner = match &*text {
                // It names no owner, so it is that of the store which has not been copied since.
                OLD_MARKER => generation == 0,
                text => tags.iter().any(|tag| text.lines().contains(&&*hex::encode(tag))),
            };
            if is_owner {
                return Ok(Some(text));
            }
        }
        Ok(None)
    }
}
