//! Asking for a recovery (R12).

use super::env::record::{Intent, Record};
use super::{Env, Node};
use crate::journal::{Journal, Poll};
use crate::proposal::ProposalId;
use crate::roster::Epoch;
use crate::statement::{Kind, Section};
use crate::{
    Busy, Error, GuardianProgress, JournalId, OperationId, PeerKey, RecoveryLink, RecoveryStep,
    Request, Result, Role, SeatKey,
};

impl Node {
    /// What a guardian gives an owner who has lost every device.
    pub fn recovery_link(&mut self, journal: JournalId) -> Result<RecoveryLink> {
        self.env.vault.record(journal)?;
        self.check_not_deleted(journal)?;
        self.with(journal, |node, journal| {
            let epoch = &journal.epoch;
            if journal.root.chain < node.env.vault.record(journal.id)?.chain.max(1) {
                return Err(Error::Busy(Busy::CatchingUp));
            }
            let mut contacts = node.env.contacts(journal)?;
            contacts.retain(|contact| epoch.circle.seats().any(|seat| seat.phone() == contact.key));
            let record = node.env.vault.record(journal.id)?;
            let (mailboxes, home) = node.env.mailboxes_to_name(journal.id);
            Ok(RecoveryLink {
                journal: journal.id,
                identity: epoch.identity,
                owner: record.owner.clone(),
                generation: epoch.generation,
                threshold: epoch.circle.threshold,
                bytes: journal.root.bytes,
                contacts,
                card_key: record.card_key.clone(),
                mailboxes,
                home,
            })
        })
    }

    /// Asks to become the identity's only device. Each guardian must be handed the request.
    pub fn recover(&mut self, link: &RecoveryLink) -> Result<(OperationId, Request)> {
        Self::check_mailboxes(&link.mailboxes)?;
        if let Some(seat) = self.env.requested_seat(link.journal) {
            // The phone may have been in other hands since it last asked.
            self.with(link.journal, |node, journal| {
                node.owner().note_awaited_again(journal, seat)
            })?;
            self.net.learn_mailboxes(&mut self.env, link.journal, (&link.mailboxes, &link.home))?;
        }
        let open = self.env.vault.own().open.first().map(|operation| operation.id);
        if let Some((id, request)) = open.zip(self.env.vault.own().request_for(link.journal))
            && request.generation >= link.generation
        {
            return Ok((id, request.clone()));
        }
        if self.env.own_journal() == Some(link.journal)
            && self.with(link.journal, |node, journal| Ok(node.env.device(journal).is_some()))?
        {
            // Its base may name facts for which no guardian that is left has room (R16).
            let why = match self.env.vault.record(link.journal)?.device.ready {
                true => "this phone is already a device of that identity",
                false => {
                    "this phone is already a device of that identity, and is fetching its data. If \
                     that does not end though the guardians wake, abandon the identity and ask again"
                }
            };
            return Err(Error::Refused(why.into()));
        }
        if self.env.vault.record(link.journal).is_ok() {
            let phone = PeerKey(self.env.vault.phone().public());
            self.with(link.journal, |_, journal| {
                check_may_win(&journal.epoch, link, phone).map_err(Error::Refused)
            })?;
        }
        // A device that lost only its data folder gets everything back without a recovery.
        let refetches = |r: &Record| r.is_behind() && r.device.ready && !r.seats.is_empty();
        if self.env.vault.record(link.journal).is_ok_and(refetches)
            && !self
                .with(link.journal, |node, journal| node.net.only_awaits_seat(&node.env, journal))?
        {
            return Err(Error::Busy(Busy::CatchingUp));
        }
        self.expect_seat(
            link.journal,
            Role::Device,
            &link.owner,
            Some(link.identity),
            &link.contacts,
            &link.card_key,
        )?;
        self.net.learn_mailboxes(&mut self.env, link.journal, (&link.mailboxes, &link.home))?;
        let seat = self.new_seat(link.journal)?;
        let request = Request::new(link, seat.clone(), self.env.vault.secret(seat.key)?);
        self.env.vault.record_mut(link.journal)?.ask_to_recover();
        // This ends the operations of any identity that the phone had, so it comes before the new one.
        self.become_own(link.journal)?;
        self.env.refuse_all("a newer request replaced it");
        let intent = Intent::Recover {
            request: request.clone(),
            threshold: link.threshold,
            expected_bytes: link.bytes,
        };
        let id = self.owner().queue(intent);
        self.env.vault.own_mut().recovery = Some(id);
        self.env.note_proposed(id)?;
        self.await_seat(link.journal, Role::Device, seat.key)?;
        Ok((id, request))
    }

    /// This phone's newest recovery, open or finished.
    pub fn recovery(&self) -> Option<OperationId> {
        self.env.vault.own().recovery
    }
}

impl Env {
    /// How far each guardian has come with `request`. Until the commit, its proposal in `poll` is `id`.
    pub(super) fn guardians_progress(
        &mut self,
        journal: &Journal,
        request: &Request,
        poll: &Poll,
        id: Option<ProposalId>,
    ) -> Result<Vec<GuardianProgress>> {
        let device = journal.epoch.device(request.seat.key);
        let (id, closings) = match device.and_then(|device| device.joined.checked_sub(1)) {
            Some(closed) => (
                Some(journal.winner(&mut self.rows, closed)?.id()),
                journal.statements(&mut self.rows, Section::of(closed), Kind::Closing)?,
            ),
            None => (id, poll.closings.clone()),
        };
        let mut steps = Vec::new();
        for (guardian, stance) in journal.stances(&mut self.rows)? {
            let answers =
                stance.requests.iter().filter(|(it, _)| it == request).flat_map(|it| it.1);
            let step = |yes| if yes { RecoveryStep::Yes } else { RecoveryStep::Declined };
            steps.extend(answers.map(|yes| (guardian, step(yes))));
        }
        for (guardian, vote) in &poll.votes {
            let is_for =
                [vote.promise, vote.accept].iter().flatten().any(|it| Some(it.proposal) == id);
            steps.extend(is_for.then_some((*guardian, RecoveryStep::Voted)));
        }
        for said in closings {
            let is_for = said.closing().is_some_and(|closing| Some(closing.proposal) == id);
            steps.extend(is_for.then_some((said.author, RecoveryStep::Closed)));
        }
        let is_own = |seat| device.is_some_and(|device| device.number == seat);
        let bases = Vec::from_iter(journal.branches().filter(|(_, it)| is_own(it.tip.log.seat)));
        let mut guardians = Vec::new();
        for (seat, cover) in journal.epoch.circle.guardians.iter().zip(&journal.root.covers) {
            let step = match bases.iter().any(|(base, _)| cover.has(*base)) {
                true => Some(RecoveryStep::HoldsBase),
                false => steps.iter().filter(|(by, _)| *by == seat.key).map(|it| it.1).max(),
            };
            let (name, step) =
                (self.card_of(journal, seat)?.name, step.unwrap_or(RecoveryStep::None));
            guardians.push(GuardianProgress { phone: seat.phone(), name, step });
        }
        Ok(guardians)
    }

    /// The seat that this phone's open request asks for in journal `id`.
    pub(in crate::node) fn requested_seat(&self, id: JournalId) -> Option<SeatKey> {
        self.vault.own().request_for(id).map(|request| request.seat.key)
    }
}

/// Says why `epoch` already shows that no request of `phone` with `link` can win.
fn check_may_win(epoch: &Epoch, link: &RecoveryLink, phone: PeerKey) -> Result<(), String> {
    if epoch.generation >= link.generation {
        check_not_holder(epoch, phone)?;
    }
    match epoch.generation > link.generation {
        true => {
            Err("that link is from before a recovery or a guardian change: ask a guardian for a \
                     fresh one"
                .into())
        }
        false => Ok(()),
    }
}

/// Says why no request of `phone` can win in the generation of `epoch`. A holder that has resigned
/// is in the roster until a guardian change.
pub(in crate::node) fn check_not_holder(epoch: &Epoch, phone: PeerKey) -> Result<(), String> {
    match epoch.circle.seats().any(|seat| seat.phone() == phone) {
        true => Err("the roster names this phone as a guardian or friend, so it cannot be a \
                     device too: recover on another phone"
            .into()),
        false => Ok(()),
    }
}
