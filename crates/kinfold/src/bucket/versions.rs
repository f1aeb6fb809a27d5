//! Finding out whether a bucket keeps what is deleted from it.

use std::time::{Duration, Instant};

use object_store::GetOptions;

use super::{Client, TRANSFER_WAIT, Trouble};

/// Its owner can turn versioning on or off at any time.
const VERDICT_AGE_MAX: Duration = Duration::from_secs(60);

impl Client {
    /// Fails if a deleted identity's values would stay in the bucket.
    pub(super) async fn require_erasure(&self) -> Result<(), Trouble> {
        let options = &self.shared.options;
        if options.folder.is_some() || options.versions_expire {
            return Ok(());
        }
        let mut verdict = self.shared.keeps_versions.lock().await;
        let keeps = match verdict.filter(|(_, at)| at.elapsed() < VERDICT_AGE_MAX) {
            Some((keeps, _)) => keeps,
            None => verdict.insert((self.keeps_a_probe().await?, Instant::now())).0,
        };
        if keeps { Err(Trouble::Versioned) } else { Ok(()) }
    }

    /// Some servers name a version though they keep none, so it asks for that one after the delete.
    async fn keeps_a_probe(&self) -> Result<bool, Trouble> {
        let (store, probes) = (self.objects().await?, self.path("probes"));
        // A crash or a refused delete has left these. Another relay's verdict does not need its own.
        self.remove(self.all_under(&probes).await?.into_iter().map(|it| it.location)).await?;
        let (path, version) = self.put_under(probes, "kinfold\n").await?;
        self.remove([path.clone()].into_iter()).await?;
        if version.as_deref().is_none_or(|it| it == "null") {
            return Ok(false);
        }
        let read = async {
            match store.get_opts(&path, GetOptions::new().with_version(version)).await {
                // A key need not have the right to read old versions.
                Ok(_) | Err(object_store::Error::PermissionDenied { .. }) => Ok(true),
                Err(object_store::Error::NotFound { .. }) => Ok(false),
                Err(error) if super::trouble::is_not_implemented(&error) => Ok(false),
                Err(error) => Err(error),
            }
        };
        self.within(TRANSFER_WAIT, read).await
    }
}
