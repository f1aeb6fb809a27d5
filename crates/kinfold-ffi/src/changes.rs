//! Asking what has changed, and what is still pending.

use kinfold::{ChangeToken, Changes, Entry, Key, Scope};

use crate::error::Result;
use crate::names::{Count, parse};
use crate::phone::Phone;

uniffi::custom_type!(ChangeToken, String, {
    remote,
    lower: |token| token.to_string(),
    try_lift: |text| Ok(parse(&text)?),
});

/// One page of what has changed since a token.
#[uniffi::remote(Record)]
pub struct Changes {
    /// The keys to read again, of all contexts. No list means all of them: forget what was read before.
    pub keys: Option<Vec<Key>>,
    /// Store it once those keys are read, and pass it to the next call.
    pub token: ChangeToken,
    /// Whether the next call has more keys already.
    pub more: bool,
    /// What `may_be_outdated` now is in every version. No key is listed for that alone.
    pub may_be_outdated: bool,
}

/// One page of the keys that have a save which is not acknowledged.
#[derive(uniffi::Record)]
pub struct PendingPage {
    /// A pending delete is a key with no versions.
    pub entries: Vec<Entry>,
    /// Pass it as `after` to go on. There is none at the end.
    pub next: Option<String>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Up to `count` keys whose values or save states may differ from those at the token `since`.
    /// It costs what has changed. Read the keys after this call.
    #[uniffi::method(default(since = None, count = 1000))]
    pub async fn changes(&self, since: Option<ChangeToken>, count: u32) -> Result<Changes> {
        Ok(self.0.changes(since.as_ref(), count as Count).await?)
    }

    /// Like `list`, but only keys with a pending or orphaned save. It costs what is pending.
    #[uniffi::method(default(context = "", prefix = "", after = None, count = 1000))]
    pub async fn list_pending(
        &self,
        context: String,
        prefix: String,
        after: Option<String>,
        count: u32,
    ) -> Result<PendingPage> {
        let (prefix, count) = (Key::new(context, prefix), count as Count);
        let (entries, next) =
            self.0.list_pending(&prefix, after.as_deref(), count, Scope::Latest).await?;
        Ok(PendingPage { entries, next })
    }
}
