//! Only the mailboxes of a journal's [home](crate::node::env::journal_home) say that a phone has caught up.

use super::channel::Channel;
use super::outcome::PeerState;
use super::{Net, Topic};
use crate::limits::MAILBOXES_MAX;
use crate::node::Env;
use crate::wire::{DeviceUse, Gap};
use crate::{Cause, JournalId, PeerKey, Result};

impl Net {
    /// Makes sure of a guessed home, once each of its mailboxes has shown that the members use it.
    /// One that a single phone has filled is `Lost`, and one that only holders have lacks a device.
    pub(super) fn confirm_home(&self, env: &mut Env, id: JournalId) -> Result<()> {
        let guess = &env.vault.record(id)?.home;
        let is_in_use = |it: &Channel| it.has_shown_all() && it.gaps().worst < Some(Gap::Lost);
        let confirms = |key| {
            self.channels_of(id).any(|it| {
                it.reader.peer == key && is_in_use(it) && it.gaps().device == DeviceUse::Seen
            })
        };
        if guess.confirmed_by(confirms) > guess.certainty {
            env.vault.record_mut(id)?.confirm_home();
        }
        self.keep_devices_mailboxes(env, id)
    }

    /// Goes on dialling a listed mailbox that a device uses, whatever the app lists later. The members
    /// may have no other in common, and a holder may have taken it for the home.
    fn keep_devices_mailboxes(&self, env: &mut Env, id: JournalId) -> Result<()> {
        for channel in self.channels_of(id) {
            let (record, key) = (env.vault.record(id)?, channel.reader.peer);
            if !record.home.has(key)
                && (channel.gaps().device == DeviceUse::Seen && channel.has_shown_all())
                && record.mailboxes.len() < MAILBOXES_MAX
                && record.mailboxes.iter().all(|it| it.key != key)
                && let Some(relay) = env.listed_mailboxes(id).into_iter().find(|it| it.key == key)
            {
                env.vault.record_mut(id)?.keep_mailbox(relay);
            }
        }
        Ok(())
    }

    /// Leaves no relay level whose word does not count.
    pub(super) fn keep_home_peers(
        &self,
        env: &Env,
        (id, topic): (JournalId, &Topic),
        peers: &mut Vec<(PeerKey, PeerState)>,
    ) {
        peers.retain_mut(|(peer, state)| {
            let channel = topic.channels.iter().find(|it| it.reader.peer == *peer);
            let holds_all = state.is_enough() || *state == PeerState::Failed(Cause::Refilling);
            if !holds_all || channel.is_none_or(|it| self.has_a_say(env, id, it)) {
                return true;
            }
            *state = PeerState::Failed(Cause::NotHome);
            env.home_of(id).any(|guess| guess == *peer)
        });
    }

    /// Whether the peer on `channel` is another member, or a mailbox whose word counts. No spare is.
    pub(super) fn has_a_say(&self, env: &Env, id: JournalId, channel: &Channel) -> bool {
        let (peer, Ok(record)) = (channel.reader.peer, env.vault.record(id)) else {
            return false;
        };
        let is_empty = channel.trouble == Some(Cause::Denied) && channel.denied_chain == 0;
        let may_stand_in = || !is_empty && env.mailboxes_of(id).iter().any(|it| it.key == peer);
        !channel.is_mailbox()
            || (record.home.counts(peer, channel.gaps().device)
                && (record.home.has(peer) || may_stand_in()))
    }
}
