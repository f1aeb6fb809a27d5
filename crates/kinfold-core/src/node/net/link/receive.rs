//! Taking the messages of a frame, and what the roles must then be told.

use crate::fact::Run;
use crate::journal::{Cut, Journal};
use crate::node::Env;
use crate::node::net::Net;
use crate::node::net::channel::Channel;
use crate::wire::Message;
use crate::{FactId, Head, LinkId, LogId, Result};

/// Something that a peer has shown, and that matters to a role. `Node` hands it on.
pub(in crate::node) enum Notice {
    /// Where the pending saves begin in each main log.
    Pending(Vec<(LogId, u64)>),
    /// A peer that holds these facts has no room for the rest.
    NoRoom(Cut),
    /// Some member can get these facts only from a guardian that holds them.
    Tailed(Vec<Head>),
    /// Another device's run of this phone's own journal has been stored.
    Arrived(Box<Run>, Vec<FactId>),
}

impl Net {
    /// Takes the messages of one frame about a journal that this phone holds.
    pub(in crate::node) fn receive(
        &mut self,
        env: &mut Env,
        journal: &mut Journal,
        link: LinkId,
        messages: Vec<Message>,
    ) -> Result<Vec<Notice>> {
        let (id, mut notices) = (journal.id, Vec::new());
        if !self.join(env, journal, link)? {
            if let Some(state) = self.links.get_mut(&link) {
                let refuses =
                    messages.iter().any(|it| matches!(it, Message::Ask(_)) || it.is_goods());
                refuses.then(|| state.session.send_busy(id, &mut env.counters));
            }
            return Ok(notices);
        }
        if self.holds_another_identity(env, journal, link, &messages) {
            self.stirred.insert(id);
            return self.on_another_identity(env, journal, link, &messages).map(|()| notices);
        }
        let mut messages =
            messages.into_iter().filter(|it| !matches!(it, Message::Identity(_))).peekable();
        while let Some(message) = messages.next() {
            self.dispatch(env, journal, link, message, &mut messages, &mut notices)?;
        }
        let digest = journal.digest();
        let channels = self.topics.get_mut(&id).into_iter().flat_map(|it| &mut it.channels);
        channels.for_each(|channel| channel.note_own(digest));
        self.note_level_mailboxes(env, journal)?;
        self.stirred.insert(id);
        Ok(notices)
    }

    fn dispatch(
        &mut self,
        env: &mut Env,
        journal: &mut Journal,
        link: LinkId,
        message: Message,
        rest: &mut std::iter::Peekable<impl Iterator<Item = Message>>,
        notices: &mut Vec<Notice>,
    ) -> Result<()> {
        // Or phones whose channels all wait for each other's would keep them for good.
        if !matches!(message, Message::Busy { .. })
            && let Some(state) = self.links.get_mut(&link)
        {
            state.used_ms = env.now.monotonic_ms;
        }
        self.note_word(env, journal, link, &message);
        self.note_stance(env, journal, link, &message)?;
        match message {
            Message::Ask(ask) => self.on_ask(env, journal, link, &ask)?,
            Message::Holds(digest) => self.on_holds(env, journal, link, digest),
            Message::Has(has) => self.on_has(env, journal, link, has)?,
            Message::Lacks { salt, chain, lacks } => {
                self.check_commits_had(env, journal, link, chain)?;
                self.on_lacks(env, journal, link, salt, (chain, &lacks))?
            }
            Message::Done(done) => {
                let open = self.channel(journal.id, link).and_then(Channel::question);
                let wanted = open.map(|it| std::mem::take(&mut it.wanted)).unwrap_or_default();
                self.on_done(env, journal, link, &done, notices)?;
                self.on_wanted(env, journal, link, wanted)?
            }
            Message::Denied { chain } => self.on_denied(env, journal, link, chain)?,
            Message::Unadmitted { is_banned } => {
                self.on_unadmitted(env, journal, link, is_banned)?
            }
            Message::Former(relays) => self.on_former(env, journal.id, link, relays),
            Message::Pass(pass) => self.on_pass(env, journal.id, link, pass)?,
            Message::Forgotten(heads) => self.on_forgotten(env, journal, link, &heads)?,
            Message::Refilling(stage) => self.on_refilling(journal, link, stage),
            Message::Wanted(wanted) => self.on_wanted(env, journal, link, wanted)?,
            Message::Step(step) => self.on_step(env, journal, link, &step)?,
            Message::BypassesWanted { chain, wanted } => {
                notices.extend(self.on_bypasses_wanted(env, journal, link, (chain, wanted)))
            }
            Message::Stamp(stamp) => self.on_stamp(env, journal, link, stamp)?,
            Message::Unbroken(stamp) => self.keep_stamp(journal, link, stamp),
            Message::Service => {
                self.channel(journal.id, link).into_iter().for_each(|it| it.is_service = true)
            }
            Message::WordWanted(wanted) => self.on_word_wanted(journal.id, link, wanted),
            Message::Awaited | Message::Canvass(_) | Message::Named(_) => {}
            Message::Changed(digest) => self.on_changed(env, journal, link, digest),
            Message::Missed => {
                self.channel(journal.id, link).into_iter().for_each(Channel::on_missed)
            }
            Message::DiskFull => {
                self.channel(journal.id, link).into_iter().for_each(Channel::on_disk_full)
            }
            Message::Full { is_final } => self.on_full(journal, link, is_final),
            Message::Busy { retry_ms } => {
                env.counters.busy_received += 1;
                self.on_busy(env, journal, link, retry_ms);
            }
            Message::NeedsUpgrade(older) => self.on_needs_upgrade(env, journal.id, link, older),
            first => {
                let rest = std::iter::from_fn(|| rest.next_if(Message::is_goods));
                self.take_goods(env, journal, link, [first].into_iter().chain(rest))?;
                notices.extend(self.announce(env, journal, Some(link))?);
            }
        }
        Ok(())
    }
}
