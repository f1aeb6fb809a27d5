//! Reading a journal's names and addresses, and passing on a phone's own when they change.

use zeroize::Zeroizing;

use super::env::standing::MaySign;
use super::{Env, Node};
use crate::cards::{CardKey, Restated, SeatCard};
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::limits::NAME_BYTES_MAX;
use crate::roster::Seat;
use crate::statement::{Body, Kind, Section, Slot};
use crate::{Card, Contact, Hash, JournalId, Result, Role, SeatKey, same_name};

impl Env {
    pub(super) fn card_key(&self, id: JournalId) -> Option<&CardKey> {
        self.vault.records().get(&id)?.card_key.as_ref()
    }

    pub(crate) fn first_card(&self, id: JournalId, seat: &Seat) -> Card {
        seat.first_card(self.card_key(id))
    }

    /// The newest card of `seat`.
    pub(super) fn card_of(&mut self, journal: &Journal, seat: &Seat) -> Result<Card> {
        let restated = self.restated(journal, seat.key)?;
        let card = restated.and_then(|it| Card::checked(it.name, seat.phone(), it.address));
        Ok(card.unwrap_or_else(|| self.first_card(journal.id, seat)))
    }

    /// The phones of the roster that can be dialled.
    pub(super) fn contacts(&mut self, journal: &Journal) -> Result<Vec<Contact>> {
        let mut contacts = Vec::new();
        for (_, seat) in journal.epoch.seats() {
            contacts.push(self.card_of(journal, seat)?.contact);
        }
        contacts.retain(|contact| contact.address.is_some());
        Ok(contacts)
    }

    fn restated(&mut self, journal: &Journal, seat: SeatKey) -> Result<Option<Restated>> {
        let said = journal.statement(&mut self.rows, Slot::new(0, Kind::Card, seat, 0))?;
        let Some(Body::Card(cipher)) = said.map(|said| said.body) else { return Ok(None) };
        Ok(self.card_key(journal.id).and_then(|key| key.for_seat(seat).read_restated(&cipher)))
    }
}

impl Node {
    /// The card that `seat` was taken with.
    pub(crate) fn first_card(&self, id: JournalId, seat: &Seat) -> Card {
        self.env.first_card(id, seat)
    }

    /// Names the owner of journal `id` to someone who must decide on a request. Any one device can
    /// rename its owner, and anyone can take a name, so neither may make this pass for another.
    pub(super) fn owner_to_decide_for(&self, id: JournalId) -> Result<String> {
        let record = self.env.vault.record(id)?;
        let mut marks = Vec::new();
        if let Some(first) = record.first_owner.as_ref().filter(|first| **first != record.owner) {
            marks.push(format!("renamed from \"{first}\""));
        }
        let mut others =
            self.env.vault.records().iter().filter(|(other, it)| **other != id && !it.has_left());
        if others.any(|(_, other)| same_name(&other.owner, &record.owner)) {
            marks.extend(record.identity.map(|identity| format!("identity {identity:.12}")));
        }
        Ok(match marks.is_empty() || record.role == Role::Device {
            true => record.owner.clone(),
            false => format!("{} ({})", record.owner, marks.join(", ")),
        })
    }

    /// Keeps the record's card key, owner's name and contacts in line with the journal, and says
    /// what has changed on this phone. It reads no row unless one of those may have changed.
    pub(super) fn keep_cards(
        &mut self,
        journal: &mut Journal,
        may_sign: Option<MaySign>,
    ) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        // A phone that is not seated yet keeps what it was handed, which may be newer.
        let seat = record.seat_in(&journal.epoch).and_then(|(_, key)| journal.epoch.seat(key));
        let Some((role, seat)) = seat.map(|(role, seat)| (role, seat.clone())) else {
            return Ok(());
        };
        if record.cards == self.cards_digest(journal) {
            return Ok(());
        }
        self.learn_card_key(journal, role, seat.key)?;
        self.learn_owner(journal)?;
        if role == Role::Device {
            self.owner().forget_authors(journal);
            self.rename_owner(journal, &seat)?;
        }
        if may_sign.is_some() {
            // Without a word of the journal's own, a token's name for the owner would stay.
            if role == Role::Device && self.env.vault.record(journal.id)?.renamed == (0, 0) {
                self.env.vault.record_mut(journal.id)?.confirm_first_name();
            }
            self.restate_card(journal, role, &seat)?;
            if role == Role::Device {
                self.hand_over_card_key(journal, seat.key)?;
            }
        }
        let (contacts, digest) = (self.env.contacts(journal)?, self.cards_digest(journal));
        if may_sign.is_some() || contacts != self.env.vault.record(journal.id)?.contacts {
            self.env
                .vault
                .record_mut(journal.id)?
                .follow_cards(contacts, if may_sign.is_some() { digest } else { 0 });
            // Its note of this journal may be out of date.
            self.env.due.extend(self.env.own_journal().filter(|own| *own != journal.id));
        }
        Ok(())
    }

    /// Changes with the roster's seats, the statements about cards, and this phone's own card.
    fn cards_digest(&self, journal: &Journal) -> u64 {
        let items = journal.root.recent.iter();
        let said = items.filter(|item| matches!(item.slot.kind, Kind::Card | Kind::CardKey));
        let said = said.fold(0u64, |sum, item| sum.wrapping_add(item.id));
        let epoch = &journal.epoch;
        let roster = (epoch.identity, epoch.dealt, epoch.devices_seated, epoch.removal);
        let own = (&self.env.config.name, &self.env.config.address, journal.root.local.keys > 0);
        Hash::of("kinfold 1 cards", &(roster, said, own, self.env.card_key(journal.id))).short()
    }

    /// A device works the key out. A holder takes the one that a present device has sealed to it.
    fn learn_card_key(&mut self, journal: &Journal, role: Role, seat: SeatKey) -> Result<()> {
        let key = if role == Role::Device {
            self.owner().data_key(journal, 0)?.as_ref().map(CardKey::of)
        } else {
            let said = journal.statements(&mut self.env.rows, Section::STANDING, Kind::CardKey)?;
            let (secret, context) = (self.env.vault.secret(seat)?, card_key_context(journal.id));
            said.iter().find_map(|statement| {
                let Body::CardKey(sealed) = &statement.body else { return None };
                decode(&secret.open(&context, &sealed.iter().find(|(to, _)| *to == seat)?.1)?)
            })
        };
        if let Some(key) = key.filter(|key| Some(key) != self.env.card_key(journal.id)) {
            self.env.vault.record_mut(journal.id)?.learn_card_key(key);
        }
        Ok(())
    }

    /// Takes the owner's newest name. A thief's cannot outlast the epoch in which it was given.
    fn learn_owner(&mut self, journal: &Journal) -> Result<()> {
        for device in &journal.epoch.devices {
            if let Some((renamed, name)) =
                self.env.restated(journal, device.seat.key)?.and_then(|it| it.owner)
                && let record = self.env.vault.record(journal.id)?
                && (renamed, &name) > (record.renamed, &record.owner)
                && renamed.0 <= journal.epoch.number
                && name.len() <= NAME_BYTES_MAX
            {
                self.env.vault.record_mut(journal.id)?.learn_owner(renamed, name);
            }
        }
        Ok(())
    }

    /// Renaming a device renames its owner if the two had one name, or it is the only device.
    fn rename_owner(&mut self, journal: &Journal, seat: &Seat) -> Result<()> {
        let (before, name) = (self.env.card_of(journal, seat)?.name, &self.env.config.name);
        let (record, epoch) = (self.env.vault.record(journal.id)?, &journal.epoch);
        let is_owners = before == record.owner || epoch.devices.len() == 1;
        if is_owners
            && ![&before, &record.owner].contains(&name)
            && !name.is_empty()
            && self.is_readable(journal, seat)
        {
            // It must outrank the first name, which other devices may state meanwhile.
            let count = if record.renamed.0 == epoch.number { record.renamed.1.max(1) } else { 0 };
            let renamed = (epoch.number, count.saturating_add(1));
            self.env.vault.record_mut(journal.id)?.rename_owner(renamed, name.clone());
        }
        Ok(())
    }

    fn restate_card(&mut self, journal: &mut Journal, role: Role, seat: &Seat) -> Result<()> {
        let (card, said) =
            (self.env.card_of(journal, seat)?, self.env.restated(journal, seat.key)?);
        let record = self.env.vault.record(journal.id)?;
        // A statement goes with its seat, so each device repeats the owner's name.
        let now = Restated {
            name: if self.env.config.name.is_empty() { &card.name } else { &self.env.config.name }
                .clone(),
            address: self.env.config.address.clone(),
            owner: (role == Role::Device).then(|| (record.renamed, record.owner.clone())),
        };
        let first = Restated { name: card.name, address: card.contact.address, owner: None };
        if let Some(key) = record.card_key.as_ref().filter(|_| now != said.unwrap_or(first)) {
            let body = Body::Card(key.for_seat(seat.key).restate(&now));
            self.env.say(journal, seat.key, 0, body)?;
        }
        Ok(())
    }

    fn hand_over_card_key(&mut self, journal: &mut Journal, device: SeatKey) -> Result<()> {
        let Some(key) = self.env.card_key(journal.id) else { return Ok(()) };
        let plain = Zeroizing::new(encode(key));
        let lacks = |seat: &&Seat| {
            matches!(seat.card, SeatCard::Clear(_)) || !self.is_readable(journal, seat)
        };
        let lacking: Vec<_> = journal.epoch.circle.seats().filter(lacks).cloned().collect();
        let said = journal.statement(&mut self.env.rows, Slot::new(0, Kind::CardKey, device, 0))?;
        let has = |seat: &Seat| match said.as_ref().map(|said| &said.body) {
            Some(Body::CardKey(sealed)) => sealed.iter().any(|(to, _)| *to == seat.key),
            _ => false,
        };
        if !lacking.iter().all(has) {
            let context = card_key_context(journal.id);
            let seal = |seat: &Seat| {
                Some((seat.key, seat.seal.seal(&mut self.env.rng, &context, &plain)?))
            };
            let body = Body::CardKey(lacking.iter().filter_map(seal).collect());
            self.env.say(journal, device, 0, body)?;
        }
        Ok(())
    }

    fn is_readable(&self, journal: &Journal, seat: &Seat) -> bool {
        let key = self.env.card_key(journal.id).map(|key| key.for_seat(seat.key));
        seat.card.open(key.as_ref()).is_some()
    }
}

fn card_key_context(journal: JournalId) -> Vec<u8> {
    encode(&("kinfold 1 card key", journal))
}
