//! Each cell's note of what the others hold, for a relay that starts while one of those is out of reach.

use std::sync::atomic::Ordering::Relaxed;

use super::session::Session;
use super::watch::Watch;
use crate::Result;

/// A note is replaced once it is off by more than one part in so many.
const PRECISION: i64 = 64;

impl Watch<'_> {
    /// Notes the size of each other cell that is in reach, and takes that of each that has never been from the `notes`.
    pub(super) async fn exchange_sizes(
        &self,
        session: &mut Session,
        notes: &[(String, i64)],
    ) -> Result<()> {
        for other in self.store.cells.iter().filter(|it| it.copies.cell != self.cell.copies.cell) {
            let name = &other.copies.cell;
            let noted_bytes = notes.iter().find(|it| it.0 == *name).map_or(0, |it| it.1);
            let held_bytes = {
                let mut seen = other.seen.lock();
                if seen.clock.is_none() {
                    let before = std::mem::replace(&mut seen.held_bytes, noted_bytes);
                    self.store.held_bytes.fetch_add(noted_bytes - before, Relaxed);
                }
                seen.held_bytes
            };
            if other.link().is_ok()
                && (held_bytes - noted_bytes).abs() > held_bytes.abs() / PRECISION
            {
                let sql = "insert into sizes values ($1, $2) on conflict (cell) do update set held_bytes = $2";
                session.rows(sql, &[name, &held_bytes]).await?;
            }
        }
        Ok(())
    }
}
