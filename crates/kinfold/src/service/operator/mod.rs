//! What an operator does to a service's cells. Relays may run meanwhile, and a command that is killed can be run again.

mod backup;
mod founding;
mod held;
mod lists;
mod members;
mod mending;
#[cfg(test)]
mod model;
mod moving;
mod status;
mod unnamed;

use std::time::{Duration, Instant};

use kinfold_core::PeerKey;

pub use self::backup::check_backup;
use self::held::Held;
pub use self::status::{CellStatus, CopyStatus, ServiceStatus};
use super::copies::Copies;
use super::primary::Primary;
use super::schema;
use crate::{Error, RelayOptions, Result};

/// How long a command waits for a cell to have a primary, which is longer than a failover takes.
const PRIMARY_WAIT: Duration = Duration::from_secs(60);

/// The operator's commands for one service.
pub struct ServiceOperator {
    cells: Vec<Copies>,
    options: RelayOptions,
    needs_passes: bool,
    /// The cells that the operator says are gone for good.
    lost: Vec<String>,
}

impl ServiceOperator {
    /// `options` are those of any of the service's relays.
    pub fn new(options: &RelayOptions) -> Result<Self> {
        let missing = || Error::Invalid("the settings have no `[service]`".into());
        Ok(Self {
            cells: Copies::of(options.service.as_ref().ok_or_else(missing)?, "kinfold operator")?,
            options: options.clone(),
            needs_passes: matches!(options.pass_issuer(), Ok(Some(_))),
            lost: Vec::new(),
        })
    }

    /// Lets `init` and `restore` go on without these cells, which are gone for good. The others take their partitions.
    pub fn without_lost(self, lost: Vec<String>) -> Result<Self> {
        match lost.iter().find(|name| self.index_of(name).is_ok()) {
            Some(name) => {
                Err(Error::Invalid(format!("take the lost cell {name} out of `service.cells`")))
            }
            None => Ok(Self { lost, ..self }),
        }
    }

    /// Gives the partitions of one cell, or of all, a new generation. Do this after a cell was put back or failed
    /// over by force, so that phones trust its mailboxes only once guardians have filled them again.
    pub async fn renew(&self, cell: Option<&str>) -> Result<()> {
        let cells = match cell {
            Some(name) => vec![self.hold_cell(&self.cells[self.index_of(name)?]).await?],
            None => {
                let mut cells = self.hold_cells().await?;
                // An `init` of 0.8.0 may have struck a cell off the list.
                if let Some(number) = held::survey(&mut cells).await?.iter().position(Vec::is_empty)
                {
                    let why = "use the newest settings, or name one cell with `--cell`";
                    return Err(Error::Invalid(format!("no cell has partition {number}: {why}")));
                }
                cells
            }
        };
        for mut cell in cells {
            cell.change(schema::RENEW).await?;
        }
        Ok(())
    }

    /// Migrates each cell as the first relay of a release with these `later` migrations would.
    #[doc(hidden)]
    pub async fn migrate_with(&self, later: &[schema::Migration]) -> Result<()> {
        for copies in &self.cells {
            let migrate =
                async |mut it: Primary| schema::migrate_with(&mut it.session, later).await;
            on_primary(copies, migrate).await?;
        }
        Ok(())
    }

    fn index_of(&self, name: &str) -> Result<usize> {
        let unknown = || Error::NotFound(format!("`service.cells` has no cell named {name}"));
        self.cells.iter().position(|copies| copies.cell == name).ok_or_else(unknown)
    }

    /// All of the service's cells. It takes them in one order, so that two commands cannot each wait for the other.
    async fn hold_cells(&self) -> Result<Vec<Held>> {
        let mut all = Vec::new();
        for copies in &self.cells {
            all.push(self.hold_cell(copies).await?);
        }
        members::require_whole(&mut all, &[]).await.map(|_| all)
    }

    async fn hold_cell(&self, copies: &Copies) -> Result<Held> {
        let (key, mut held) = (self.key()?, hold(copies).await?);
        schema::require_cell(held.session(), key, &copies.cell).await.map(|()| held)
    }

    fn key(&self) -> Result<PeerKey> {
        Ok(PeerKey(crate::cells::open_given_key(&self.options.key_file)?.public()))
    }
}

async fn hold(copies: &Copies) -> Result<Held> {
    on_primary(copies, async |primary: Primary| Held::new(primary, &copies.cell).await).await
}

async fn on_primary<T>(copies: &Copies, work: impl AsyncFn(Primary) -> Result<T>) -> Result<T> {
    let start = Instant::now();
    let go_on = |error| match error {
        Error::Io(_) if start.elapsed() < PRIMARY_WAIT => Ok(()),
        error => Err(error),
    };
    copies.seek(work, go_on).await
}
