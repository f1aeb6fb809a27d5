//! The calls that begin and follow operations (R9, R12, R17, R18).

use super::Node;
use super::env::record::Intent;
use super::owner::operations::{NO_ROOM, check};
use super::owner::space::survey::Finds;
use crate::journal::Waiting;
use crate::limits::{DEVICES_MAX, OPERATIONS_MAX};
use crate::proposal::Proposal;
use crate::roster::Epoch;
use crate::{
    Busy, Error, Event, Operation, OperationId, OperationState, Phase, Result, Role, Space,
};

impl Node {
    /// How much of its quota the journal uses, and how much of that can come back. It reads the
    /// whole index.
    pub fn space(&mut self) -> Result<Space> {
        self.inspecting(|node, journal| {
            let Finds { reclaimable_bytes, unnamed_bytes, .. } =
                node.owner().survey(journal)?.finds;
            let waiting = journal.root.compactions.waiting.iter().filter(|it| !it.deletes);
            let fill = journal.fill(&node.env.config.limits);
            Ok(Space {
                used_bytes: fill.used_bytes,
                quota_bytes: fill.quota_bytes,
                reclaimable_bytes,
                waiting_bytes: reclaimable_bytes - unnamed_bytes.unwrap_or(0),
                release_s: node.first_date(journal, waiting)?,
                frees_unasked: journal
                    .consents(&mut node.env.rows)?
                    .case(&Waiting::new(u64::MAX, true))
                    .may_get_consent(),
            })
        })
    }

    /// Queues an operation behind this device's earlier ones, but the removal of another device
    /// before them. It outlives a crash.
    pub fn propose(&mut self, operation: Operation) -> Result<OperationId> {
        self.with(self.env.own()?, |node, journal| {
            let cancels =
                matches!(operation, Operation::CancelCompactions | Operation::CancelDeletion);
            let removes = matches!(operation, Operation::RemoveDevice(_));
            match node.net.phase(&node.env, journal)? {
                Phase::Active => node.check_roster(journal)?,
                // It gets no facts until its remover has gone.
                Phase::CatchingUp if removes && node.env.is_leaving(journal)? => {
                    node.check_roster(journal)?
                }
                // Whatever needs no roster can wait in the queue.
                Phase::CatchingUp
                    if cancels || matches!(operation, Operation::Rotate | Operation::Compact) => {}
                Phase::SeatLost => return Err(Error::Refused(Busy::SeatLost.to_string())),
                phase => return Err(node.net.inactive(&mut node.env, journal, phase)?),
            }
            node.owner().end_removed_seats(journal)?;
            let queued = node.env.vault.own().open.len();
            if !cancels && queued >= OPERATIONS_MAX + if removes { DEVICES_MAX } else { 0 } {
                return Err(Error::Busy(Busy::Overloaded));
            }
            if !matches!(
                operation,
                Operation::Compact
                    | Operation::SetHolders(_)
                    | Operation::Delete
                    | Operation::DeleteFinally
            ) && !cancels
                && !node.owner().may_propose_unasked(journal)?
            {
                return Err(Error::Refused(NO_ROOM.into()));
            }
            if matches!(operation, Operation::Delete | Operation::DeleteFinally) {
                node.owner().forget_kept_cancel(journal)?;
            }
            let intent = match operation {
                Operation::Rotate => Intent::Rotate,
                Operation::Compact => Intent::Compact,
                Operation::Delete => Intent::Delete,
                Operation::DeleteFinally => return node.owner().queue_final_deletion(journal),
                Operation::CancelCompactions | Operation::CancelDeletion => {
                    return node.owner().queue_cancel(journal);
                }
                Operation::RemoveDevice(phone) => Intent::RemoveDevice(phone),
                Operation::ReplaceKey => {
                    let seat = node.new_seat(journal.id)?;
                    Intent::SeatDevice(seat.clone(), node.consent(journal.id, &seat)?)
                }
                Operation::AddDevice(phone) => {
                    node.env.check_may_return(journal, phone)?;
                    let acceptance = node.acceptance(journal, phone, Role::Device)?;
                    Intent::SeatDevice(acceptance.seat, acceptance.consent)
                }
                Operation::SetHolders(holders) => Intent::Deal(node.circle(journal, &holders)?),
            };
            node.env.check_dates(journal, intent.seats())?;
            node.env.note_dates(journal, &intent)?;
            if queued == 0 {
                check(journal, &intent).map_err(Error::Invalid)?;
            }
            if let Intent::Deal(circle) = &intent {
                node.save_pins(journal, circle)?;
            }
            if let Intent::RemoveDevice(phone) = intent {
                node.env.emit(Event::Leaving(phone));
            }
            node.env.due.insert(journal.id);
            let id = node.owner().queue(intent);
            node.owner().mark_if_heard(journal).map(|()| id)
        })
    }

    /// Stops waiting for an operation that has not won. Guardians who hold it may still commit it.
    pub fn cancel(&mut self, id: OperationId) -> Result<()> {
        let operation = self.env.vault.own().open.iter().find(|operation| operation.id == id);
        let operation =
            operation.ok_or_else(|| Error::NotFound(format!("operation {} is not open", id.0)))?;
        let why = match (&operation.state, &operation.intent) {
            (OperationState::Committed(_), _) => {
                return Err(Error::Refused("it has already won".into()));
            }
            (OperationState::Queued, intent) if !matches!(intent, Intent::Recover { .. }) => {
                "it was cancelled"
            }
            _ => "it was cancelled, though guardians who already hold it may still commit it",
        };
        let operation = operation.clone();
        let why = match operation.intent.clone() {
            Intent::Delete | Intent::Compact => {
                self.with(self.env.own()?, |node, journal| {
                    node.owner().object_to_own(journal, &operation)?;
                    node.owner().withdraw_final_consent(journal, id)
                })?;
                "it was cancelled".into()
            }
            Intent::Deal(circle) => self.with(self.env.own()?, |node, journal| {
                node.env.forget_acceptances(journal, &circle, why.into())
            })?,
            Intent::Recover { request, .. } => {
                // Guardians may still approve it, and `recover` could no longer move the note.
                self.with(request.journal(), |node, journal| node.owner().forget_awaited(journal))?;
                why.into()
            }
            _ => why.into(),
        };
        self.env.set_state(id, OperationState::Refused(why));
        self.env.due.extend(self.env.own_journal());
        Ok(())
    }

    /// The names of the guardians who stay, if the next operation is a deal.
    pub(crate) fn next_stayers(&mut self) -> Result<Vec<String>> {
        let next = self.env.vault.own().open.first().map(|it| it.intent.clone());
        let Some(Intent::Deal(circle)) = next else { return Ok(Vec::new()) };
        self.with(self.env.own()?, |node, journal| {
            let stayers = journal.stayers(&circle);
            Ok(stayers.map(|seat| node.env.first_card(journal.id, seat).name).collect())
        })
    }

    /// The proposals that have won, from epoch `first` on.
    pub(crate) fn winners_since(&mut self, first: u64) -> Result<Vec<Proposal>> {
        self.with(self.env.own()?, |node, journal| {
            (first..journal.epoch.number).map(|it| journal.winner(&mut node.env.rows, it)).collect()
        })
    }

    pub(crate) fn own_epoch(&mut self, number: u64) -> Result<Epoch> {
        self.with(self.env.own()?, |node, journal| journal.epoch_at(&mut node.env.rows, number))
    }

    /// The epoch that began the oldest open wait.
    pub(crate) fn own_first_wait(&mut self) -> Result<Option<u64>> {
        self.with(self.env.own()?, |_, journal| Ok(journal.first_wait()))
    }

    /// The last finished operations, then the open ones.
    pub fn operations(&self) -> Vec<(OperationId, OperationState)> {
        let own = self.env.vault.own();
        own.finished
            .iter()
            .cloned()
            .chain(own.open.iter().map(|open| (open.id, open.state.clone())))
            .collect()
    }
}
