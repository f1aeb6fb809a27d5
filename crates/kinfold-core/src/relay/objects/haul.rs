//! One mailbox's work with the bucket. The mailbox is never locked while the bucket is asked.

use std::collections::BTreeSet;
use std::sync::mpsc;

use super::ledger::{Ledger, Thin};
use super::queue::Chore;
use super::{Bucket, Delivery, Miss, ObjectName, unheld};
use crate::journal::{Away, Cut, Journal, Load, Place};
use crate::limits::{CHUNK_BYTES, OBJECT_BYTES_MAX};
use crate::relay::mailbox::Replica;
use crate::relay::{Mailbox, Mailboxes, lock};
use crate::rows::Rows;
use crate::{Error, JournalId, Result, Time};

/// An object is gathered in steps of this much, between which the mailbox takes saves.
const STEP_BYTES: u64 = 256 << 10;

pub(super) struct Haul<'a> {
    pub relay: &'a Mailboxes,
    pub bucket: &'a dyn Bucket,
    pub id: JournalId,
    pub clock: &'a dyn Fn() -> Time,
}

/// Why a haul ends before it is done.
pub(super) enum Halt {
    /// The bucket or the store is out of reach, or the mailbox has changed.
    Later,
    Failed(Error),
}

impl From<Miss> for Halt {
    fn from(_: Miss) -> Self {
        Self::Later
    }
}

impl Haul<'_> {
    /// Says whether all is done. If not, `chore` is what is left.
    pub fn run(&self, chore: &mut Chore) -> Result<bool> {
        let outcome = self.steps(chore);
        self.relay.shrink((self.clock)())?;
        match outcome {
            Ok(()) => Ok(!chore.lists && chore.lost.is_empty() && chore.unread.is_empty()),
            Err(Halt::Later) => Ok(false),
            Err(Halt::Failed(error)) => Err(error),
        }
    }

    fn steps(&self, chore: &mut Chore) -> Result<(), Halt> {
        self.read_again(chore)?;
        // A reader finds only the first lost object of a log. That one is refilled even if no listing works.
        if !chore.lost.is_empty() {
            match self.take_inventory(chore) {
                Err(Halt::Later) => chore.lists = true,
                done => done?,
            }
        }
        for thin in self.review(chore)? {
            self.recall(thin, chore)?;
        }
        self.borrow(chore)?;
        self.take_back()?;
        self.set_aside(chore)?;
        while self.is_worth_sending(chore)? {
            self.send(chore)?;
        }
        self.review(chore)?;
        if chore.lists { self.take_inventory(chore) } else { Ok(()) }
    }

    /// Tries each object that is in doubt, until it reads or is no longer needed.
    fn read_again(&self, chore: &mut Chore) -> Result<(), Halt> {
        for (name, mut doubt) in chore.unread.clone() {
            let has_asked = doubt.needs_copy();
            let is_open = |it: Ledger| if has_asked { it.has(&name) } else { !it.lacks(&name) };
            let read = self
                .look(|_, _, ledger| Ok(is_open(ledger)))?
                .then(|| read_whole(self.bucket, self.id, name));
            match read {
                Some(Err(miss)) => {
                    // After a read that has run out of time, this also shows that the bucket is up.
                    let probed = self.bucket.probe(self.id);
                    if has_asked {
                        continue;
                    }
                    probed?;
                    doubt.note((self.clock)().monotonic_ms);
                    if miss == Miss::Short
                        && self.bucket.gives_bodies(self.id, self.relay.generation())
                    {
                        doubt.note_short();
                    }
                    chore.unread.insert(name, doubt);
                    if doubt.needs_copy() {
                        self.bucket.note_unreadable(self.id, name);
                        chore.lost.insert(name);
                    }
                    continue;
                }
                Some(Ok(bytes)) if has_asked && !bytes.is_empty() => {
                    self.commit(|journal, rows| {
                        Ledger::edit(journal, rows, |ledger, _| {
                            ledger.note_readable(&name);
                            Ok(())
                        })
                    })?;
                    chore.lost.remove(&name);
                    self.relay.have_compared(self.id);
                }
                _ => {}
            }
            chore.unread.remove(&name);
        }
        Ok(())
    }

    pub(super) fn review(&self, chore: &mut Chore) -> Result<Vec<Thin>, Halt> {
        let now = (self.clock)();
        if chore.lost.is_empty()
            && !self.look(|journal, _, it| Ok(it.needs_review(journal, now)))?
        {
            return Ok(Vec::new());
        }
        // A commit whose outcome is unknown may have removed notes too.
        let lists = std::mem::replace(&mut chore.lists, true);
        let (has_removed, thin) = self.commit(|journal, rows| {
            Ledger::edit(journal, rows, |ledger, rows| {
                chore.lost.iter().for_each(|name| ledger.note_lost(name));
                ledger.review(journal, rows, now)
            })
        })?;
        chore.lists = lists || has_removed;
        if !std::mem::take(&mut chore.lost).is_empty() {
            self.look(|journal, rows, _| self.relay.ask_twins((journal, rows), None))?;
            self.relay.have_compared(self.id);
        }
        Ok(thin)
    }

    /// Condemns the objects that have no note, and finds the notes that have no object.
    ///
    /// A note comes before its object, and a name is never noted twice. So an object that was listed,
    /// and has no note in a head that is current *after* that, will never be named.
    fn take_inventory(&self, chore: &mut Chore) -> Result<(), Halt> {
        let mut unlisted = self.look(|_, _, ledger| Ok(BTreeSet::from_iter(ledger.named())))?;
        let mut listed = self.bucket.list(self.id)?;
        let ledger = self.commit(|journal, rows| Ledger::load(journal, rows))?;
        listed.iter().for_each(|name| _ = unlisted.remove(name));
        // A listing may be cut short, so only a read shows a loss.
        for name in unlisted.into_iter().filter(|name| ledger.has(name) && !ledger.is_lost(name)) {
            if await_delivery(|to| self.bucket.read(self.id, name, 0..1, to)) == Err(Miss::Lost) {
                chore.lost.insert(name);
            }
        }
        let standing = Vec::from_iter(listed.iter().copied().filter(|name| !ledger.lacks(name)));
        if standing.iter().any(|name| chore.lost.contains(name)) {
            self.find_rot(&standing, chore)?;
        }
        listed.retain(|name| !ledger.has(name));
        // Every copy of the store follows the commit that ends an identity, so it does not matter whose they are.
        let has_ended = self.look(|journal, _, _| Ok(journal.epoch.has_ended()))?;
        if has_ended { self.erase_all(&listed) } else { self.condemn(listed) }?;
        chore.lists = false;
        Ok(())
    }

    /// Reads the objects of a journal in which one is rotten, since a listing does not show the others.
    fn find_rot(&self, names: &[ObjectName], chore: &mut Chore) -> Result<(), Halt> {
        for &name in names {
            if chore.lost.contains(&name) {
                continue;
            }
            let Ok(bytes) = read_whole(self.bucket, self.id, name) else {
                chore.doubt(name);
                self.bucket.probe(self.id)?;
                continue;
            };
            let is_rotten = self.look(|journal, rows, _| {
                for (branch, span) in journal.objects(rows)?.remove(&name).unwrap_or_default().spans
                {
                    let span = (Place { branch, seq: span.start }, span.end);
                    if journal
                        .first_unsound(rows, span, |it| it.is_lost_from((name, &bytes)))?
                        .is_some()
                    {
                        return Ok(true);
                    }
                }
                Ok(false)
            })?;
            chore.lost.extend(is_rotten.then_some(name));
        }
        Ok(())
    }

    /// Brings an object's bodies back into the rows, from where they leave with others.
    fn recall(&self, (name, spans): Thin, chore: &mut Chore) -> Result<(), Halt> {
        let Ok(bytes) = read_whole(self.bucket, self.id, name) else {
            chore.doubt(name);
            return Ok(self.bucket.probe(self.id)?);
        };
        let is_rotten = std::cell::Cell::new(false);
        self.commit(|journal, rows| {
            if self.relay.quota().total_room_bytes(rows) < bytes.len() as u64 {
                return Ok(());
            }
            let mut back = Vec::new();
            for span in &spans {
                back.extend(journal.bring_back(rows, span.clone(), |_, away| {
                    let found = (away.object == name).then(|| away.find_in(&bytes, 0))?;
                    is_rotten.update(|it| it || found.is_none());
                    found
                })?);
            }
            Ledger::edit(journal, rows, |ledger, _| {
                ledger.note_back(&back);
                Ok(())
            })
        })?;
        chore.lost.extend(is_rotten.get().then_some(name));
        Ok(())
    }

    fn take_back(&self) -> Result<(), Halt> {
        let has_room = || self.relay.has_room_to_salvage();
        for name in self.look(|journal, rows, _| unheld::awaited(journal, rows))? {
            let bytes = read_whole(self.bucket, self.id, name).unwrap_or_default();
            if !bytes.is_empty()
                && has_room()
                && self.commit(|journal, rows| {
                    unheld::take_back((journal, rows), (name, &bytes), &has_room)
                })?
            {
                self.relay.have_compared(self.id);
            }
        }
        Ok(())
    }

    /// A lost object may be back, so it is read once more. An error proves nothing, and the next question tries again.
    fn set_aside(&self, chore: &mut Chore) -> Result<(), Halt> {
        let logs = std::mem::take(&mut chore.unheld);
        // A relay that is short of room might drop the tail.
        if logs.is_empty() || self.relay.is_cramped() {
            return Ok(());
        }
        let names = self.look(|journal, rows, ledger| {
            let mut names = Vec::new();
            for (name, usage) in journal.objects(rows)? {
                if ledger.is_lost(&name)
                    && !unheld::spans((journal, rows), &usage, &logs)?.is_empty()
                {
                    names.push(name);
                }
            }
            Ok(names)
        })?;
        for name in names {
            let Ok(bytes) = read_whole(self.bucket, self.id, name) else { continue };
            let wall_s = (self.clock)().wall_s;
            let (now, is_lost) = ((self.clock)(), |it: &Away| it.is_lost_from((name, &bytes)));
            let set_aside = |mailbox: &mut Mailbox, Replica { journal, rows, .. }: &mut Replica| {
                let first = unheld::set_aside((journal, rows), (name, is_lost), &logs, wall_s)?;
                let tell_twins = |first| mailbox.note_set_aside(rows, (self.relay, now), first);
                first.map(tell_twins).transpose()
            };
            let done = self.relay.transact(self.id, now, set_aside).map_err(Halt::Failed)?;
            if done.ok_or(Halt::Later)?.is_some() {
                self.relay.have_compared(self.id);
            }
        }
        Ok(())
    }

    fn is_worth_sending(&self, chore: &Chore) -> Result<bool, Halt> {
        let facts_min = if chore.is_early() { OBJECT_BYTES_MAX / CHUNK_BYTES } else { 1 };
        self.look(|journal, _, ledger| {
            Ok(ledger.to_send(journal, (self.clock)()).is_some_and(|(from, to)| {
                let counts =
                    journal.firsts_between(&from, &to).map(|it| to.get(it.branch) - it.seq + 1);
                counts.sum::<u64>() >= facts_min as u64
            }))
        })
    }

    /// Notes a fresh name, writes one object, and has the rows name it if the note is still there.
    fn send(&self, chore: &mut Chore) -> Result<(), Halt> {
        let (name, now) = (self.bucket.fresh_name(self.relay.generation())?, (self.clock)());
        let facts = self.commit(|journal, rows| {
            Ledger::edit(journal, rows, |ledger, _| {
                let facts = ledger.to_send(journal, now).filter(|_| !ledger.has(&name));
                Ok(facts.inspect(|_| ledger.begin_writing(journal, name, now)))
            })
        })?;
        let written = facts.map_or(Ok(()), |facts| self.write(name, facts));
        if let Err(Halt::Later) = written {
            chore.lists = true;
            self.commit(|journal, rows| {
                Ledger::edit(journal, rows, |ledger, _| {
                    ledger.give_up_writing(name);
                    Ok(())
                })
            })?;
        }
        written
    }

    fn write(&self, name: ObjectName, (from, to): (Cut, Cut)) -> Result<(), Halt> {
        let mut load = Load::new(name, from);
        let mut gather = |journal: &Journal, rows: &mut Rows, ledger: Ledger| {
            let is_noted = ledger.is_writing(journal, name);
            is_noted.then(|| journal.gather(rows, &mut load, &to, STEP_BYTES)).transpose()
        };
        while self.look(&mut gather)?.ok_or(Halt::Later)? {}
        let bytes = load.bytes.len() as u64;
        if bytes > 0 {
            await_delivery(|to| {
                self.bucket.put(self.id, name, std::mem::take(&mut load.bytes), to)
            })
            .inspect_err(|_| lock(&self.relay.objects.queue).note_unanswered(self.id))?;
        }
        let is_named = self.commit(|journal, rows| {
            let mut ledger = Ledger::load(journal, rows)?;
            if !ledger.is_writing(journal, name) {
                return Ok(false);
            }
            journal.send_away(rows, &load)?;
            ledger.end_writing(&load, bytes);
            ledger.save(rows).map(|()| true)
        })?;
        is_named.then(|| self.relay.tell_twins_of_haul(self.id)).ok_or(Halt::Later)
    }

    /// Reads the mailbox as this relay has it, which may be out of date.
    fn look<T>(
        &self,
        read: impl FnOnce(&Journal, &mut Rows, Ledger) -> Result<T>,
    ) -> Result<T, Halt> {
        let seen = self.relay.look_into(self.id, (self.clock)(), |_, replica| {
            let ledger = Ledger::load(&replica.journal, &mut replica.rows)?;
            read(&replica.journal, &mut replica.rows, ledger)
        });
        seen.map_err(Halt::Failed)?.ok_or(Halt::Later)
    }

    /// Works on the mailbox, and returns once that is durable.
    pub fn commit<T>(
        &self,
        work: impl FnOnce(&mut Journal, &mut Rows) -> Result<T>,
    ) -> Result<T, Halt> {
        let done = self
            .relay
            .transact(self.id, (self.clock)(), |_, it| work(&mut it.journal, &mut it.rows));
        done.map_err(Halt::Failed)?.ok_or(Halt::Later)
    }
}

/// Waits for an object. One that is lost has no bytes.
pub(super) fn read_whole(
    bucket: &dyn Bucket,
    id: JournalId,
    name: ObjectName,
) -> Result<Vec<u8>, Miss> {
    match await_delivery(|to| bucket.read(id, name, 0..OBJECT_BYTES_MAX, to)) {
        Err(Miss::Lost) => Ok(Vec::new()),
        read => read,
    }
}

pub(super) fn await_delivery<T: Send + 'static>(ask: impl FnOnce(Delivery<T>)) -> Result<T, Miss> {
    let (deliver, delivered) = mpsc::channel();
    ask(Box::new(move |answer| _ = deliver.send(answer)));
    delivered.recv().unwrap_or(Err(Miss::OutOfReach))
}
