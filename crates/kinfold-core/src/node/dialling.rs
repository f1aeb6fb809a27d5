//! The calls that say whom a phone dials, and over what kind of link.

use std::sync::Arc;

use super::Node;
use super::env::timers::{Timer, Timers};
use super::net::Net;
use super::net::addresses::Round;
use super::net::passes::row;
use super::net::path::CRAWL_BYTES;
use crate::limits::{MAILBOXES_MAX, NAME_BYTES_MAX};
use crate::sync::{CROWD_MS, Gate};
use crate::{Contact, DialRank, Error, LinkId, Pass, PeerKey, Result};

impl Node {
    /// Starts a wake, or ends it and forgets every link and dial.
    pub fn set_online(&mut self, online: bool) {
        if online == self.net.online {
            return;
        }
        let (metered, hurry) = (self.net.metered, self.net.hurry);
        let gate = Arc::new(Gate::new(&self.env.config.limits));
        let stamps = std::mem::take(&mut self.net.stamps);
        let had = std::mem::take(&mut self.net.had);
        self.net = Net { stamps, had, online, metered, hurry, gate, ..Net::default() };
        self.net.online_since_ms = self.env.now.monotonic_ms;
        self.env.timers = Timers::default();
        self.env.outputs.clear();
        self.set_upkeep(online);
        if online {
            self.env.due.extend(self.env.journals());
            if self.env.is_searching() {
                self.env.arm(Timer::Search, 0);
            }
        } else if self.state.index_waits {
            self.env.due.extend(self.env.own_journal());
        }
    }

    /// Replaces the list of relays, and ends the links of peers that join or leave it, because
    /// what they may read has changed. A relay with a new address is dialled there: its old machine
    /// may run on, but the other members have left it.
    pub fn set_relays(&mut self, relays: Vec<Contact>) {
        // Whether a home is this operator's may show only in the list that ends here.
        for id in self.env.journals() {
            self.env.keep_home(id);
        }
        self.env.config.is_list_signed = false;
        self.env.vault.well_noted.clear();
        let before = std::mem::replace(&mut self.env.config.relays, relays);
        let lists = |relays: &[Contact], peer| relays.iter().any(|relay| relay.key == peer);
        let changed = |peer| lists(&before, peer) != lists(&self.env.config.relays, peer);
        let links = self.net.links.iter().filter(|(_, link)| changed(link.session.peer));
        for link in links.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.net.close_link(&mut self.env, link);
        }
        let moved = self.env.config.relays.iter().filter(|relay| !before.contains(relay));
        let moved = Vec::from_iter(moved.map(|relay| relay.key));
        let links = self.net.links.iter().filter(|(_, link)| moved.contains(&link.session.peer));
        for link in Vec::from_iter(links.map(|(id, _)| *id)) {
            self.net.reconnect(&mut self.env, link);
        }
        for (_, peer) in self.net.peers.iter_mut().filter(|(key, _)| moved.contains(key)) {
            peer.round = Round::default();
        }
        self.net.topics.values_mut().for_each(|topic| topic.mailboxes.clear());
        self.env.due.extend(self.env.journals());
    }

    /// The same for a list that the operator has signed.
    pub fn set_signed_relays(&mut self, relays: Vec<Contact>) {
        self.set_relays(relays);
        self.env.config.is_list_signed = true;
    }

    /// Reports that a dial did not give a link.
    pub fn dial_failed(&mut self, peer: PeerKey) {
        self.net.dial_next(&mut self.env, peer, false);
    }

    /// The same, where something at the address took the call and hung up without a word.
    pub fn dial_hung_up(&mut self, peer: PeerKey) {
        self.net.dial_next(&mut self.env, peer, true);
    }

    /// Reports that a relay answered a dial with `busy`.
    pub fn dial_refused(&mut self, relay: PeerKey) {
        // Anything at a token's address can say that.
        self.net.peers.get_mut(&relay).into_iter().for_each(|state| state.round = Round::default());
        self.net.count_failure(&mut self.env, relay);
        self.net.leave_alone(&mut self.env, relay, CROWD_MS.into());
    }

    /// Reports that an [errand](crate::Output::Errand) is over, and whether its peer was there.
    pub fn errand_ended(&mut self, peer: &Contact, is_reached: bool) {
        self.net.end_errand(&mut self.env, peer, is_reached);
    }

    /// The rank for the dials of the last flush. `luck` is random, and lasts while the phone is online.
    pub fn dial_rank(&self, luck: u8) -> DialRank {
        DialRank::new(self.net.has_pending || !self.env.vault.own().open.is_empty(), luck)
    }

    /// Takes the operator's pass for a journal of this phone, or for its draft. The other members get it from
    /// their peers.
    pub fn set_pass(&mut self, pass: &Pass) -> Result<()> {
        if !pass.is_genuine() {
            return Err(Error::Invalid("this pass has a bad signature".into()));
        }
        let is_draft = self.env.vault.record(pass.journal).is_ok_and(|it| it.founding.is_some());
        if !is_draft && !self.net.follows(&self.env, pass.journal) {
            let why = format!(
                "this pass is for journal {}, which this phone does not hold",
                pass.journal
            );
            return Err(Error::NotFound(why));
        }
        let mut held = self.net.passes(&mut self.env, pass.journal)?;
        held.retain(|(source, _)| source.is_some());
        held.push((None, *pass));
        self.env.rows.put(&row(pass.journal), &held)?;
        if is_draft {
            return Ok(());
        }
        self.net.try_passes_again(pass.journal);
        self.with(pass.journal, |node, journal| node.net.reopen_all(&mut node.env, journal))
    }

    /// While the link is metered, values in chunks wait, unless a small save or an agreement waits
    /// for them.
    pub fn set_metered(&mut self, metered: bool) {
        if std::mem::replace(&mut self.net.metered, metered) == metered {
            return;
        }
        for id in Vec::from_iter(self.net.topics.keys().copied()) {
            self.net.doubt_all(id);
        }
        // A phone may be giving chunks that were not asked for, and a relay never is.
        let may_carry = self.net.links.iter().filter(|(_, state)| {
            metered && !(state.is_idle() && self.net.is_mailbox(&self.env, state.session.peer))
        });
        for link in Vec::from_iter(may_carry.map(|(link, _)| *link)) {
            self.net.reconnect(&mut self.env, link);
        }
    }

    /// Says that a frame is still arriving on `link` after some seconds, and has `bytes` so far.
    pub fn note_arriving(&mut self, link: LinkId, bytes: usize) {
        let now_ms = self.env.now.monotonic_ms;
        let Some(state) = self.net.links.get_mut(&link) else { return };
        state.session.note_arriving(bytes, now_ms);
        if bytes < CRAWL_BYTES && state.asked > 0 && self.net.note_crawl(&mut self.env, link, bytes)
        {
            self.net.reconnect(&mut self.env, link);
        }
    }

    /// Refuses the mailboxes of a token if they are past a limit.
    pub(super) fn check_mailboxes(named: &[Contact]) -> Result<()> {
        if named.len() > MAILBOXES_MAX || !named.iter().all(Contact::is_dialable) {
            return Err(Error::Invalid(format!(
                "a token names at most {MAILBOXES_MAX} relays, each by a host:port of up to {NAME_BYTES_MAX} bytes"
            )));
        }
        Ok(())
    }
}
