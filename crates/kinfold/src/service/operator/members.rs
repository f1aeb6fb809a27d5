//! Which cells a service has. The cells themselves say that, since a command's settings may be out of date.

use std::collections::BTreeSet;

use super::held::{Held, State, survey};
use crate::service::session::{Session, column};
use crate::{Error, Result};

/// What any of the cells that were asked has noted.
#[derive(Default)]
pub struct Members {
    pub all: BTreeSet<String>,
    /// Those that a command has set out to leave with no partition.
    pub emptied: BTreeSet<String>,
}

impl Members {
    pub async fn of(cells: &mut [Held]) -> Result<Self> {
        let mut members = Self::default();
        for cell in cells {
            members.ask(cell.session()).await?;
        }
        Ok(members)
    }

    pub async fn ask(&mut self, session: &mut Session) -> Result<()> {
        for row in session.rows("select all_cells, emptied_cells from cell", &[]).await? {
            self.all.extend(column::<Vec<String>>(&row, 0)?);
            self.emptied.extend(column::<Vec<String>>(&row, 1)?);
        }
        Ok(())
    }
}

/// Refuses unless `cells` are one whole service. They may lack only a cell that was emptied, or is `lost`.
pub async fn require_whole(cells: &mut [Held], lost: &[String]) -> Result<Members> {
    let (members, partitions) = (Members::of(cells).await?, survey(cells).await?);
    let is_listed = |name: &String| cells.iter().any(|cell| cell.name == *name);
    let have_all = partitions.iter().all(|rows| match rows.first().map(|(_, part)| &part.state) {
        Some(State::Open) => true,
        Some(State::Leaving { to }) => is_listed(to),
        Some(State::Arriving) | None => false,
    });
    let is_spare =
        |name: &String| lost.contains(name) || (have_all && members.emptied.contains(name));
    if let Some(name) = members.all.iter().find(|name| !is_listed(name) && !is_spare(name)) {
        return Err(Error::Invalid(format!(
            "`service.cells` has no cell named {name}, but the service has: use the newest settings. If that \
             cell is gone for good, stop all relays, and run `kinfold service init` or `restore` with `--lost {name}`"
        )));
    }
    for rows in &partitions {
        if let [(one, first), (other, second), ..] = &rows[..]
            && (second.state != State::Arriving && first.moves == second.moves)
        {
            let (one, other) = (&cells[*one].name, &cells[*other].name);
            return Err(Error::Invalid(format!(
                "cells {one} and {other} were each made a service by itself: wipe the newer"
            )));
        }
    }
    Ok(members)
}

/// Refuses a cell of which any other does not know. Settings that lack it would then pass for whole.
pub async fn require_known(cells: &mut [Held], name: &str) -> Result<()> {
    for cell in cells {
        if !cell.session().value("select $1 = any(all_cells) from cell", &[&name]).await? {
            return Err(Error::Invalid(format!(
                "cell {name} is not in the service: use the newest settings, or add it with `kinfold service init`"
            )));
        }
    }
    Ok(())
}

pub async fn note_emptied(cells: &mut [Held], emptied: &BTreeSet<String>) -> Result<()> {
    for cell in cells {
        cell.change_with("update cell set emptied_cells = $1", &[&Vec::from_iter(emptied)]).await?;
    }
    Ok(())
}
