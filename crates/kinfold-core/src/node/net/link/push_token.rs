//! Telling relays where this phone's pushes go.
//!
//! A relay that takes tokens names its *book* on each link: a number that changes whenever it may have
//! lost them. A relay drops a dead token without a word, so the phone sends one that is held on every link.
//! The word that it is dead, or the answer to a removal, stands for a day while that number does.
//!
//! Only the relays of the app's own list get the token, since whoever has it may be able to wake the phone.
//! Any other is told to drop what it has, unless it has taken this very token.

use serde::{Deserialize, Serialize};

use super::{Link, Net};
use crate::ids::decode;
use crate::limits::PUSH_TOKEN_ANSWERS_MAX;
use crate::node::Env;
use crate::rows::{RowKey, Table};
use crate::wire::{Message, Registration, Serial};
use crate::{LinkId, PeerKey, PushRefusal, PushRelay, PushStatus, PushToken, Result};

const REFRESH_S: u64 = 24 * 3600;
/// How long a wake goes on only for a relay's answer.
const ANSWER_MS: u64 = 3_000;

/// How far one link has come with the token.
#[derive(Default)]
pub(in crate::node) struct Registering {
    book: Option<[u8; 4]>,
    is_own: bool,
    /// The serial number that was last sent on it.
    sent: Option<Serial>,
    /// Until when the answer is awaited.
    pub awaited_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    /// A folder that lies beside another phone's vault must not register the old phone's token.
    phone: PeerKey,
    registration: Registration,
    answers: Vec<Answer>,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    relay: PushRelay,
    book: [u8; 4],
    at_s: u64,
}

impl Net {
    pub(in crate::node) fn set_push_token(
        &mut self,
        env: &mut Env,
        token: Option<&PushToken>,
    ) -> Result<()> {
        token.map_or(Ok(()), PushToken::check)?;
        let is_dead = |it: &Answer| it.relay.refusal == Some(PushRefusal::Dead);
        // The platform may hand out a token again that its service has called dead.
        if kept(env)?.is_some_and(|kept| {
            kept.registration.token.as_ref() == token && !kept.answers.iter().any(is_dead)
        }) {
            return Ok(());
        }
        let registration =
            Registration { serial: Serial(env.rng.u64() as u32), token: token.cloned() };
        let phone = PeerKey(env.vault.phone().public());
        keep(env, phone, registration)?;
        // So that a folder from before this counts as old.
        env.vault.own_mut();
        self.register_everywhere(env)
    }

    /// For an old data folder, whose token the app may have replaced or removed since.
    pub(in crate::node) fn forget_push_token(env: &mut Env) -> Result<()> {
        env.rows.delete(&row())
    }

    /// For a folder that has just moved in. Its token is the old handset's, so relays are told to drop it.
    pub(in crate::node) fn withdraw_push_token(env: &mut Env) -> Result<()> {
        let Some(Kept { phone, .. }) = stored(env)? else { return Ok(()) };
        let registration = Registration { serial: Serial(env.rng.u64() as u32), token: None };
        keep(env, phone, registration)?;
        env.rows.commit()
    }

    pub(in crate::node) fn push_status(env: &mut Env) -> Result<PushStatus> {
        Ok(kept(env)?.map_or_else(PushStatus::default, |kept| PushStatus {
            provider: kept.registration.token.as_ref().map(PushToken::provider),
            relays: kept.answers.iter().map(|it| it.relay).collect(),
        }))
    }

    /// The wake waits for the book, unless that relay has had the last word.
    pub(in crate::node) fn on_book_follows(&mut self, env: &mut Env, link: LinkId) -> Result<()> {
        let Some(peer) = self.links.get(&link).map(|it| it.session.peer) else { return Ok(()) };
        let is_due = due(env, (peer, self.is_own_relay(env, peer)), None)?.is_some();
        if let Some(state) = self.links.get_mut(&link).filter(|it| it.registering.book.is_none()) {
            state.registering.awaited_ms = is_due.then_some(env.now.monotonic_ms + ANSWER_MS);
        }
        Ok(())
    }

    pub(in crate::node) fn on_takes_tokens(
        &mut self,
        env: &mut Env,
        link: LinkId,
        book: [u8; 4],
    ) -> Result<()> {
        let is_own =
            self.links.get(&link).is_some_and(|it| self.is_own_relay(env, it.session.peer));
        if let Some(Link { registering, .. }) = self.links.get_mut(&link) {
            registering.awaited_ms.take_if(|_| registering.sent.is_none());
            (registering.book, registering.is_own) = (Some(book), is_own);
        }
        self.register(env, link)
    }

    pub(in crate::node) fn on_registered(
        &mut self,
        env: &mut Env,
        link: LinkId,
        serial: Serial,
        refusal: Option<PushRefusal>,
    ) -> Result<()> {
        if let Some(state) = self.links.get_mut(&link)
            && let Some(book) = state.registering.book
            && let Some(sent) = state.registering.sent.filter(|sent| sent.is(serial))
            && let Some(mut kept) = kept(env)?
        {
            state.registering.awaited_ms.take_if(|_| sent == serial);
            let relay = PushRelay { key: state.session.peer, refusal };
            let answer = Answer { relay, book, at_s: env.now.wall_s };
            if state.registering.is_own {
                kept.answers = answer.ahead_of(kept.answers);
                env.rows.put(&row(), &kept)?;
            } else {
                let answers = answer.ahead_of(others_answers(env)?);
                env.rows.put(&others_row(), &answers)?;
            }
            self.register_everywhere(env)?;
        }
        Ok(())
    }

    fn register_everywhere(&mut self, env: &mut Env) -> Result<()> {
        let links = Vec::from_iter(self.links.keys().copied());
        links.into_iter().try_for_each(|link| self.register(env, link))
    }

    fn register(&mut self, env: &mut Env, link: LinkId) -> Result<()> {
        let Some(state) = self.links.get_mut(&link) else { return Ok(()) };
        let Some(book) = state.registering.book else { return Ok(()) };
        if let Some(registration) =
            due(env, (state.session.peer, state.registering.is_own), Some(book))?
            && state.registering.sent != Some(registration.serial)
        {
            state.registering.sent = Some(registration.serial);
            state.registering.awaited_ms = Some(env.now.monotonic_ms + ANSWER_MS);
            state.session.send_general(&Message::Register(Box::new(registration)));
        }
        Ok(())
    }
}

impl Answer {
    fn ahead_of(self, mut answers: Vec<Self>) -> Vec<Self> {
        answers.retain(|it| it.relay.key != self.relay.key);
        answers.insert(0, self);
        answers.truncate(PUSH_TOKEN_ANSWERS_MAX);
        answers
    }
}

/// What `relay` has to be told, if anything. Its `book` may have yet to come.
fn due(
    env: &mut Env,
    (relay, is_own): (PeerKey, bool),
    book: Option<[u8; 4]>,
) -> Result<Option<Registration>> {
    let Some(Kept { mut registration, mut answers, .. }) = kept(env)? else { return Ok(None) };
    if is_own {
        registration.serial = registration.serial.marked(others_hold_token(env, relay, &answers));
    } else if registration.token.take().is_some() && answers.iter().any(|it| it.relay.key == relay)
    {
        return Ok(None);
    } else {
        answers = others_answers(env)?;
    }
    let stands = |it: &Answer| {
        it.relay.key == relay
            && book.is_none_or(|book| book == it.book)
            && it.at_s.abs_diff(env.now.wall_s) < REFRESH_S
            && is_final(it.relay.refusal, &registration)
    };
    Ok((!answers.iter().any(stands)).then_some(registration))
}

/// Whether asking again would change nothing. An operator can mend any other refusal, and keep the book.
fn is_final(refusal: Option<PushRefusal>, registration: &Registration) -> bool {
    refusal.map_or(registration.token.is_none(), |it| it == PushRefusal::Dead)
}

/// Whether each journal that has a mailbox on `relay` has others too, and the token in all of those.
fn others_hold_token(env: &Env, relay: PeerKey, answers: &[Answer]) -> bool {
    let holds = |key: &PeerKey| {
        *key == relay || answers.iter().any(|it| it.relay == PushRelay { key: *key, refusal: None })
    };
    env.vault.records().iter().filter(|(_, record)| !record.has_left()).all(|(id, _)| {
        let listed = env.listed_mailboxes(*id).into_iter().map(|it| it.key);
        let mailboxes = Vec::from_iter(env.home_of(*id).chain(listed));
        let has_other = mailboxes.iter().any(|key| *key != relay);
        !mailboxes.contains(&relay) || (has_other && mailboxes.iter().all(holds))
    })
}

/// Stores a registration that no relay has answered.
fn keep(env: &mut Env, phone: PeerKey, registration: Registration) -> Result<()> {
    env.rows.delete(&others_row())?;
    env.rows.put(&row(), &Kept { phone, registration, answers: Vec::new() })
}

fn kept(env: &mut Env) -> Result<Option<Kept>> {
    Ok(stored(env)?.filter(|kept| kept.phone == PeerKey(env.vault.phone().public())))
}

fn stored(env: &mut Env) -> Result<Option<Kept>> {
    Ok(env.rows.first_bytes(&row(), &row().next())?.and_then(|(_, bytes)| decode(&bytes)))
}

/// Those of the relays that are not the app's own, and have been told to drop the token.
fn others_answers(env: &mut Env) -> Result<Vec<Answer>> {
    Ok(env.rows.get(&others_row())?.unwrap_or_default())
}

fn row() -> RowKey {
    RowKey::new(0, Table::PushToken)
}

fn others_row() -> RowKey {
    row().number(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_sent_again_after_a_refusal_that_an_operator_can_mend() {
        let token = Some(PushToken::Fcm { token: "a".into() });
        let registration = Registration { serial: Serial(1), token };
        let refusals = [PushRefusal::NoProvider, PushRefusal::UnlistedHost, PushRefusal::Dead];
        assert_eq!(refusals.map(|it| is_final(Some(it), &registration)), [false, false, true]);
    }
}
