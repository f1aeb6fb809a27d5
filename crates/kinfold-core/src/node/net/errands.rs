//! Handing a statement to a journal that this phone may not read.
//!
//! It goes to the journal's mailboxes, or to its phones if one of those cannot be reached. Its
//! signature is the check, so it needs no channel.

use super::Net;
use crate::node::Home;
use crate::statement::Statement;
use crate::wire::Message;
use crate::{Contact, Direct, Invitation, JournalId, PeerKey, mailboxes};

/// What is still to be handed over in this wake.
#[derive(Default)]
pub(in crate::node) struct Errands {
    /// What the caller knows these errands by.
    pub round: Option<(u64, u64)>,
    open: Vec<Errand>,
}

struct Errand {
    journal: JournalId,
    statement: Statement,
    /// Who is still to get it.
    peers: Vec<Contact>,
    /// Who gets it too if one of those cannot be reached.
    fallback: Vec<Contact>,
}

impl Net {
    /// Replaces the errands. Each is a statement, and the invitation that leads to its journal.
    pub(in crate::node) fn begin_errands(
        &mut self,
        home: &mut Home,
        round: (u64, u64),
        errands: impl Iterator<Item = (Statement, Invitation)>,
    ) {
        let (config, own) = (&home.config, home.keeper.phone().public());
        // A phone that came with other relays may know of the present ones only through its own journal.
        let record = home.own_journal().and_then(|id| home.keeper.records().get(&id));
        let named = record.map_or(&[][..], |record| &record.mailboxes);
        let open = errands.map(|(statement, invitation)| {
            let Invitation { journal, contacts: mut fallback, mailboxes: mut peers, .. } =
                invitation;
            let listed = mailboxes(&journal.0, &config.relays, config.mailboxes);
            for relay in listed.into_iter().chain(named) {
                let is_new = peers.iter().all(|noted| noted.key != relay.key);
                peers.extend(is_new.then(|| relay.clone()));
            }
            fallback.retain(|phone| config.direct != Direct::Never && phone.key.0 != own);
            if peers.is_empty() || config.direct == Direct::Always {
                peers.append(&mut fallback);
            }
            Errand { journal, statement, peers, fallback }
        });
        self.errands = Errands { round: Some(round), open: open.collect() };
        self.run_errands(home);
    }

    /// Sends what can be sent, and dials for the rest.
    pub(super) fn run_errands(&mut self, home: &mut Home) {
        for mut errand in std::mem::take(&mut self.errands.open) {
            errand.peers.retain(|peer| {
                let link = self.links.iter().find(|(_, link)| link.session.peer == peer.key);
                let link = link.map(|(id, _)| *id);
                match link {
                    Some(link) => self.send_confirmed(
                        home,
                        link,
                        Some(errand.journal),
                        &Message::Disown(errand.statement.clone()),
                    ),
                    None => self.dial_once(home, peer.clone()),
                }
                link.is_none()
            });
            self.errands.open.extend((!errand.peers.is_empty()).then_some(errand));
        }
    }

    /// Turns to the phones of the journals for which `peer` could not be reached.
    pub(super) fn reroute_errands(&mut self, home: &mut Home, peer: PeerKey) {
        for errand in &mut self.errands.open {
            if errand.peers.iter().any(|untold| untold.key == peer) {
                errand.peers.append(&mut errand.fallback);
            }
        }
        self.run_errands(home);
    }
}
