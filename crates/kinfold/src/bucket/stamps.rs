//! Sharing a bucket with a block-level copy that runs 0.9.0, which knows no warrants.
//!
//! Before each object, such a relay notes a *stamp* in its data folder and leaves it in the bucket. It deletes nothing
//! while the bucket has a stamp that its folder lacks. A later relay does the same, and leaves one stamp that no folder has.

use std::path::Path;

use object_store::ObjectStoreExt;

use super::warrants::random;
use super::writers::Tag;
use super::{Client, TRANSFER_WAIT, Trouble, User};

/// The run of that one stamp.
const LATER_RUN: &str = "later";

/// One run of a relay, and how many objects that had written.
pub(crate) struct Stamp {
    run: String,
    count: u64,
}

impl Stamp {
    /// The last of each run that 0.9.0 has noted in the folder `data`. If they cannot be read, objects are only kept.
    pub fn all_in(data: &Path) -> Vec<Self> {
        let text = std::fs::read_to_string(data.join("stamps")).unwrap_or_default();
        text.lines().filter_map(Self::parse).collect()
    }

    fn parse(text: &str) -> Option<Self> {
        let (run, count) = text.rsplit_once('.')?;
        Some(Self { run: run.into(), count: count.parse().ok()? })
    }
}

impl Client {
    /// Has a copy that runs 0.9.0 spare the objects with this tag.
    pub(super) async fn leave_stamp(&self, tag: Tag) -> Result<(), Trouble> {
        if matches!(*self.user, User::Separate(_))
            && self.stamps(tag).await?.iter().all(|it| it.run != LATER_RUN)
        {
            let path = self.stamps_path(tag).join(format!("{:016x}.{LATER_RUN}.0", random()?));
            self.within(TRANSFER_WAIT, self.objects().await?.put(&path, "".into())).await?;
        }
        Ok(())
    }

    /// Whether a copy that runs 0.9.0, and so cannot object, has written an object with this tag.
    pub(super) async fn has_mute_copy(&self, tag: Tag) -> Result<bool, Trouble> {
        let User::Separate(own) = &*self.user else { return Ok(false) };
        let is_own = |it: &Stamp| own.iter().any(|own| own.run == it.run && own.count >= it.count);
        Ok(self.stamps(tag).await?.iter().any(|it| it.run != LATER_RUN && !is_own(it)))
    }

    async fn stamps(&self, tag: Tag) -> Result<Vec<Stamp>, Trouble> {
        let all = self.all_under(&self.stamps_path(tag)).await?;
        let stamps = all.iter().filter_map(|it| it.location.filename()?.split_once('.'));
        Ok(stamps.filter_map(|(_, stamp)| Stamp::parse(stamp)).collect())
    }

    fn stamps_path(&self, tag: Tag) -> object_store::path::Path {
        self.path("stamps").join(hex::encode(tag))
    }
}
