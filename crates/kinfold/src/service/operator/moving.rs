//! Moving partitions from cell to cell while relays run.
//!
//! | Step | The old cell | The new cell |
//! | --- | --- | --- |
//! | 1 | Serves it | Takes a copy of its rows |
//! | 2 | Refuses it, and notes where it goes | |
//! | 3 | | Takes the rows that have changed since step 1 |
//! | 4 | | Serves it, with the same generation and versions |
//! | 5 | Deletes it | |
//!
//! Steps 2 and 4 are each in two sites before the next begins. So at most one cell serves a partition, and that one
//! has every write. A move that was killed after step 2 is finished by the next command.

use std::collections::HashSet;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::{Instant, sleep};

use super::ServiceOperator;
use super::held::{Held, State, TABLES, parts, survey};
use super::members::{Members, note_emptied, require_known};
use crate::service::partitions::PARTITIONS;
use crate::service::postgres::RELAY_NAME;
use crate::{Error, Result};

impl ServiceOperator {
    /// Moves these partitions to the cell `to`, one at a time, and tells `moved` of each. Returns how many moved.
    pub async fn move_partitions(
        &self,
        numbers: &[usize],
        to: &str,
        moved: impl Fn(usize, &str),
    ) -> Result<usize> {
        if let Some(number) = numbers.iter().find(|number| **number >= PARTITIONS) {
            return Err(Error::Invalid(format!(
                "partitions are from 0 to {}, not {number}",
                PARTITIONS - 1
            )));
        }
        let to = self.index_of(to)?;
        let plan = |owners: &mut [usize]| numbers.iter().for_each(|number| owners[*number] = to);
        self.mending(async || self.rearrange(&[], plan, &moved).await).await
    }

    /// The same for as few as give each cell an equal share, but for those in `emptied`, which get none.
    pub async fn balance(&self, emptied: &[String], moved: impl Fn(usize, &str)) -> Result<usize> {
        let emptied: Vec<usize> = emptied.iter().map(|name| self.index_of(name)).try_collect()?;
        let takers = Vec::from_iter((0..self.cells.len()).filter(|cell| !emptied.contains(cell)));
        if takers.is_empty() {
            return Err(Error::Invalid("one cell at least must keep the partitions".into()));
        }
        let plan = |owners: &mut [usize]| even_out(owners, takers.clone());
        self.mending(async || self.rearrange(&emptied, plan, &moved).await).await
    }

    /// `plan` changes each partition's cell to the one that should have it, and gives none to those in `emptied`.
    async fn rearrange(
        &self,
        emptied: &[usize],
        plan: impl FnOnce(&mut [usize]),
        moved: impl Fn(usize, &str),
    ) -> Result<usize> {
        let mut cells = self.hold_cells().await?;
        let owners =
            self.finish_moves(&mut cells).await?.into_iter().enumerate().map(|(number, owner)| {
                let why = "finish the restore, or run `kinfold service init`";
                owner
                    .ok_or_else(|| Error::Invalid(format!("no cell has partition {number}: {why}")))
            });
        let owners: Vec<usize> = owners.try_collect()?;
        let mut wanted = owners.clone();
        plan(&mut wanted);
        let moves = owners.iter().copied().zip(wanted.iter().copied()).enumerate();
        let moves = Vec::from_iter(moves.filter(|(_, (from, to))| from != to));
        for (from, to) in moves.iter().map(|(_, ends)| *ends).unique() {
            require_known(&mut cells, &self.cells[to].cell).await?;
            check_relays(pair(&mut cells, from, to)?).await?;
        }
        let mut names = Members::of(&mut cells).await?.emptied;
        for (index, Held { name, .. }) in cells.iter().enumerate() {
            if wanted.contains(&index) {
                names.remove(name);
            } else if owners.contains(&index) || emptied.contains(&index) {
                names.insert(name.clone());
            }
        }
        note_emptied(&mut cells, &names).await?;
        for &(number, (from, to)) in &moves {
            let [old, new] = pair(&mut cells, from, to)?;
            new.close(number, None).await?;
            copy_changes(old, new, number).await?;
            old.close(number, Some(&new.name)).await?;
            hand_over([old, new], number).await?;
            moved(number, &cells[to].name);
        }
        Ok(moves.len())
    }

    /// Returns the cell that then serves each partition.
    pub(super) async fn finish_moves(&self, cells: &mut [Held]) -> Result<Vec<Option<usize>>> {
        let mut owners = Vec::new();
        for rows in survey(cells).await? {
            let mut owner = None;
            for (index, part) in rows {
                match (owner, &part.state) {
                    (None, State::Open) => owner = Some(index),
                    (None, State::Leaving { to }) => {
                        let to = *owner.insert(self.index_of(to)?);
                        hand_over(pair(cells, index, to)?, part.number).await?;
                    }
                    (Some(owner), _) if owner != index => {
                        cells[index].close(part.number, None).await?;
                        cells[index].remove(part.number).await?;
                    }
                    _ => {}
                }
            }
            owners.push(owner);
        }
        Ok(owners)
    }
}

/// Steps 3 to 5.
async fn hand_over([old, new]: [&mut Held; 2], number: usize) -> Result<()> {
    let part = parts(old.session()).await?.into_iter().find(|part| part.number == number);
    let part = part.ok_or_else(|| old.session().fail("a partition has vanished"))?;
    // A cell that does not await it may have served it, and been wiped or put back since.
    let is_awaited =
        parts(new.session()).await?.iter().any(|it| (it.number, it.generation) == (number, 0));
    copy_changes(old, new, number).await?;
    // An `init` was killed between the two cells.
    if new.has_admitted().await? && !old.has_admitted().await? {
        new.admit(number).await?;
    }
    new.open(number, part.moves + 1, is_awaited.then_some(part.generation)).await?;
    old.remove(number).await
}

async fn copy_changes(old: &mut Held, new: &mut Held, number: usize) -> Result<()> {
    for table in TABLES {
        let (mut missing, present) =
            tokio::try_join!(old.list(table, number), new.list(table, number))?;
        let mut outdated = HashSet::<_>::from_iter(present);
        missing.retain(|row| !outdated.remove(row));
        for rows in Vec::from_iter(outdated).chunks(table.batch_rows) {
            new.delete(table, rows).await?;
        }
        for rows in missing.chunks(table.batch_rows) {
            new.load(table, old.dump(table, rows).await?).await?;
        }
    }
    Ok(())
}

/// A relay that has lost its connections to a cell has new ones within this time.
const RECONNECTING: Duration = Duration::from_secs(15);

/// A relay whose settings lack the new cell could serve none of the journals that move there.
async fn check_relays([old, new]: [&mut Held; 2]) -> Result<()> {
    let sql = "select array(select distinct application_name from pg_stat_activity
        where datname = current_database() and starts_with(application_name, $1))";
    let mut relays: Vec<String> = old.session().value(sql, &[&RELAY_NAME]).await?;
    let due = Instant::now() + RECONNECTING;
    loop {
        let known: Vec<String> = new.session().value(sql, &[&RELAY_NAME]).await?;
        relays.retain(|relay| !known.contains(relay));
        if relays.is_empty() || Instant::now() > due {
            break;
        }
        sleep(RECONNECTING / 100).await;
    }
    match relays.len() {
        0 => Ok(()),
        count => Err(Error::Refused(format!(
            "cell {} has no connection from {count} of the relays: add it to their settings, and restart them",
            new.name
        ))),
    }
}

fn pair(cells: &mut [Held], from: usize, to: usize) -> Result<[&mut Held; 2]> {
    cells
        .get_disjoint_mut([from, to])
        .map_err(|_| Error::Invalid("a partition is leaving for its own cell".into()))
}

fn even_out(owners: &mut [usize], mut takers: Vec<usize>) {
    // The shares that are one larger go to the cells that have the most already.
    takers.sort_by_key(|cell| owners.iter().filter(|owner| *owner != cell).count());
    let mut room = takers.iter().cycle().take(owners.len()).counts();
    let mut stays = |owner: &usize| {
        room.get_mut(owner).filter(|room| **room > 0).map(|room| *room -= 1).is_some()
    };
    let movers = Vec::from_iter(owners.iter_mut().filter(|owner| !stays(owner)));
    let places = takers.iter().flat_map(|cell| std::iter::repeat_n(*cell, room[cell]));
    movers.into_iter().zip(places).for_each(|(owner, cell)| *owner = cell);
}

#[cfg(test)]
mod tests {
    #[test]
    fn evening_out_moves_no_more_than_it_must() {
        let evened = |mut owners: [usize; 7], takers: &[usize]| {
            super::even_out(&mut owners, takers.into());
            owners
        };
        assert_eq!(evened([0, 0, 0, 1, 1, 1, 1], &[0, 1, 2]), [0, 0, 2, 1, 1, 1, 2]);
        assert_eq!(evened([0, 0, 2, 1, 1, 1, 2], &[0, 1, 2]), [0, 0, 2, 1, 1, 1, 2]);
        assert_eq!(evened([0, 0, 2, 1, 1, 1, 2], &[1, 2]), [1, 2, 2, 1, 1, 1, 2]);
    }
}
