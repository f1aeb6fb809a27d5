//! The cells' note that the service has marked its bucket.

use super::Postgres;
use super::session::column;
use crate::Result;

impl Postgres {
    /// Makes the note, and says whether it is new. Of callers that race, only one hears that it is.
    pub(crate) fn note_marked(&self) -> Result<bool> {
        let sql =
            "with changed as (update cell set has_marked = true where not has_marked returning 1)
            select exists(select from changed), end_commit_1($1, $2, 0, 0)";
        for cell in &self.shared.cells {
            if !column::<bool>(&self.shared.wait(cell.call(sql, &[]))?, 0)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
