//! What a kept orphan is to the passes that follow (R20).
//!
//! It is a copy of its write, so whatever has replaced that write in the former journal ends it. But the owner
//! may keep it over that very edit, and must not lose both. So an orphan notes what its key showed as it was
//! made. If the key shows anything else by now, the kept value is a save like any other.

use super::origin::{Origin, Original, Rank, SaveId};
use crate::journal::Journal;
use crate::node::Owner;
use crate::{FactId, Hash, Key, Result, Scope};

/// The orphan of a write that is not firm, as it is kept.
#[derive(Clone, Copy)]
pub(in crate::node) struct Kept {
    name: SaveId,
    /// Where the former journal has that write, and a digest of what its key showed.
    made: Option<(Original, SaveId)>,
}

impl Kept {
    pub(super) fn new(name: SaveId, orphans: Option<&Origin>) -> Self {
        Self { name, made: orphans.and_then(|it| it.original.zip(it.ends.first().copied())) }
    }
}

impl Origin {
    /// Whether it is that of a kept orphan, which ends its own alias. That is the owner's save, and no pass redoes it.
    pub(super) fn is_kept(&self) -> bool {
        self.original.is_some_and(|it| self.ends.contains(&it.id.alias()))
    }
}

impl Owner<'_> {
    /// The origin of the next write of `key`, which keeps an orphan.
    pub(super) fn origin_of(&mut self, journal: &Journal, key: &Key, kept: Kept) -> Result<Origin> {
        match kept.made {
            Some((mut original, shown)) if shown == self.digest_of_shown(journal, key)? => {
                original.id = kept.name;
                original.rank = Some(Rank::own(journal.count(&journal.whole_cut())));
                Ok(Origin { original: Some(original), ends: vec![kept.name.alias()] })
            }
            _ => Ok(Origin { original: None, ends: vec![kept.name] }),
        }
    }

    /// A digest of the current writes of `key`, in which twins are alike.
    pub(super) fn digest_of_shown(&mut self, journal: &Journal, key: &Key) -> Result<SaveId> {
        let newest = self.newest(journal, key)?;
        let (current, _) = self.current(journal, key, newest, Scope::Latest)?;
        let mut names = Vec::from_iter(current.iter().map(|it| it.names().last()));
        names.sort_unstable();
        Ok(SaveId::of(FactId(Hash::of("kinfold 1 shown", &names).0)))
    }
}
