//! A peer that holds another identity under the same journal id. `sync/identities.rs` has the rule.

use super::Net;
use super::channel::State;
use crate::journal::Journal;
use crate::node::Env;
use crate::sync::is_another_identity;
use crate::wire::Message;
use crate::{Cause, Head, LinkId, Result};

impl Net {
    /// Notes which identity the peer on `link` holds, and returns whether that is another than this phone's.
    pub(super) fn holds_another_identity(
        &mut self,
        env: &Env,
        journal: &Journal,
        link: LinkId,
        messages: &[Message],
    ) -> bool {
        let Some(channel) = self.channel(journal.id, link) else { return false };
        channel.identity = channel.identity.or_else(|| messages.iter().find_map(Message::identity));
        let ours = journal.identity().or_else(|| env.vault.record(journal.id).ok()?.identity);
        is_another_identity(ours, channel.identity)
    }

    /// Takes none of such a peer's `messages`, and turns to the other peers as if it were down. Nothing halts, since
    /// anyone with an old copy of the draft could bring that about.
    pub(super) fn on_another_identity(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        messages: &[Message],
    ) -> Result<()> {
        let id = journal.id;
        self.end_question(env, id, link);
        self.note_lacking(id, link, Vec::new());
        // It has no use for the rest of what this phone is sending.
        self.on_full(journal, link, true);
        let Some((channel, state)) = self.ends(id, link) else { return Ok(()) };
        if messages.iter().any(|it| matches!(it, Message::Ask(_))) {
            journal.name_identity(state.session.writer(id));
            state.session.send(id, &Message::Denied { chain: u64::MAX });
        }
        if channel.trouble.replace(Cause::AnotherIdentity) != Some(Cause::AnotherIdentity) {
            state.session.send(id, &Message::Full { is_final: true });
        }
        (channel.state, channel.due, channel.theirs) = (State::Idle, None, None);
        channel.may_have_more = false;
        for message in messages {
            if proves_stale(env, journal, message)? {
                return env.heed_proof(journal.id);
            }
        }
        Ok(())
    }
}

/// Whether this phone has signed `message` under the other genesis, and forgotten it (R15).
fn proves_stale(env: &mut Env, journal: &Journal, message: &Message) -> Result<bool> {
    let (id, record) = (journal.id, env.vault.record(journal.id)?);
    Ok(match message {
        Message::Statement(said) => record.forgot(said) && said.is_by_seat(id),
        Message::Run(run) if record.must_hold_all_of(run.log) => {
            let Some(fact) = run.ids(id).pop() else { return Ok(false) };
            let last = Head { log: run.log, seq: run.last(), fact };
            record.seats.iter().any(|seat| run.signature.verify(&seat.0, &last.digest(id)))
                && journal.find(&mut env.rows, &last)?.is_none()
        }
        _ => false,
    })
}
