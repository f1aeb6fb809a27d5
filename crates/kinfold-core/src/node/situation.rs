//! What an app has found in its home, which decides what it should offer first.

use serde::{Deserialize, Serialize};

use super::Node;
use super::env::binding::Moving;
use crate::rows::{RowKey, Table};
use crate::{Error, IdentityId, JournalId, Result};

/// What a phone is, taken as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Situation {
    /// It holds nothing. It can create an identity, accept an invitation, recover or be moved to.
    New,
    /// It has an identity, or holds journals for others.
    InUse,
    /// Its data folder came back from a backup, and its keys did not. Move here from the old phone
    /// if that still works. Otherwise recover, or have another device add this one.
    Restored {
        /// The identity of which the old phone was a device. Until this phone gets that back or
        /// abandons it, it refuses to create another.
        identity: Option<IdentityId>,
    },
    /// A move to it was interrupted. Give it the parcel again.
    MovingIn,
    /// It has moved to another phone, and can only give out the parcel and the key that unlocks that.
    MovedOut,
    /// It is frozen for a move to another phone, until that is finished or cancelled.
    MovingOut,
    /// It has taken a whole parcel, and waits for the key that unlocks it.
    Locked,
}

impl Node {
    /// What this phone is. Ask it before offering to create an identity.
    pub fn situation(&mut self) -> Result<Situation> {
        match self.env.vault.moving() {
            Moving::Leaving { .. } => return Ok(Situation::MovingOut),
            Moving::Left(_) | Moving::Finished { .. } => return Ok(Situation::MovedOut),
            Moving::Locked { packed, .. } => {
                let is_whole = Some(packed.parcel) == self.whole_parcel()?;
                return Ok(if is_whole { Situation::Locked } else { Situation::MovingIn });
            }
            Moving::Arriving(_) => return Ok(Situation::MovingIn),
            _ => {}
        }
        let identity = self.restored_identity()?;
        Ok(if identity.is_none() && !self.env.vault.records().is_empty() {
            Situation::InUse
        } else if identity.is_none() && self.keyless_journals()?.is_empty() {
            Situation::New
        } else {
            Situation::Restored { identity }
        })
    }

    pub(super) fn check_not_restored(&mut self) -> Result<()> {
        let names =
            Vec::from_iter(self.restored_candidates()?.iter().map(|it| format!("{it:.12}")));
        if names.is_empty() {
            return Ok(());
        }
        let identity = names.join(" or ");
        Err(Error::Refused(format!(
            "this phone was restored from a backup of identity {identity}, without its keys: \
             move here from the old phone, recover that identity, or abandon it"
        )))
    }

    /// Gives up the identity that a backup brought, and says whether there was one.
    pub(super) fn abandon_restored(&mut self) -> Result<bool> {
        let mut found = self.env.vault.restored().is_some();
        self.env.vault.set_restored(None);
        for (id, _) in self.restored_journals()? {
            found = true;
            self.with(id, |node, journal| {
                (journal.root.local.newest_key, journal.dirty) = (None, true);
                journal.save(&mut node.env.rows)
            })?;
        }
        Ok(found)
    }

    /// The identity that a backup brought, also if a move that was cancelled has dropped its rows.
    /// There is none if an earlier release's backup leaves that open.
    pub(super) fn restored_identity(&mut self) -> Result<Option<IdentityId>> {
        let candidates = self.restored_candidates()?;
        Ok(candidates.first().copied().filter(|_| candidates.len() == 1))
    }

    fn restored_candidates(&mut self) -> Result<Vec<IdentityId>> {
        let found = Vec::from_iter(self.restored_journals()?.into_iter().map(|(_, it)| it));
        Ok(if found.is_empty() { Vec::from_iter(self.env.vault.restored()) } else { found })
    }

    /// On a phone with no identity: those whose keys the data folder had, and the vault does not.
    fn restored_journals(&mut self) -> Result<Vec<(JournalId, IdentityId)>> {
        let mut found = Vec::new();
        if self.env.own_journal().is_some() {
            return Ok(found);
        }
        // A phone keeps the keys of an identity that it has abandoned. Earlier releases have no such row.
        let own = self.env.rows.get::<Option<JournalId>>(&super::env::binding::own_key())?;
        for id in self.keyless_journals()? {
            if own.is_some_and(|own| own != Some(id)) {
                continue;
            }
            let identity = self.with(id, |_, journal| {
                // It abandoned only an identity that it had no seat in. A later key shows that it had one.
                let is_seated = |key| own.is_some() || key > journal.epoch.removal;
                let is_own =
                    journal.root.local.newest_key.is_some_and(is_seated) && journal.root.chain > 0;
                Ok((is_own && !journal.epoch.has_ended()).then_some(journal.epoch.identity))
            })?;
            found.extend(identity.map(|identity| (id, identity)));
        }
        Ok(found)
    }

    /// The journals that are in the store and not in the vault.
    pub(super) fn keyless_journals(&mut self) -> Result<Vec<JournalId>> {
        let (mut found, roots) = (Vec::new(), RowKey::new(0, Table::Root));
        let mut from = roots.clone();
        while let Some((key, ())) = self.env.rows.scan(&from, &roots.clone().end(), 1)?.pop() {
            let id = key.after(&roots).try_into().map(JournalId).ok();
            found.extend(id.filter(|id| !self.env.vault.records().contains_key(id)));
            from = key.end();
        }
        Ok(found)
    }
}
