//! The marker, which tells the relay's bucket from a wrong or unmounted one.

use std::time::Instant;

use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload};

use super::warrants::random;
use super::{ANSWER_WAIT, Client, Shared, TRANSFER_WAIT, Trouble, writers};

impl Client {
    /// Reads the marker, and so finds whether the bucket is up. A wrong or unmounted bucket lacks
    /// every object, and loses each that it is given.
    pub fn check(&self) -> Result<(), Trouble> {
        self.shared.runtime.block_on(self.find_marker())
    }

    pub(super) async fn find_marker(&self) -> Result<(), Trouble> {
        let Shared { marker, trouble, answer_wait, .. } = &*self.shared;
        let find = async {
            let (began, found) = (Instant::now(), self.read_marker().await?);
            *answer_wait.lock() =
                if began.elapsed() < ANSWER_WAIT { ANSWER_WAIT } else { TRANSFER_WAIT };
            self.require_twin(&found.location).await.map(|()| found)
        };
        let found = find.await;
        *trouble.lock() = found.clone().err();
        found.map(|found| *marker.lock() = Some(found))
    }

    async fn read_marker(&self) -> Result<ObjectMeta, Trouble> {
        let store = self.objects().await?;
        let known = self.shared.marker.lock().clone();
        // This costs a tenth of a listing.
        if let Some(known) = known {
            let is_there = async { Ok(text_of(store, &known).await.is_ok()) };
            if self.await_answer(&known.location, is_there).await? {
                return Ok(known);
            }
        }
        let markers = self.path("markers");
        let all: Vec<_> =
            self.await_answer(&markers, store.list(Some(&markers)).try_collect()).await?;
        let newest = all.into_iter().filter(super::is_relays).max_by_key(|it| it.last_modified);
        let newest = newest.ok_or(Trouble::Unmarked)?;
        self.await_answer(&newest.location, text_of(store, &newest)).await?;
        self.close_to_others().await;
        Ok(newest)
    }

    /// Marks a bucket that has no marker, as that of the store with these generations.
    pub fn mark_if_new(&self, generations: &[u64]) -> Result<(), Trouble> {
        match self.check() {
            Err(Trouble::Unmarked) => self.add_marker(generations).and_then(|()| self.check()),
            checked => checked,
        }
    }

    /// Gives the bucket and all objects in it to the store with these generations.
    pub fn take_over(&self, generations: &[u64]) -> Result<(), Trouble> {
        // Some servers make a bucket that is written to, so a mistyped one must show first.
        let list = |rest| self.shared.runtime.block_on(self.all_under(&self.path(rest)));
        let earlier = [list("markers")?, list("writers")?, list("stamps")?].concat();
        self.add_marker(generations)?;
        self.shared.runtime.block_on(self.remove(earlier.into_iter().map(|it| it.location)))?;
        self.check()
    }

    fn add_marker(&self, generations: &[u64]) -> Result<(), Trouble> {
        let text = writers::marker_text(generations);
        self.shared.runtime.block_on(self.put_under(self.path("markers"), text)).map(drop)
    }

    /// Returns its path and version. Each has its own key, because some servers stall on writes that race.
    pub(super) async fn put_under(
        &self,
        folder: Path,
        bytes: impl Into<PutPayload>,
    ) -> Result<(Path, Option<String>), Trouble> {
        let path = folder.join(format!("{:016x}", random()?));
        let put =
            self.within(TRANSFER_WAIT, self.objects().await?.put(&path, bytes.into())).await?;
        Ok((path, put.version))
    }
}

pub(super) async fn text_of(
    store: &dyn ObjectStore,
    marker: &ObjectMeta,
) -> object_store::Result<String> {
    let bytes = store.get(&marker.location).await?.bytes().await?;
    Ok(String::from_utf8_lossy(&bytes).into())
}
