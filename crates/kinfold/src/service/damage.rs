//! What a database has said of damage to its own files.

use tokio::sync::watch;
use tokio_postgres::error::DbError;

/// The codes of corrupt data or indexes, of other internal errors, and of files that cannot be read or are gone.
const CODES: [&str; 3] = ["XX", "58030", "58P01"];

/// That of one copy: how many requests it has failed, and the server's words for the last.
#[derive(Clone, Default)]
pub struct Damage(watch::Sender<(u64, String)>);

impl Damage {
    /// Takes any error of the copy with this `label`.
    pub fn note(&self, label: &str, error: &DbError) {
        if CODES.iter().any(|code| error.code().code().starts_with(code)) {
            self.0.send_modify(|(count, words)| {
                *count += 1;
                if std::mem::replace(words, error.message().into()) != *words {
                    tracing::error!(copy = label, error = words, "a copy of the cell is damaged");
                }
            });
        }
    }

    pub fn count(&self) -> u64 {
        self.0.borrow().0
    }

    /// Waits until there are more than `count`, and returns the new count with the last words.
    pub async fn after(&self, count: u64) -> (u64, String) {
        self.0
            .subscribe()
            .wait_for(|it| it.0 > count)
            .await
            .map(|it| it.clone())
            .unwrap_or_default()
    }
}
