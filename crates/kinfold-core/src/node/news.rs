//! What a journal has newly stored means for the app and the vault.

use std::collections::BTreeSet;

use super::Env;
use super::env::heard::Want;
use super::health::{challenged_at_s, voids_proofs};
use crate::journal::{Journal, News};
use crate::limits::PUSH_BYTES_MAX;
use crate::statement::{Body, Kind, Statement, Topic};
use crate::{Event, Result, Role};

impl Env {
    /// Returns whether the news is another device's facts, which this one has yet to open.
    pub(super) fn report(
        &mut self,
        journal: &mut Journal,
        news: &News,
        foreign: bool,
    ) -> Result<bool> {
        let id = journal.id;
        self.counters.count(news);
        match news {
            News::Epoch { number: 0, .. } | News::Settled => self.emit(Event::Settled(id)),
            News::Word(_) | News::Voided => {}
            News::Halted => self.emit(Event::Halted(id)),
            News::Epoch { number, prior, state } => {
                if self.own_journal() == Some(id) {
                    self.forget_overtaken(journal, *number)?;
                }
                self.emit(Event::Committed { journal: id, prior: *prior, state: *state });
            }
            News::Statement(statement) => {
                // A statement of its own that a phone does not remember proves that its vault is stale.
                if self.vault.records().get(&id).is_some_and(|record| record.forgot(statement)) {
                    // Some kinds are signed by whichever phone a roster or proposal names for the seat.
                    match foreign && statement.is_by_seat(id) {
                        true => self.heed_proof(id)?,
                        false => self.lose_seats(id)?,
                    }
                }
                // The time of a fetch says nothing of when the device last worked.
                if let Body::Challenge { nonce, .. } = &statement.body {
                    let at_s = challenged_at_s(nonce).map(|at_s| at_s.min(self.now.wall_s));
                    journal.root.owner_active_s = journal.root.owner_active_s.max(at_s);
                }
                if self.own_journal() == Some(id) && voids_proofs(&statement.body) {
                    // The vault moves on, so that a data folder without this report is known to be old.
                    self.vault.record_mut(id)?;
                }
                if statement.body == Body::Revoked {
                    self.emit(Event::Revoked(id));
                }
                if foreign && self.own_journal() == Some(id) {
                    self.tell_of_removals(journal, statement)?;
                }
                let asks = match &statement.body {
                    Body::Proposal(proposal) => proposal.question().is_some(),
                    Body::Stance(stance) => stance.asks_since(journal.epoch.generation),
                    body => matches!(body, Body::Objections(_)),
                };
                if asks && foreign {
                    self.emit(Event::Asked(id));
                }
            }
            News::Facts(run, ids) => {
                let Some(record) = self.vault.records().get(&id) else { return Ok(false) };
                let mut devices = journal.epoch.devices.iter();
                let own =
                    devices.any(|d| d.number == run.log.seat && record.seats.contains(&d.seat.key));
                if foreign && own && record.must_hold_all_of(run.log) {
                    self.heed_proof(id)?;
                } else if self.config.report_held && record.role != Role::Device {
                    self.held.push(Event::Held(id, ids.clone()));
                } else if foreign && self.own_journal() == Some(id) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Tells the app of the devices that `statement` removes. A letter that comes with its proposal tells nothing more.
    fn tell_of_removals(&mut self, journal: &Journal, statement: &Statement) -> Result<()> {
        let mut leaving = BTreeSet::new();
        if let Body::Proposal(proposal) = &statement.body {
            leaving.extend(proposal.removed_phone(&journal.epoch));
        } else if statement.kind() == Kind::Envelope(Topic::DROPPING) {
            let open = journal.removals(&mut self.rows)?;
            let open = open.iter().filter_map(|it| Some((it.said?.slot, it.of)));
            leaving.extend(open.clone().filter(|it| it.0 == statement.slot()).map(|it| it.1));
            open.filter(|it| it.0.kind == Kind::Proposal).for_each(|it| _ = leaving.remove(&it.1));
            leaving.retain(|phone| journal.epoch.device_on(*phone).is_some());
        }
        leaving.into_iter().for_each(|phone| self.emit(Event::Leaving(phone)));
        Ok(())
    }

    /// Lets go of this phone's new facts once they are too many to push, so that a long job need not
    /// keep them in memory.
    pub(super) fn shed_news(&mut self, journal: &mut Journal) -> Result<()> {
        let bytes =
            |news: &News| if let News::Facts(run, _) = news { run.weight_bytes() } else { 0 };
        if journal.news.iter().map(bytes).sum::<u64>() > PUSH_BYTES_MAX as u64 {
            for news in
                Vec::from_iter(journal.news.extract_if(.., |it| matches!(it, News::Facts(..))))
            {
                self.report(journal, &news, false)?;
            }
            self.due.insert(journal.id);
            self.want(journal.id, Want::Compare);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{Rng, SigningSecret};
    use crate::memory::MemoryDisk;
    use crate::node::env::record::Record;
    use crate::{Config, JournalId, Node, SeatKey, Time};

    #[test]
    fn only_what_a_peer_brings_under_the_seats_own_key_costs_another_journals_seat() {
        let ward = SigningSecret::generate(&mut Rng::new([2; 32]));
        let seat = SigningSecret::generate(&mut Rng::new([3; 32]));
        let another = SigningSecret::generate(&mut Rng::new([4; 32]));
        for (signer, foreign, spreads) in
            [(&ward, true, false), (&seat, false, false), (&seat, true, true)]
        {
            let (disk, now) = (MemoryDisk::default(), Time::at(1_800_000_000));
            let node = Node::open_phone(
                disk.store(),
                disk.vault(),
                Config::default(),
                [1; 32],
                now,
                false,
            );
            let (mut node, author) = (node.unwrap(), SeatKey(seat.public()));
            let [held, other] = [author, SeatKey(another.public())].map(|seat| {
                let mut record = Record::new(Role::Guardian);
                record.add_seat(seat);
                node.add_record(JournalId::of(seat), record).unwrap();
                JournalId::of(seat)
            });
            let news =
                News::Statement(Statement::new(author, 0, 9, Body::SeatLost).sign(held, signer));
            node.with(held, |node, journal| node.env.report(journal, &news, foreign)).unwrap();
            let is_lost = |id| node.env.vault.record(id).unwrap().seats.is_empty();
            assert_eq!([held, other].map(is_lost), [true, spreads]);
        }
    }
}
