//! What a phone's user does for other people: accept invitations, give links and approve.

use kinfold_core::{
    Answer, DiskError, Error, Hash, Invitation, JournalId, PeerKey, Phase, Request, Result, Role,
    Subject,
};

use super::letter::{Ask, Body, Reply};
use super::{Turn, outcome, tolerate};

/// The yeses that a guardian still has to give.
#[derive(Clone, Debug, Default)]
pub(super) struct Approvals {
    /// Requests that were passed by hand. No other recovery is approved.
    requests: Vec<Request>,
    /// Questions that the node was too busy to take an answer to.
    unanswered: Vec<(JournalId, Hash)>,
    asked: bool,
    due: bool,
}

impl Approvals {
    pub(super) fn answer_letter(
        &mut self,
        turn: &mut Turn<'_>,
        from: &str,
        identity: &str,
        ask: Ask,
    ) -> Result<(), DiskError> {
        let reply = match ask {
            Ask::Join { invitation, seated } => join(turn, identity, &invitation, &seated),
            Ask::Link => (turn.journals.journal(identity))
                .and_then(|journal| turn.node.recovery_link(journal))
                .map(|link| Reply::Link(Box::new(link))),
            Ask::Approve(request) => {
                self.requests.push(*request);
                self.due = true;
                return Ok(());
            }
        };
        let reply = outcome(reply)?.unwrap_or_else(|error| Reply::Unable(error.to_string()));
        turn.send(from, Body::Reply(reply));
        Ok(())
    }

    pub(super) fn asked(&mut self) {
        self.asked = true;
    }

    pub(super) fn recheck(&mut self) {
        self.due = !self.requests.is_empty() || !self.unanswered.is_empty();
    }

    pub(super) fn has_work(&self) -> bool {
        self.asked || self.due
    }

    pub(super) fn advance(&mut self, turn: &mut Turn<'_>) -> Result<(), DiskError> {
        if !self.has_work() {
            return Ok(());
        }
        self.due = false;
        let mut yeses = std::mem::take(&mut self.unanswered);
        for request in std::mem::take(&mut self.requests) {
            match outcome(turn.node.hand_request(&request))? {
                Ok(question) => yeses.push((request.journal(), question)),
                Err(Error::Busy(_)) => self.requests.push(request),
                Err(_) => {}
            }
        }
        if std::mem::take(&mut self.asked) {
            let questions = tolerate(turn.node.questions())?.unwrap_or_default().into_iter();
            let open = questions.filter(|question| question.answer == Answer::Open);
            // Nobody says yes to the end of a wait without having spoken to the owner.
            let changes = open.filter(|it| {
                // A recovery is asked about again only of one who has said yes to it.
                it.may_be_unseen
                    || !matches!(
                        it.subject,
                        Subject::Recovery | Subject::Release { .. } | Subject::End
                    )
            });
            yeses.extend(changes.map(|question| (question.journal, question.id)));
        }
        yeses.sort_unstable();
        yeses.dedup();
        for (journal, question) in yeses {
            if let Err(Error::Busy(_)) = outcome(turn.node.answer(journal, question, true))? {
                self.unanswered.push((journal, question));
            }
        }
        Ok(())
    }
}

fn join(
    turn: &mut Turn<'_>,
    identity: &str,
    invitation: &Invitation,
    seated: &[PeerKey],
) -> Result<Reply> {
    let own = turn.node.card()?.contact.key;
    if seated.contains(&own) {
        let phase = tolerate(turn.node.status(invitation.journal))?.map(|status| status.phase);
        // What a guardian lacks may exist nowhere, and then only a fresh seat makes it count again.
        let behind = phase == Some(Phase::CatchingUp) && invitation.role == Role::Guardian;
        if phase.is_some_and(|phase| phase != Phase::SeatLost) && !behind {
            return Ok(Reply::Seated(own));
        }
    }
    let acceptance = turn.node.accept(invitation)?;
    turn.journals.learn(identity, invitation.journal);
    Ok(Reply::Accepted(Box::new(acceptance)))
}
