//! A successor, for an identity that has lost its quorum or whose journal has halted (R20).
//!
//! The phone takes a new identity for its own, and copies the values there. As a device of the former
//! one it signs only its objections, and ends nothing, so live guardians still recover its owner.

use super::env::record::Former;
use super::former::Reuse;
use super::owner::OwnerState;
use super::owner::successor::{CLAIMS, Copied};
use super::owner::values::body::Value;
use super::owner::values::write::Lost;
use super::{Env, Node};
use crate::chain::Beginning;
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::limits::SUCCESSION_CLAIMS_MAX;
use crate::rows::Rows;
use crate::token::Claim;
use crate::{
    Busy, Error, Event, FormerIdentity, Head, IdentityId, Invitation, JournalId, Key, Lane, Phase,
    Result, Role, Scope, Succeeded, Succession,
};

/// What a device must hold before it copies.
#[derive(Clone, Copy, PartialEq)]
enum Demand {
    Nothing,
    /// The founder's mark. Without that it could bring back what the founder had replaced.
    Mark,
    /// Also each fact of the former journal that it knows of.
    Everything,
}

impl Node {
    /// Makes a new identity as a draft, with a copy of each firm value of this phone's present one. Any other
    /// write, such as another phone's pending one, becomes an orphan there. On a
    /// phone that keeps a former identity already, it copies what has not been copied yet.
    ///
    /// Unless `partial`, it is refused if this phone knows of a fact that it lacks, or has an open cancel.
    pub fn succeed(&mut self, partial: bool) -> Result<Succeeded> {
        let own = self.env.own()?;
        if self.env.former().is_some() {
            let demand = if partial { Demand::Nothing } else { Demand::Everything };
            return self.copy_former(demand).map(|copied| Succeeded { journal: own, copied });
        }
        self.with(own, |node, journal| {
            node.check_may_succeed(journal)?;
            if !partial && node.env.open_cancel().is_some() {
                let why = "this phone's cancel is not committed, and a successor's device cannot \
                           commit it: sync until it is done, or use `partial` to leave it open";
                return Err(Error::Refused(why.into()));
            }
            node.review_former(journal, partial)
        })?;
        let made = self.in_place_of_own(|node| {
            let journal = node.begin_draft()?;
            Ok(Succeeded { journal, copied: node.copy_former(Demand::Nothing)? })
        });
        made.map_err(|error| match error {
            Error::Full { .. } => Error::Refused(
                "the values do not fit in a new journal's quota: delete some, and try again".into(),
            ),
            error => error,
        })
    }

    /// Gives up the former identity, once its successor is founded. Unless `partial`, all that this
    /// phone holds of it must have been copied, the copies acknowledged, and its cancel committed.
    pub fn abandon_former(&mut self, partial: bool) -> Result<()> {
        let none = || Error::NotFound("this phone keeps no former identity".into());
        let former = self.judge_former(Reuse::Never)?.ok_or_else(none)?;
        let phase = self.with(self.env.own()?, |node, own| node.net.phase(&node.env, own))?;
        let objects = self.with(former.journal, |node, it| node.owner().opposes_destruction(it))?;
        let why = if phase == Phase::Deleted && !partial {
            "the copies have been deleted with the successor: `partial` erases the former identity's \
             data too"
        } else if !matches!(phase, Phase::Active | Phase::Halted | Phase::Deleted) {
            "this phone is no working device of the successor yet, so it keeps the former identity"
        } else if former.has_uncopied && !partial {
            "the former identity has saves that are not copied: sync, and `succeed` copies them, or \
             `partial` gives them up"
        } else if former.awaits_guardians && !partial {
            "the copies are not acknowledged yet: sync until they are, or use `partial` to risk them"
        } else if objects && !partial {
            "this phone's cancel in the former identity is not committed, and may not have left it: \
             sync, and then use `partial` to give it up"
        } else {
            self.env.vault.own_mut().former = None;
            self.env.vault.record_mut(former.journal)?.retire();
            self.env.due.extend(self.env.own_journal());
            return self.with(former.journal, |node, it| node.net.review_access(&mut node.env, it));
        };
        Err(Error::Refused(why.into()))
    }

    /// What this phone knows of the identity that `invitation` claims to succeed, if it claims any.
    pub fn succession_of(&mut self, invitation: &Invitation) -> Result<Option<Succession>> {
        let Some(claim) = invitation.claims.first() else { return Ok(None) };
        let (former, mut records) = (claim.former, self.env.vault.records().iter());
        let held = records.find(|(_, it)| it.identity == Some(former.identity) && it.chain > 0);
        let Some(id) = held.map(|(id, _)| *id) else {
            return Ok(Some(Succession { former, is_held: false, has_acted_since: false }));
        };
        self.with(id, |node, journal| {
            let now = last_state(journal);
            let shown = node.env.vault.record(id)?.chain - 1;
            let has_acted_since = now.epoch.max(shown) > former.epoch
                || now.settled_facts > former.settled_facts
                || (now.epoch == former.epoch && !invitation.is_by_device_of(journal));
            Ok(Some(Succession { former, is_held: true, has_acted_since }))
        })
    }

    /// Runs `accept`. If `invitation` is to be a device of the successor of this phone's identity,
    /// that identity becomes its former one.
    pub(super) fn accept_succeeding<T>(
        &mut self,
        invitation: &Invitation,
        accept: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let claim = invitation.claims.first().filter(|_| invitation.role == Role::Device);
        let own = self.env.own_journal().filter(|_| self.env.former().is_none());
        let Some((claim, own)) = claim.zip(own) else { return accept(self) };
        // This phone's values will go to the successor, so only a device that may read them counts.
        let is_successor = self.with(own, |node, journal| {
            Ok(invitation.is_by_device_of(journal) && node.check_may_succeed(journal).is_ok())
        })?;
        if is_successor {
            return self.in_place_of_own(accept);
        }
        let record = self.env.vault.record(own)?;
        let (is_claimed, is_behind) =
            (record.identity == Some(claim.former.identity), record.is_behind());
        accept(self).map_err(|error| match error {
            Error::Refused(_) if is_claimed && is_behind => Error::Busy(Busy::CatchingUp),
            Error::Refused(why) if is_claimed => Error::Refused(format!(
                "{why}; it joins a successor only on the word of a key that its identity still has, \
                 so otherwise export its saves and import them there"
            )),
            error => error,
        })
    }

    /// For an invitation to this phone's journal `id`: the claims that it succeeds another identity.
    pub(super) fn claims_for(&mut self, id: JournalId, role: Role) -> Result<Vec<Claim>> {
        let mut claims = self.claims(id)?;
        if role != Role::Device {
            // 0.8.0 reads no more than one.
            claims.truncate(1);
        } else if claims.is_empty() {
            // A device of the former identity cannot join without one.
            claims = if_readable(self.kept_claims())?.unwrap_or_default();
        }
        Ok(claims)
    }

    fn kept_claims(&mut self) -> Result<Vec<Claim>> {
        self.inspecting(|node, own| {
            let mut claims = Vec::new();
            for kept in
                node.owner().entries(own, CLAIMS, "", None, SUCCESSION_CLAIMS_MAX, Scope::Latest)?
            {
                claims.extend(decode::<Claim>(&node.owner().value(own, &kept.versions[0])?));
            }
            Ok(claims)
        })
    }

    /// Saves this phone's claims in the successor unless that has any, for any device to hand on.
    fn keep_claims(&mut self, id: JournalId) -> Result<()> {
        let claims = if self.kept_claims()?.is_empty() { self.claims(id)? } else { return Ok(()) };
        self.with(id, |node, own| {
            for (index, claim) in claims.iter().enumerate() {
                let key = Key::new(CLAIMS, format!("{}/{index}", claim.former.identity));
                let claim = encode(claim);
                node.owner().write_mutation(
                    own,
                    &key,
                    Lane::Main,
                    Value::Whole(&claim),
                    Lost::Keep,
                )?;
            }
            node.owner().seal(own)
        })
    }

    /// Claims by this phone's seat in the former identity, and by those that it has asked for since.
    /// Guardians may still commit such a `replace-key`.
    fn claims(&mut self, id: JournalId) -> Result<Vec<Claim>> {
        let Some(&Former { journal, claimed, .. }) = self.env.former() else {
            return Ok(Vec::new());
        };
        let device = self.with(journal, |node, journal| Ok(node.env.device(journal)))?;
        let Some(present) = device.map(|it| it.seat.key) else { return Ok(Vec::new()) };
        let vault = &self.env.vault;
        let later = vault.record(journal)?.seats.iter().rev().take_while(|it| **it != present);
        let seats = [&present].into_iter().chain(later).take(SUCCESSION_CLAIMS_MAX);
        seats.map(|seat| Ok(Claim::new(claimed, id, vault.secret(*seat)?))).collect()
    }

    /// What a successor's device does after its duties in the `tended` journal.
    pub(super) fn tend_succession(&mut self, tended: JournalId) -> Result<()> {
        let Some(own) = self.env.own_journal() else { return Ok(()) };
        let former = self.env.former().map(|former| former.journal);
        if former == Some(tended) {
            self.object_in_former(tended)?;
            self.revoke_for_former(tended, own)?;
        } else if tended != own {
            return Ok(());
        }
        if self.env.vault.record(own)?.is_deleted() {
            return self.erase_abandoned(own);
        }
        if former.is_none() && self.succeeds(own)?.is_none() {
            return Ok(());
        }
        // Before a fetch it may not know that it has lost the seat with which it would save. What
        // is on its way may spare it some doubts and copies, and takes room.
        let is_fetching = former.into_iter().chain([own]).any(|it| self.heard(it).is_fetching);
        if self.heard(own).has_fetched && !is_fetching {
            self.copy_if_owed()?;
            if_readable(self.review_copies(former, own))?;
            self.renew_audit()?;
        }
        Ok(())
    }

    /// The identity that the genesis of one of this phone's `own` journals claims to succeed.
    fn succeeds(&mut self, own: JournalId) -> Result<Option<IdentityId>> {
        if self.state.succeeds.is_none_or(|(of, _)| of != own)
            && self.env.standing(own).takes_part()
        {
            self.state.succeeds = self.with(own, |node, journal| match journal.root.chain {
                0 => Ok(None),
                _ => Ok(Some((own, claimed_by(journal, &mut node.env.rows)?))),
            })?;
        }
        Ok(self.state.succeeds.filter(|(of, _)| *of == own).and_then(|(_, former)| former))
    }

    /// Holds what has been copied or set aside against the lists and the `former` journal.
    fn review_copies(&mut self, former: Option<JournalId>, own: JournalId) -> Result<()> {
        if former.into_iter().chain([own]).any(|it| self.env.standing(it).is_repairing()) {
            return Ok(());
        }
        let review = |node: &mut Self, mut former: Option<&mut Journal>| {
            node.with(own, |node, own| {
                node.owner().writer(own)?;
                if let Some(former) = &mut former {
                    if_readable(node.owner().inherit_notes(former, own))?;
                }
                if_readable(node.owner().settle_doubts(former.as_deref_mut(), own))?;
                node.inherit_revocations(own)?;
                if_readable(node.owner().free_last_leftovers(own))?;
                node.owner().end_outdated_copies(former, own)
            })
        };
        match former {
            Some(id) => self.with(id, |node, former| review(node, Some(former))),
            None => review(self, None),
        }
    }

    /// Delivers the revocations of the `former` identity's removed devices, until the successor can.
    fn revoke_for_former(&mut self, former: JournalId, own: JournalId) -> Result<()> {
        let record = self.env.vault.record(own)?;
        if (record.device.ready && record.founding.is_none())
            || !self.env.standing(former).has_caught_up()
        {
            return Ok(());
        }
        let state = std::mem::replace(&mut self.state, OwnerState::new());
        let delivered = self.with(former, |node, former| {
            node.owner().open_former(former)?;
            node.deliver_revocations(former)
        });
        self.state = state;
        if_readable(delivered).map(drop)
    }

    /// Erases the abandoned identities that claims link to a `deleted` one, since they have the same
    /// values. An abandoned draft has no genesis to tell by, and nothing can read it, so it goes too.
    fn erase_abandoned(&mut self, deleted: JournalId) -> Result<()> {
        let mut abandoned = Vec::new();
        for id in self.env.journals() {
            let record = self.env.vault.record(id)?;
            let (identity, has_data) =
                (record.identity, !record.has_let_go() && !record.is_deleted());
            if record.has_left() && has_data && !self.env.is_former(id) {
                abandoned.push((id, [identity, self.succeeds(id)?]));
            }
        }
        if abandoned.is_empty() {
            return Ok(());
        }
        let mut kin = vec![self.env.vault.record(deleted)?.identity, self.succeeds(deleted)?];
        while let Some(index) = abandoned.iter().position(|(_, links)| {
            links[0].is_none() || links.iter().any(|it| it.is_some() && kin.contains(it))
        }) {
            let (id, links) = abandoned.swap_remove(index);
            kin.extend(links);
            self.env.vault.record_mut(id)?.let_go();
            self.env.due.insert(id);
        }
        Ok(())
    }

    /// It may have been set aside before it had said its no.
    fn object_in_former(&mut self, id: JournalId) -> Result<()> {
        if self.env.standing(id).is_repairing() {
            return Ok(());
        }
        self.with(id, |node, former| {
            match (node.net.phase(&node.env, former)?, node.may_sign(former)) {
                (Phase::Active, Some(proof)) => {
                    node.owner().review_consenting(former)?;
                    node.owner().publish_objections(former, proof)
                }
                _ => node.owner().note_objecting(former),
            }
        })
    }

    /// A device that has joined a successor adds what only it holds, as soon as it can. It does so
    /// unasked only once, since a thief may go on saving in the former journal.
    fn copy_if_owed(&mut self) -> Result<()> {
        if !self.env.former().is_some_and(|former| former.owes_copy) {
            return Ok(());
        }
        match self.copy_former(Demand::Mark) {
            Err(error @ Error::Disk(_)) => Err(error),
            // Its own saves go on counting as pending, and `succeed` tries again.
            Err(Error::Full { .. } | Error::NotFound(_)) => {
                self.env.settle_copy();
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Fails for a save of the former identity, which the successor would take for a lost one.
    pub(super) fn check_not_former(&mut self, save: &Head) -> Result<()> {
        let Some(&Former { journal, .. }) = self.env.former() else { return Ok(()) };
        match self.with(journal, |node, journal| journal.find(&mut node.env.rows, save))? {
            Some(_) => Err(Error::Refused(
                "that save is of the former identity: its copy is a save of its own".into(),
            )),
            None => Ok(()),
        }
    }

    /// Takes the former identity for its own again, once the phone has left the successor.
    pub(super) fn return_to_former(&mut self) -> Result<()> {
        let Some(former) = self.env.vault.own_mut().former.take() else { return Ok(()) };
        let own = self.env.vault.own_mut();
        (own.journal, own.open) = (Some(former.journal), former.open);
        let record = self.env.vault.record(former.journal)?;
        if record.has_left() || record.is_stale() {
            self.env.refuse_all("this phone no longer has its seat in that identity");
        }
        self.env.due.insert(former.journal);
        self.forget_own_journal();
        self.owner().renew_notes()
    }

    /// Sets this phone's identity aside for the one that `join` takes up, or goes back if that fails.
    fn in_place_of_own<T>(&mut self, join: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let journal = self.env.own()?;
        let claimed = self.with(journal, |_, journal| Ok(last_state(journal)))?;
        let own = self.env.vault.own_mut();
        let open = std::mem::take(&mut own.open);
        (own.journal, own.former) =
            (None, Some(Former { journal, claimed, open, owes_copy: true }));
        self.forget_own_journal();
        let joined = join(self);
        match (&joined, self.env.own_journal()) {
            (Ok(_) | Err(Error::Disk(_)), _) => {}
            (Err(_), None) => self.return_to_former()?,
            (Err(_), Some(id)) => self.drop_successor(id)?,
        }
        joined
    }

    /// As a phone opens: takes back a `succeed` that was cut short, so that no read misses a value.
    pub(super) fn drop_unfinished_successor(&mut self) -> Result<()> {
        let own =
            self.env.own_journal().filter(|_| self.env.former().is_some_and(|it| it.owes_copy));
        match own {
            Some(id) if self.env.vault.record(id)?.founding.is_some() => self.drop_successor(id),
            _ => Ok(()),
        }
    }

    fn drop_successor(&mut self, id: JournalId) -> Result<()> {
        self.leave_own("the successor could not be made")?;
        self.env.vault.record_mut(id)?.drop_copies();
        self.with(id, |node, journal| {
            match node.env.standing(id).is_repairing() || journal.root.number == 0 {
                true => Ok(()),
                false => node.guardian(id).keep_only_commits(journal),
            }
        })
    }

    fn forget_own_journal(&mut self) {
        self.state =
            OwnerState { spools: std::mem::take(&mut self.state.spools), ..OwnerState::new() };
        self.env.emit(Event::Changed(None));
    }

    fn check_may_succeed(&mut self, journal: &Journal) -> Result<()> {
        match self.net.phase(&self.env, journal)? {
            Phase::Active | Phase::Halted | Phase::CatchingUp
                if self.env.device(journal).is_some() && journal.root.chain > 0 =>
            {
                Ok(())
            }
            phase => Err(self.net.inactive(&mut self.env, journal, phase)?),
        }
    }

    fn copy_former(&mut self, demand: Demand) -> Result<u64> {
        let Some(&Former { journal: id, .. }) = self.env.former() else { return Ok(0) };
        let mut pass = self.with(id, |node, former| {
            node.inspecting(|node, own| {
                node.owner().writer(own)?;
                node.owner().check_shows_replaced(own)?;
                let copied = node.owner().copied_from(own, id, Scope::Latest)?;
                let is_founder = node.owner().author(own, 0)?.0 == node.env.card()?.contact.key;
                if copied.is_none() && !is_founder && demand != Demand::Nothing {
                    let why = "the first device's copies have not all arrived: sync, run `succeed` \
                               on that device if it has lost them, or use `partial` if it is gone";
                    return Err(Error::Refused(why.into()));
                }
                node.review_former(former, demand != Demand::Everything)?;
                // Nobody has asked for this pass, so it must fit a wake.
                let is_owed = demand == Demand::Mark;
                if is_owed && !node.owner().step_look(former, own)? {
                    return Err(Error::Busy(Busy::CatchingUp));
                }
                let mut pass = node.owner().begin_pass(former, own, copied)?;
                if is_owed {
                    node.owner().narrow(former, own, &mut pass)?;
                }
                Ok(pass)
            })
        })?;
        let own = self.env.own()?;
        self.keep_claims(own)?;
        while !self.with(id, |node, former| {
            node.with(own, |node, own| node.owner().copy_some(former, own, &mut pass))
        })? {
            self.commit()?;
        }
        self.env.settle_copy();
        Ok(pass.count)
    }

    /// Opens what it can of the journal that is to be copied, and fails if that may not be all.
    fn review_former(&mut self, journal: &mut Journal, may_lack: bool) -> Result<()> {
        if self.env.standing(journal.id).is_repairing() {
            return Err(Error::Busy(Busy::CatchingUp));
        }
        if self.env.own_journal() == Some(journal.id) {
            // Its batch would be out of date once the index has moved on without it.
            self.owner().index(journal)?;
        }
        self.owner().open_former(journal)?;
        self.repairer().catch_up(journal)?;
        if may_lack {
            return Ok(());
        }
        let is_open = |(tip, _)| journal.root.local.indexed.has(tip);
        let why = if !self.env.vault.record(journal.id)?.has_its_data() {
            "this phone has yet to catch up"
        } else if self.knows_of_gap(journal, &Copied::default())? {
            "this phone lacks saves that it knows of"
        } else if !journal.branches().filter(|(tip, it)| tip.seq > it.start).all(is_open) {
            "this phone lacks the key to some saves"
        } else {
            return Ok(());
        };
        Err(Error::Refused(format!("{why}: sync first, or use `partial` to copy what it has")))
    }
}

impl Env {
    pub(super) fn former(&self) -> Option<&Former> {
        self.vault.own().former.as_ref()
    }

    pub(super) fn is_former(&self, id: JournalId) -> bool {
        self.former().is_some_and(|former| former.journal == id)
    }

    fn settle_copy(&mut self) {
        self.vault.own_mut().former.iter_mut().for_each(|former| former.owes_copy = false);
    }
}

impl Invitation {
    /// Whether a present device of the `former` journal has claimed that this one succeeds it.
    fn is_by_device_of(&self, former: &Journal) -> bool {
        self.claims.iter().take(SUCCESSION_CLAIMS_MAX).any(|claim| {
            claim.former.identity == former.epoch.identity
                && former.epoch.device(claim.seat).is_some()
                && claim.is_genuine(self.journal)
        })
    }
}

/// What a read gave, or `None` if the phone cannot read just now.
pub(super) fn if_readable<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error @ Error::Disk(_)) => Err(error),
        read => Ok(read.ok()),
    }
}

pub(super) fn claimed_by(journal: &Journal, rows: &mut Rows) -> Result<Option<IdentityId>> {
    Ok(match journal.beginning(rows, 0)? {
        Beginning::Genesis(genesis) => genesis.former.map(|it| it.identity),
        Beginning::Commit(_) => None,
    })
}

fn last_state(journal: &Journal) -> FormerIdentity {
    let (epoch, settled_facts) = (&journal.epoch, journal.count(&journal.root.settled));
    FormerIdentity {
        identity: epoch.identity,
        epoch: epoch.number,
        state: epoch.state,
        settled_facts,
    }
}
