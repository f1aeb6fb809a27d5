//! Telling relays where this phone's pushes go.
//!
//! A relay that takes tokens names its *book* on each link: a number that changes whenever it may have
//! lost them. The phone registers if its token or that number is new, and otherwise once a day.

use serde::{Deserialize, Serialize};

use super::Net;
use crate::ids::decode;
use crate::node::Home;
use crate::rows::{RowKey, Table};
use crate::wire::{Message, Registration};
use crate::{LinkId, PeerKey, PushRefusal, PushRelay, PushStatus, PushToken, Result};

const REFRESH_S: u64 = 24 * 3600;
/// How long a wake goes on only for a relay's answer.
const ANSWER_MS: u64 = 3_000;
/// The most relays whose answers are kept. A further one is told again in each wake.
const ANSWERS_MAX: usize = 128;

/// How far one link has come with the token.
#[derive(Default)]
pub(in crate::node) struct Registering {
    book: Option<[u8; 4]>,
    /// The serial number that was last sent on it.
    sent: Option<u32>,
    /// Until when the answer is awaited.
    pub awaited_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    /// A folder that has moved to another phone must not register the old phone's token.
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
        home: &mut Home,
        token: Option<&PushToken>,
    ) -> Result<()> {
        token.map_or(Ok(()), PushToken::check)?;
        let is_dead = |it: &Answer| it.relay.refusal == Some(PushRefusal::Dead);
        // The platform may hand out a token again that its service has called dead.
        if kept(home)?.is_some_and(|kept| {
            kept.registration.token.as_ref() == token && !kept.answers.iter().any(is_dead)
        }) {
            return Ok(());
        }
        let registration = Registration { serial: home.rng.u64() as u32, token: token.cloned() };
        home.rows.put(
            &row(),
            &Kept {
                phone: PeerKey(home.keeper.phone().public()),
                registration,
                answers: Vec::new(),
            },
        )?;
        let links = Vec::from_iter(self.links.keys().copied());
        links.into_iter().try_for_each(|link| self.register(home, link))
    }

    pub(in crate::node) fn push_status(home: &mut Home) -> Result<PushStatus> {
        Ok(kept(home)?.map_or_else(PushStatus::default, |kept| PushStatus {
            provider: kept.registration.token.as_ref().map(PushToken::provider),
            relays: kept.answers.iter().map(|it| it.relay).collect(),
        }))
    }

    /// Only the relays of the app's own list get the token, since whoever has it may be able to wake the phone.
    pub(in crate::node) fn on_takes_tokens(
        &mut self,
        home: &mut Home,
        link: LinkId,
        book: [u8; 4],
    ) -> Result<()> {
        if self.links.get(&link).is_some_and(|it| self.is_own_relay(home, it.session.peer)) {
            self.links.entry(link).and_modify(|it| it.registering.book = Some(book));
        }
        self.register(home, link)
    }

    pub(in crate::node) fn on_registered(
        &mut self,
        home: &mut Home,
        link: LinkId,
        serial: u32,
        refusal: Option<PushRefusal>,
    ) -> Result<()> {
        if let Some(state) = self.links.get_mut(&link)
            && let Some(book) = state.registering.book
            && state.registering.sent == Some(serial)
            && let Some(mut kept) = kept(home)?
        {
            state.registering.awaited_ms = None;
            let relay = PushRelay { key: state.session.peer, refusal };
            kept.answers.retain(|it| it.relay.key != relay.key);
            kept.answers.insert(0, Answer { relay, book, at_s: home.now.wall_s });
            kept.answers.truncate(ANSWERS_MAX);
            home.rows.put(&row(), &kept)?;
        }
        Ok(())
    }

    fn register(&mut self, home: &mut Home, link: LinkId) -> Result<()> {
        let Some(state) = self.links.get_mut(&link) else { return Ok(()) };
        let Some(book) = state.registering.book else { return Ok(()) };
        let Some(Kept { registration, answers, .. }) = kept(home)? else { return Ok(()) };
        let stands = |it: &Answer| {
            (it.relay.key, it.book) == (state.session.peer, book)
                && it.at_s.abs_diff(home.now.wall_s) < REFRESH_S
                && it.relay.refusal != Some(PushRefusal::NoRoom)
        };
        if !answers.iter().any(stands) && state.registering.sent != Some(registration.serial) {
            state.registering.sent = Some(registration.serial);
            state.registering.awaited_ms = Some(home.now.monotonic_ms + ANSWER_MS);
            state.session.send_general(&Message::Register(Box::new(registration)));
        }
        Ok(())
    }
}

fn kept(home: &mut Home) -> Result<Option<Kept>> {
    let found = home.rows.first_bytes(&row(), &row().next())?;
    Ok(found
        .and_then(|(_, bytes)| decode::<Kept>(&bytes))
        .filter(|kept| kept.phone == PeerKey(home.keeper.phone().public())))
}

fn row() -> RowKey {
    RowKey::new(0, Table::PushToken)
}
