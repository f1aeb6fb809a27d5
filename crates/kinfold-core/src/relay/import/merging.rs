//! Giving the service what it lacks of a mailbox, through the intake that checks a phone's goods.

use super::{Import, later, no_room, settle};
use crate::journal::{Cut, Miss, Place, STEP_BYTES, Segment};
use crate::relay::mailbox::Replica;
use crate::relay::objects;
use crate::rows::{RowKey, Table, unreadable};
use crate::statement::{Section, Slot};
use crate::sync::{Access, Intake, Transfer};
use crate::wire::Message;
use crate::{Head, Result};

impl Import<'_> {
    /// Returns the heads of the facts that waited in the mailbox for a refill.
    pub(super) fn merge(&mut self) -> Result<Vec<Head>> {
        let (chain, slots, held) = self.compare()?;
        self.send(Transfer::new(chain, slots.clone(), Some(held), None))?;
        let waiting = self.send_tail()?;
        // A receipt is kept only after its facts.
        self.send(Transfer::new(u64::MAX, slots, None, None))?;
        self.send_bodies()?;
        self.take_pass().map(|()| waiting)
    }

    /// An earlier import may have brought rows whose bodies that relay's bucket had lost.
    fn send_bodies(&mut self) -> Result<()> {
        let (service, id, now) = (self.service, self.journal.id, self.now);
        for (log, span) in
            service.step(id, now, |_, it| objects::lacked(&it.journal, &mut it.rows))?
        {
            let [from, to] = [span.start, span.end].map(|seq| self.journal.up_to([(log, seq - 1)]));
            for mut next in self.journal.firsts_between(&from, &to) {
                while to.has(next) {
                    let Segment { run, .. } = self.journal.segment(&mut self.rows, next)?;
                    service.step(id, now, |_, it| {
                        objects::take_lacked(&mut it.journal, &mut it.rows, &run)
                    })?;
                    next.seq = run.last() + 1;
                }
            }
        }
        Ok(())
    }

    pub(super) fn take_pass(&mut self) -> Result<()> {
        let table = RowKey::new(0, Table::Passes);
        let Some((key, pass)) = self.rows.first_bytes(&table, &table.clone().end())? else {
            return Ok(());
        };
        self.service.step(self.journal.id, self.now, |_, Replica { rows, .. }| {
            let has_one = rows.first_bytes(&table, &table.clone().end())?.is_some();
            if has_one { Ok(()) } else { rows.put_bytes(&key, &pass) }
        })
    }

    /// The commits that the service holds, the statements that it lacks, and the facts that it holds.
    fn compare(&mut self) -> Result<(u64, Vec<Slot>, Cut)> {
        let Self { journal: ours, rows: our_rows, .. } = self;
        let (mut items, mut samples) = (Vec::new(), Vec::new());
        for section in (0..=Section::of(ours.root.chain).0).map(Section) {
            items.extend(ours.items(our_rows, section)?);
        }
        for (tip, branch) in ours.branches() {
            let back = (0..u64::BITS).map_while(|shift| tip.seq.checked_sub((1 << shift) - 1));
            for place in back.map(|seq| Place { seq, ..tip }) {
                if place.seq > branch.start && !ours.has_forgotten(place) {
                    samples.push(ours.head_at(our_rows, place)?);
                }
            }
        }
        let (chain, slots, lacking) =
            self.service.step(ours.id, self.now, |_, Replica { journal, rows, .. }| {
                let mut slots = Vec::new();
                for item in &items {
                    slots.extend(
                        (journal.item(rows, item.slot)? != Some(*item)).then_some(item.slot),
                    );
                }
                Ok((journal.root.chain, slots, journal.not_held(rows, &samples)?))
            })?;
        samples.retain(|head| !lacking.contains(head));
        let mut held = ours.find_held(our_rows, &samples)?.ancestors;
        held.join(&ours.root.pruned);
        Ok((chain, slots, held))
    }

    fn send(&mut self, mut transfer: Transfer) -> Result<()> {
        let mut is_done = false;
        while !is_done {
            let mut goods = Vec::new();
            while !is_done && (goods.len() as u64) < STEP_BYTES {
                is_done = transfer.write_page(&self.journal, &mut self.rows, &mut goods)?;
                let lost = transfer.supply.wanted.take().map(|(object, _)| (object, Miss::Lost));
                transfer.supply.missed.extend(lost);
            }
            self.give(&goods)?;
        }
        Ok(())
    }

    /// They lie by branch, and one may follow from another's. So they are offered until no more fit.
    fn send_tail(&mut self) -> Result<Vec<Head>> {
        let (mut heads, mut has_stored) = (Vec::new(), true);
        while std::mem::take(&mut has_stored) {
            heads.clear();
            for tail in self.journal.tails() {
                let mut from = RowKey::new(tail, Table::Segment);
                let to = from.clone().end();
                while let Some((key, Segment { index, run })) = self.rows.scan(&from, &to, 1)?.pop()
                {
                    heads.extend(index.ids.last().map(|&fact| Head {
                        log: run.log,
                        seq: run.last(),
                        fact,
                    }));
                    let mut goods = Vec::new();
                    run.is_whole().then(|| Message::Run(run).write(&mut goods));
                    (from, has_stored) = (key.next(), self.give(&goods)? || has_stored);
                }
            }
        }
        Ok(heads)
    }

    /// Says whether the service has stored any of these messages.
    fn give(&self, goods: &[u8]) -> Result<bool> {
        if goods.is_empty() {
            return Ok(false);
        }
        let taken = self.service.step(
            self.journal.id,
            self.now,
            |mailbox, Replica { journal, rows, .. }| {
                let guardian = journal.epoch.circle.guardians.first();
                let peer = guardian
                    .ok_or_else(|| later("the service has forgotten it meanwhile"))?
                    .phone();
                let (mut messages, mut rest) = (Vec::new(), goods);
                while !rest.is_empty() {
                    let message;
                    (message, rest) = Message::read(rest).ok_or_else(unreadable)?;
                    messages.extend(message);
                }
                let intake = Intake {
                    journal,
                    rows,
                    quota: self.service.quota(),
                    peer,
                    access: Access::Full,
                    parked: &mut Vec::new(),
                    allocate: &mut || 1,
                    phone: None,
                };
                let taken = intake.take(messages)?;
                settle(mailbox, journal, rows).map(|()| taken)
            },
        )?;
        match taken.is_short_of_room && self.service.is_cramped() {
            true => Err(no_room()),
            false => Ok(taken.has_stored),
        }
    }
}
