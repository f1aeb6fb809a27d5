//! Promise 2 in every phase: whatever call answers, it shows nothing older than it has before.
//!
//! `forward` checks the view of a phone that gives one. This asks each call by itself, since a phone
//! that refuses its view may still list its values or report its roster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use kinfold_core::{
    DiskError, Error, FactId, JournalId, Node, Phase, Role, SaveState, Scope, Status,
};

use crate::actor::{self, tolerate};
use crate::hostile::ledger::{Ledger, Values};
use crate::sim::HostId;

/// The answer of each call that gave one.
#[derive(Debug, Default)]
pub(in crate::hostile) struct Shown {
    pub(in crate::hostile) status: Option<Status>,
    commits: Option<usize>,
    pub(in crate::hostile) values: Option<Values>,
    /// The acknowledged puts in the history of all keys.
    pub(in crate::hostile) history: Option<BTreeSet<FactId>>,
    /// If it says that everything is acknowledged, as `wait` does: the puts of its latest values.
    pub(in crate::hostile) everything: Vec<FactId>,
}

/// Remembers each phone's last answer to each call, and each epoch's roster.
#[derive(Default)]
pub(in crate::hostile) struct Shows {
    last: BTreeMap<HostId, Shown>,
    epochs: BTreeMap<HostId, u64>,
    /// The last epoch in which each phone said that it had no seat.
    removed: BTreeMap<HostId, u64>,
    rosters: BTreeMap<u64, Vec<(Role, String)>>,
}

impl Shown {
    /// Each call may refuse, but a value that is listed must read whole.
    pub(in crate::hostile) fn read(node: &mut Node, journal: JournalId) -> Result<Self, Error> {
        // Verifying it would cost more than all the rest.
        let commits = tolerate(node.export_chain(journal))?.map(|chain| chain.commit_count());
        let mut shown =
            Self { status: tolerate(node.status(journal))?, commits, ..Self::default() };
        if node.own_journal() == Some(journal) {
            if tolerate(node.list("", "", None, 1, Scope::Settled))?.is_some() {
                shown.values = Some(actor::values(node)?);
            }
            let mut versions = |scope| {
                let entries = tolerate(node.list("", "", None, usize::MAX, scope))?;
                Ok::<_, DiskError>(
                    entries.map(|all| all.into_iter().flat_map(|entry| entry.versions)),
                )
            };
            shown.history = versions(Scope::History)?.map(|versions| {
                let settled = versions.filter(|version| version.state == SaveState::Acknowledged);
                settled.map(|version| version.save.fact).collect()
            });
            if let Some(Status {
                phase: Phase::Active, pending_facts: 0, orphaned_saves: 0, ..
            }) = shown.status
            {
                let latest = versions(Scope::Latest)?.into_iter().flatten();
                shown.everything = latest.map(|version| version.save.fact).collect();
            }
        }
        Ok(shown)
    }
}

impl Shows {
    /// `may_be_compacted` says whether a put is old enough for its body to have gone (R17).
    pub(in crate::hostile) fn shown(
        &mut self,
        (phone, name): (HostId, &str),
        shown: Shown,
        ledger: &Ledger,
        may_be_compacted: impl Fn(FactId) -> bool,
    ) -> Result<()> {
        if let Some(status) = &shown.status {
            self.status(phone, name, status)?;
        }
        let last = self.last.entry(phone).or_default();
        if let (Some(from), Some(to)) = (last.commits, shown.commits) {
            ensure!(from <= to, "its chain went from {from} commits to {to}");
        }
        if let Some(values) = &shown.values {
            ledger.require_all_of(last.values.iter().chain([values]), values)?;
        }
        if let (Some(before), Some(now)) = (&last.history, &shown.history) {
            let gone = before.difference(now).find(|fact| !may_be_compacted(**fact));
            ensure!(gone.is_none(), "its history no longer has {gone:?}");
        }
        let Shown { commits, values, history, .. } = std::mem::take(last);
        *last = Shown {
            commits: shown.commits.or(commits),
            values: shown.values.or(values),
            history: shown.history.or(history),
            ..Shown::default()
        };
        Ok(())
    }

    fn status(&mut self, phone: HostId, name: &str, status: &Status) -> Result<()> {
        let Status { epoch, phase, ref members, .. } = *status;
        ensure!(phase != Phase::Draft, "it is a draft again");
        let Some(epoch) = epoch else {
            ensure!(members.is_empty(), "it shows a roster of no epoch");
            return Ok(());
        };
        let before = self.epochs.insert(phone, epoch).unwrap_or(0);
        ensure!(before <= epoch, "it is {phase:?} in epoch {epoch}, after epoch {before}");
        let roster: Vec<_> =
            members.iter().map(|member| (member.role, member.name.clone())).collect();
        if phase == Phase::Active {
            let seat = roster.iter().find(|(_, seated)| seated == name);
            seat.with_context(|| {
                format!("it is active in epoch {epoch}, which has no seat for it")
            })?;
            let removed = self.removed.get(&phone);
            ensure!(removed < Some(&epoch), "it is active in epoch {epoch}, after it was removed");
        } else if phase == Phase::Removed && !roster.is_empty() {
            self.removed.insert(phone, epoch);
        }
        if !roster.is_empty() {
            let twin = self.rosters.entry(epoch).or_insert_with(|| roster.clone());
            ensure!(*twin == roster, "epoch {epoch} shows {twin:?} and {roster:?}");
        }
        Ok(())
    }
}
