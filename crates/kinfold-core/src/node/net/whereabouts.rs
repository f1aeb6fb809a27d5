//! A device whose mailboxes have changed says which it uses now, so that its holders need not guess.
//!
//! A thief's device can say so too. So the word only adds to what a holder must reach before it has
//! caught up, and it has no addresses: it sends no holder to another relay, and away from none.

use serde::{Deserialize, Serialize};

use super::Net;
use crate::journal::Journal;
use crate::node::Home;
use crate::statement::{Letter, Topic};
use crate::{Contact, JournalId, PeerKey, Result, Role};

/// More mailboxes than an app and its tokens give a device.
const NAMED_MAX: usize = 16;

/// The relays that its author dials. It names none while it follows a signed list.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Whereabouts(pub Vec<PeerKey>);

impl Letter for Whereabouts {
    const TOPIC: Topic = Topic(8);
    const AUTHORS: &[Role] = &[Role::Device];
}

impl Home {
    /// Notes the mailboxes that a device has as it founds or joins. Its holders have those from tokens.
    pub(super) fn note_first_mailboxes(&mut self, id: JournalId) -> Result<()> {
        let (listed, record) = (self.listed_mailboxes(id), self.keeper.record(id)?);
        let is_new = record.chain == 0 || record.genesis.is_some();
        if is_new && record.listed.is_empty() && !listed.is_empty() {
            self.keeper.record_mut(id)?.listed = listed;
        }
        Ok(())
    }

    /// Names this device's mailboxes, unless it still has its first ones and no device has named any.
    /// A statement goes with its seat, so each device must repeat the news of a move.
    pub(in crate::node) fn name_mailboxes(
        &mut self,
        journal: &mut Journal,
        may_sign: bool,
    ) -> Result<()> {
        let id = journal.id;
        self.note_first_mailboxes(id)?;
        let Some(device) = self.device(journal).filter(|_| may_sign) else { return Ok(()) };
        let has_moved = keys(&self.keeper.record(id)?.listed) != keys(&self.listed_mailboxes(id));
        if !has_moved && self.whereabouts(journal)?.is_empty() {
            return Ok(());
        }
        let now = match self.config.is_list_signed {
            true => Whereabouts::default(),
            false => Whereabouts(keys(&self.mailboxes_of(id))),
        };
        let said: Option<Whereabouts> = journal.letter(&mut self.rows, device.seat.key, None)?;
        if said.unwrap_or_default() != now {
            self.say(journal, device.seat.key, 0, now.body())?;
            self.keeper.record_mut(id)?.listed.clear();
        }
        Ok(())
    }

    /// What each of the present devices names, if it names any.
    fn whereabouts(&mut self, journal: &Journal) -> Result<Vec<Whereabouts>> {
        let mut all = Vec::new();
        for device in &journal.epoch.devices {
            let said: Option<Whereabouts> =
                journal.letter(&mut self.rows, device.seat.key, None)?;
            all.extend(said.filter(|it| (1..=NAMED_MAX).contains(&it.0.len())));
        }
        Ok(all)
    }
}

impl Net {
    /// Has a holder follow what its ward's devices have said.
    pub(super) fn hear_whereabouts(&mut self, home: &mut Home, journal: &Journal) -> Result<()> {
        let id = journal.id;
        if home.keeper.record(id)?.role == Role::Device {
            return Ok(());
        }
        let all = home.whereabouts(journal)?;
        if all != self.whereabouts(id) {
            self.topics.entry(id).or_default().whereabouts = all;
            self.keep_mailboxes(home, id)?;
        }
        Ok(())
    }

    pub(super) fn whereabouts(&self, id: JournalId) -> &[Whereabouts] {
        self.topics.get(&id).map_or(&[], |topic| &topic.whereabouts)
    }

    /// For each device that names mailboxes: those that this phone has too, or else all of them.
    pub(super) fn devices_mailboxes(&self, home: &Home, id: JournalId) -> Vec<Vec<PeerKey>> {
        let in_common = |Whereabouts(named): &Whereabouts| {
            let mut known = keys(&home.mailboxes_of(id));
            known.retain(|key| named.contains(key));
            if known.is_empty() { named.clone() } else { known }
        };
        self.whereabouts(id).iter().map(in_common).collect()
    }
}

/// Sorted, so that a new order or address is no move.
fn keys(relays: &[Contact]) -> Vec<PeerKey> {
    let mut keys = Vec::from_iter(relays.iter().take(NAMED_MAX).map(|relay| relay.key));
    keys.sort_unstable();
    keys
}
