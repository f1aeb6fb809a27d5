//! Where the [`Warrant`]s lie, and the count of their waits. The core has the rule.

use futures_util::{StreamExt, TryStreamExt, stream};
use kinfold_core::{JournalId, ObjectName, Warrant};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};

use super::{Client, TRANSFER_WAIT, Trouble};

/// So many warrants are written at once.
const PUTS_MAX: usize = 16;

impl Client {
    pub(super) async fn list_warrants(
        &self,
        of: Option<JournalId>,
    ) -> Result<Vec<Warrant>, Trouble> {
        let folder = of.iter().fold(self.path("warrants"), |all, id| all.join(id.to_string()));
        let warrants = self.all_under(&folder).await?.iter().filter_map(warrant_at).collect();
        self.find_marker().await.map(|()| warrants)
    }

    pub(super) async fn leave_warrants(
        &self,
        journal: JournalId,
        objects: &[ObjectName],
    ) -> Result<(), Trouble> {
        let leave = async |&object| {
            let path = self.warrant_path(&Warrant { journal, object, number: random()? });
            self.within(TRANSFER_WAIT, self.objects().await?.put(&path, "".into())).await.map(drop)
        };
        stream::iter(objects).map(leave).buffer_unordered(PUTS_MAX).try_collect().await
    }

    pub(super) fn warrant_path(&self, Warrant { journal, object, number }: &Warrant) -> Path {
        self.path(&format!("warrants/{journal}/{}.{number:016x}", hex::encode(object)))
    }

    pub(super) async fn read_waits(&self) -> Result<Vec<(u64, Vec<u8>)>, Trouble> {
        let (store, mut all) = (self.objects().await?, Vec::new());
        for listed in self.all_under(&self.path("waits")).await? {
            let Some(number) = listed.location.filename().and_then(number_in) else { continue };
            let read = async {
                match store.get(&listed.location).await {
                    // Another relay has replaced it since the listing.
                    Err(object_store::Error::NotFound { .. }) => Ok(Vec::new()),
                    answer => Ok(answer?.bytes().await?.into()),
                }
            };
            all.push((number, self.within(TRANSFER_WAIT, read).await?));
        }
        Ok(all)
    }

    pub(super) fn waits_path(&self, number: u64) -> Path {
        self.path(&format!("waits/{number:016x}"))
    }
}

pub(super) fn random() -> Result<u64, Trouble> {
    getrandom::u64().map_err(|error| Trouble::Down(error.to_string()))
}

fn warrant_at(listed: &ObjectMeta) -> Option<Warrant> {
    let mut parts = listed.location.as_ref().rsplit('/');
    let (object, number) = parts.next()?.split_once('.')?;
    let (object, number) = (hex::FromHex::from_hex(object).ok()?, number_in(number)?);
    Some(Warrant { journal: parts.next()?.parse().ok()?, object, number })
}

/// The number in a name that a relay has drawn at random.
pub(super) fn number_in(name: &str) -> Option<u64> {
    hex::FromHex::from_hex(name).ok().map(u64::from_be_bytes)
}
