//! Sending a ban to the cell that holds its journal, and the file in which a relay keeps its copy of the bans.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use itertools::Itertools;
use kinfold_core::{BanNumber, BanOrder, JournalId, Mailboxes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Operator;
use super::greeting::Purpose;
use super::status::Asker;
use crate::{Error, Result, files};

/// For how long an order is given again, and the pause before that.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(crate) struct Question {
    pub journal: JournalId,
    pub order: BanOrder,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub is_change: bool,
    pub is_obeyed: bool,
}

impl Operator {
    /// Bans a journal, or lifts its ban, and says whether that changed anything. It returns once two sites have synced that.
    pub async fn set_banned(&mut self, journal: JournalId, is_banned: bool) -> Result<bool> {
        let given_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64);
        let order =
            serde_json::to_vec(&Question { journal, order: BanOrder { is_banned, given_ms } });
        let order = order.map_err(|error| Error::Io(error.to_string()))?;
        let (asker, start, mut is_change) = (Asker::new(&self.secret), Instant::now(), false);
        loop {
            let (cell, mut faults) = (self.layout.cell_of(&journal.0), Vec::new());
            for post in self.layout.relays_of(cell) {
                let question = (Purpose::Ban, Some(order.clone()));
                let fault = match asker.ask::<Answer>(post, &self.layout, question).await {
                    Ok(answer) if answer.is_obeyed => return Ok(is_change || answer.is_change),
                    Ok(answer) => {
                        is_change |= answer.is_change;
                        "no twin that has caught up confirms it".into()
                    }
                    Err(error) => error.to_string(),
                };
                faults.push(format!("{}: {fault}", post.name));
            }
            if !self.follow(&self.status().await) && start.elapsed() >= PATIENCE {
                return Err(Error::Io(format!(
                    "cell {cell} holds this journal, and has not confirmed the order ({}). It may still take effect. \
                     Run this again once two of its relays have caught up",
                    faults.join("; ")
                )));
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

/// The slips have the same, so a copy that is damaged stops nothing.
pub(crate) fn read_copy(path: &Path) -> BTreeMap<JournalId, BanNumber> {
    let bytes = std::fs::read(path).unwrap_or_else(|error| {
        if error.kind() != ErrorKind::NotFound {
            tracing::warn!(%error, path = %path.display(), "cannot read the copy of the bans");
        }
        Vec::new()
    });
    let text = String::from_utf8_lossy(&bytes);
    // The first release with cells wrote none. No one bit hides both signs of them.
    let has_sums = text.contains("sum") || text.contains('=');
    let entry = |line: &str| {
        let (id, number) = line.split(' ').next_tuple()?;
        let (id, number) = id.parse().ok().zip(number.parse().ok())?;
        (!has_sums || line == line_of(id, number)).then_some((id, number))
    };
    text.lines().filter_map(entry).collect()
}

/// Any higher number would spread as an order does, so it has a checksum.
fn line_of(id: JournalId, number: BanNumber) -> String {
    let line = format!("{id} {number}");
    format!("{line} sum={:016x}", xxh3_64(line.as_bytes()))
}

/// The key's folder may be read-only.
pub(crate) fn write_copy(path: &Path, mailboxes: &Mailboxes) {
    mailboxes.copy_bans(|all| {
        let lines = String::from_iter(all.iter().map(|(id, number)| line_of(*id, *number) + "\n"));
        if let Err(error) = files::replace(path, &lines) {
            tracing::warn!(%error, "a wiped cell will forget its bans: set `banned_file`");
        }
    });
}

#[test]
fn no_flipped_bit_in_the_copy_makes_up_a_number() {
    let (file, id) = (tempfile::NamedTempFile::new().unwrap(), JournalId([0xab; 32]));
    let read =
        |bytes: &[u8]| std::fs::write(&file, bytes).map(|()| read_copy(file.path())).unwrap();
    let sound = (line_of(id, 1234) + "\n").into_bytes();
    for bytes in [&sound[..], format!("{id} 1234\n").as_bytes()] {
        assert_eq!(read(bytes), [(id, 1234)].into());
    }
    for bit in 0..8 * sound.len() {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(read(&bytes).into_iter().all(|it| it == (id, 1234)), "{bit}");
    }
}
