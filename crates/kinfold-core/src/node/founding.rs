//! Making an identity: the draft, then the genesis.

use zeroize::Zeroizing;

use super::env::record::Record;
use super::env::shares::{Label, derive_key};
use super::{Env, Node};
use crate::cards::CardKey;
use crate::chain::Beginning;
use crate::crypto::{DataKey, Signature};
use crate::journal::{Journal, Verdict};
use crate::roster::Genesis;
use crate::statement::{Kind, Section};
use crate::wire::Message;
use crate::{Busy, Error, Hash, Holders, IdentityId, JournalId, PeerKey, Result, Role, SeatKey};

impl Node {
    /// Starts an identity as a draft. Saves work at once, and stay pending until it is founded.
    pub fn create_identity(&mut self) -> Result<JournalId> {
        self.env.check_not_moving()?;
        self.check_not_restored()?;
        self.check_free(None)?;
        self.begin_draft()
    }

    pub(super) fn begin_draft(&mut self) -> Result<JournalId> {
        let founding = self.env.vault.new_secret(&mut self.env.rng);
        let id = JournalId::of(founding);
        let card_key = CardKey::of(&self.first_data_key(founding)?);
        self.add_record(id, Record::draft(founding, self.env.config.name.clone(), card_key))?;
        self.new_seat(id)?;
        self.become_own(id)?;
        self.with(id, Self::redraft)?;
        Ok(id)
    }

    /// Signs the genesis and deals the threshold key. `devices` are the owner's other devices.
    pub fn found(&mut self, devices: &[PeerKey], holders: &Holders) -> Result<IdentityId> {
        self.with(self.env.own()?, |node, journal| {
            let record = node.env.vault.record(journal.id)?;
            let (Some(founding_key), Some(device)) = (record.founding, node.env.device(journal))
            else {
                return Err(Error::Refused(
                    "this identity is already founded, or this phone is not its founder".into(),
                ));
            };
            let mut seats = vec![node.seat(journal.id, device.seat.key)?];
            for phone in devices {
                seats.push(node.acceptance(journal, *phone, Role::Device)?.seat);
            }
            let circle = node.circle(journal, holders)?;
            node.env.check_dates(journal, seats.iter().chain(circle.seats()))?;
            circle.check(seats.iter()).map_err(Error::Invalid)?;
            let (deal, secret) =
                node.owner().deal(journal, &circle)?.ok_or(Error::Busy(Busy::Keys))?;
            node.save_pins(journal, &circle)?;
            let (signature, former) = (Signature::NONE, node.env.former().map(|it| it.claimed));
            let mut genesis =
                Genesis { founding_key, devices: seats, circle, deal, signature, former };
            let identity = genesis.identity();
            genesis.signature = node.env.vault.secret(founding_key)?.sign(&Hash(identity.0));
            let beginning = Beginning::Genesis(genesis);
            if journal.offer_beginning(&mut node.env.rows, 0, &beginning, || 0)? != Verdict::Stored
            {
                return Err(Error::Invalid("the genesis does not check".into()));
            }
            for label in [Label::Wrap(0), Label::Data(0)] {
                let key = derive_key(
                    &secret.sign(label.namespace(), &node.env.key_message(journal, label)?),
                );
                node.owner().keep_key(journal, label, &key)?;
            }
            node.env.vault.record_mut(journal.id)?.found(identity, beginning);
            node.env.keep_home(journal.id);
            node.net.note_founded(&mut node.env, journal.id)?;
            node.net.reopen_all(&mut node.env, journal)?;
            Ok(identity)
        })
    }

    /// A genesis for its draft proves that this phone's vault is from before it signed that (R15).
    pub(super) fn notice_founding(&mut self, id: JournalId, messages: &[Message]) -> Result<()> {
        for message in messages {
            if let Message::Commit(0, genesis) = message
                && self.env.is_draft(id)
            {
                self.with(id, |node, journal| {
                    match journal.offer_beginning(&mut node.env.rows, 0, genesis, || 0)? {
                        Verdict::Stored => node.env.heed_proof(id),
                        _ => Ok(()),
                    }
                })?;
            }
        }
        Ok(())
    }

    /// Gives a draft its rows and its first key, when it is new or its data folder was lost. Also
    /// puts back a genesis that no other phone may have yet.
    pub(in crate::node) fn redraft(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        if let Some(genesis) = record.genesis.as_ref().filter(|_| journal.root.chain == 0) {
            journal
                .offer_beginning(&mut self.env.rows, 0, genesis, || self.env.totals.allocate())?;
        }
        let founders = record.seats.first().copied().zip(record.founding);
        if let Some((founder, founding)) = founders.filter(|_| journal.root.number == 0) {
            let founder = self.seat(journal.id, founder)?;
            journal.draft(&mut self.env.rows, self.env.totals.allocate(), &founder)?;
            let key = self.first_data_key(founding)?;
            self.owner().keep_data_key(journal, 0, &key)?;
        }
        Ok(())
    }

    /// Lets the vault forget the genesis once a quorum of guardians has answered it.
    pub(in crate::node) fn forget_spread_genesis(&mut self, journal: &Journal) -> Result<()> {
        if self.env.vault.record(journal.id).is_ok_and(|record| record.genesis.is_some()) {
            let items = journal.items(&mut self.env.rows, Section::of(0))?;
            let shares = items.iter().filter(|item| item.slot.kind == Kind::KeyShares).count();
            if journal.root.chain > 1 || shares >= journal.epoch.quorum().max(1) {
                self.env.vault.record_mut(journal.id)?.forget_genesis();
            }
        }
        Ok(())
    }

    /// It comes from the founding key, so the card key in a draft's invitations outlasts its folder.
    fn first_data_key(&self, founding: SeatKey) -> Result<DataKey> {
        let seed = Zeroizing::new(self.env.vault.secret(founding)?.to_bytes());
        Ok(DataKey::derive("kinfold 1 first data key", &*seed))
    }
}

impl Env {
    pub(in crate::node) fn is_draft(&self, id: JournalId) -> bool {
        self.vault.record(id).is_ok_and(|record| record.founding.is_some())
    }

    pub(in crate::node) fn has_saved_in(&self, id: JournalId) -> bool {
        self.vault.record(id).is_ok_and(|record| !record.device.written.is_empty())
    }

    /// Whether its vault was put back from a draft's, and nothing has shown since that it was founded.
    pub(in crate::node) fn is_copied_draft(&self, id: JournalId) -> bool {
        self.vault.record(id).is_ok_and(|record| {
            (record.identity, record.chain) == (None, 0)
                && record.lost.iter().any(|key| JournalId::of(*key) == id)
        })
    }
}
