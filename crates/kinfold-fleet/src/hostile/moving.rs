//! People change phones amid the storm (R19), and the phones that they leave behind stay online.
//!
//! A host is a person's phone in use. From the moment that it is frozen, a *spare* host plays the
//! old phone, and the person's own host waits until it can take the disk of whichever phone goes on.
//! Spares then meet every fault, and come back as copies of either phone from any step.

use anyhow::{Result, bail};
use kinfold_core::memory::{self, Point, Snapshot};
use kinfold_core::{DiskError, MoveKey, MoveReceipt, MoveRequest, Node, Situation, Taken};

use super::check::{OneSigner, copies_first};
use super::storm::{self, befall};
use super::trial::{Harm, Trial};
use super::truth;
use crate::script::Fault;
use crate::sim::{HostId, MILLISECOND_US};

/// How many tries may meet new faults. As many again must be enough to finish.
const TRIES_WITH_FAULTS: usize = 4;

/// A parcel that was read out whole, and the disk that it came from.
#[derive(Clone, Default)]
struct Parcel {
    pages: Vec<Vec<u8>>,
    source: Snapshot,
}

/// One person's move.
pub(super) struct Change {
    person: HostId,
    old: Handset,
    new: Handset,
    /// The spare that plays the old phone once it is frozen.
    drawer: HostId,
    request: Option<MoveRequest>,
    parcel: Option<Parcel>,
    receipt: Option<MoveReceipt>,
    key: Option<MoveKey>,
    /// The last parcel and receipt that a cancel has made void.
    void: (Option<Parcel>, Option<MoveReceipt>),
    /// Copies of the new phone from before its request.
    earlier_copies: Vec<Snapshot>,
    /// The next try begins with a cancel.
    must_cancel: bool,
    /// Whether the old phone has ever erased its keys.
    has_finished: bool,
    /// The chance of a fault after each call.
    fault_percent: u64,
    /// Whether the new phone's vault has been put back from a copy.
    is_put_back: bool,
    /// The same for its data folder.
    is_rolled_back: bool,
    is_over: bool,
}

struct Handset {
    host: HostId,
    /// Its disk after each call.
    copies: Vec<Snapshot>,
}

/// Why a try ended before the move did.
enum Stop {
    /// A phone failed or refused, or the move is over.
    Again(String),
    Violation(anyhow::Error),
}

impl From<anyhow::Error> for Stop {
    fn from(error: anyhow::Error) -> Self {
        Self::Violation(error)
    }
}

/// Moves `person` to a new phone, to the end.
pub(super) fn run(trial: &mut Trial<'_>, person: HostId) -> Result<()> {
    if trial.plan.spares.contains(&person) || trial.status(person).is_none() {
        return Ok(());
    }
    let [new, drawer] = pick_spares(trial, 2)[..] else { return Ok(()) };
    trial.record("move_phone", person, format_args!("to {new}, and the old one to {drawer}"));
    trial.world.resume(person);
    start_on(trial, new, &Snapshot::default());
    trial.world.reboot(new);
    trial.life.rebooted.insert(person);
    trial.one_signer.heirs.insert(new);
    let mut change = Change {
        person,
        old: Handset { host: person, copies: Vec::new() },
        new: Handset { host: new, copies: Vec::new() },
        drawer,
        request: None,
        parcel: None,
        receipt: None,
        key: None,
        void: (None, None),
        earlier_copies: Vec::new(),
        must_cancel: false,
        has_finished: false,
        fault_percent: trial.dice.pick(&[0, 10, 30]),
        is_put_back: false,
        is_rolled_back: false,
        is_over: false,
    };
    change.finish(trial)?;
    trial.check()?;
    trial.one_signer.heirs.clear();
    trial.changes.push(change);
    trial.look(person).map(drop)
}

/// Puts back a copy of either phone from any step of an earlier move, online, and offers it the
/// receipts, the parcel and the key.
pub(super) fn haunt(trial: &mut Trial<'_>) -> Result<()> {
    let (Some(last), &[spare]) = (trial.changes.len().checked_sub(1), &pick_spares(trial, 1)[..])
    else {
        return Ok(());
    };
    let change = &trial.changes[trial.dice.within(0..=last as u64) as usize];
    let copies = [&change.old.copies[..], &change.new.copies, &change.earlier_copies];
    let (copy, person) = (trial.dice.pick(&copies.concat()), change.person);
    let (parcel, key) = (change.parcel.clone().unwrap_or_default(), change.key.clone());
    let receipts = [change.void.1, change.receipt];
    // The copy tells the owner that the seat is lost, since it cannot know of the new phone.
    let (was, is_lost) = (situation(&copy), trial.world.is_lost(person));
    if was != Some(Situation::MovedOut) && !is_lost && !permit(trial, person, Harm::Unseated) {
        return Ok(());
    }
    trial.record("copy_online", spare, format_args!("of {}, as {was:?}", trial.name(person)));
    let disk = memory::MemoryDisk::default();
    disk.restore_everything(&copy);
    start_on(trial, spare, &disk.snapshot());
    for receipt in receipts.iter().flatten().filter(|_| was != Some(Situation::MovedOut)) {
        let answer = step(trial, spare, |node| node.move_finish(receipt));
        copies_first::refused("a copy of a frozen phone has finished the move", answer)?;
    }
    offer(trial, spare, &parcel, key.as_ref());
    trial.look(spare).map(drop)
}

impl Change {
    fn finish(&mut self, trial: &mut Trial<'_>) -> Result<()> {
        for tries in 0..2 * TRIES_WITH_FAULTS {
            for host in [self.person, self.drawer, self.new.host] {
                trial.world.disk(host).set_full(false);
                if tries == TRIES_WITH_FAULTS {
                    self.fault_percent = 0;
                    trial.world.disk(host).set_fault(None);
                }
            }
            match self.try_once(trial, tries < TRIES_WITH_FAULTS) {
                Err(Stop::Violation(error)) => return Err(error),
                _ if self.is_over => return Ok(()),
                Err(Stop::Again(why)) => {
                    trial.record("move_interrupted", self.person, format_args!("{why}"))
                }
                Ok(()) => bail!("the key did not end the move"),
            }
        }
        bail!("stuck: the move of {} cannot be finished", trial.name(self.person))
    }

    /// What an app does, from the first step. With `may_waver` its user may cancel.
    fn try_once(&mut self, trial: &mut Trial<'_>, may_waver: bool) -> Result<(), Stop> {
        if self.must_cancel {
            self.cancel(trial)?;
        }
        let request = self.ask(trial)?;
        self.call(trial, self.old.host, |node| node.move_out(&request))?;
        if let (_, Some(void)) = self.void {
            let answer = step(trial, self.old.host, |node| node.move_finish(&void));
            copies_first::refused("the receipt of a cancelled parcel has finished a move", answer)?;
        }
        let parcel = match self.parcel.clone().filter(|_| may_waver && trial.dice.percent(50)) {
            Some(parcel) => parcel,
            None => self.read_out(trial)?,
        };
        for page in &parcel.pages {
            while self.call(trial, self.new.host, |it| it.move_in(page))? == Taken::Again {}
        }
        let shown = self.new.copies.len();
        let receipt = self.call(trial, self.new.host, Node::move_receipt)?;
        // A data folder that was put back may have another reading of the same parcel.
        if !self.is_rolled_back {
            copies_first::receipt(&parcel.source, &self.new.copies[shown], trial.journal)?;
        }
        self.receipt = Some(receipt);
        if may_waver && !self.has_finished && trial.dice.percent(25) {
            self.must_cancel = true;
            return Err(Stop::Again("its user would rather not".into()));
        }
        self.call(trial, self.old.host, |node| node.move_finish(&receipt))?;
        let key = self.call(trial, self.old.host, |node| node.move_key())?;
        self.key = Some(key.clone());
        if let Some(void) = self.void.0.take_if(|_| may_waver) {
            trial.record("move_void_parcel", self.person, format_args!(""));
            let answer = step(trial, self.new.host, |node| node.move_in(&void.pages[0]))
                .filter(Result::is_ok)
                .and_then(|_| offer(trial, self.new.host, &void, Some(&key)));
            copies_first::refused("a cancelled parcel was unlocked", answer)?;
        }
        self.call(trial, self.new.host, |node| node.move_unlock(&key))
    }

    fn ask(&mut self, trial: &mut Trial<'_>) -> Result<MoveRequest, Stop> {
        let asked = self.call(trial, self.new.host, Node::request_move)?;
        if self.request.is_none() {
            // An earlier copy has no secret. To put that back is to lose the phone, a fault of its own.
            self.earlier_copies.extend(self.new.copies.drain(..self.new.copies.len() - 1));
        }
        // A phone that was put back asks afresh, and must still take the parcel for its first request.
        let request = *self.request.get_or_insert(asked);
        if asked != request && !self.is_put_back {
            return Err(anyhow::anyhow!("the new phone forgot its request").into());
        }
        Ok(request)
    }

    fn read_out(&mut self, trial: &mut Trial<'_>) -> Result<Parcel, Stop> {
        let mut pages = Vec::new();
        while let Some(page) =
            self.call(trial, self.old.host, |node| node.parcel_page(pages.len() as u64))?
        {
            pages.push(page);
        }
        let source = self.old.copies.last().cloned().unwrap_or_default();
        Ok(self.parcel.insert(Parcel { pages, source }).clone())
    }

    /// The old phone goes on for a while, so that its parcel is out of date.
    fn cancel(&mut self, trial: &mut Trial<'_>) -> Result<(), Stop> {
        trial.one_signer.heirs.insert(self.drawer);
        self.call(trial, self.old.host, Node::move_cancel)?;
        if self.parcel.is_some() {
            self.void = (self.parcel.take(), self.receipt.take());
        }
        if trial.dice.percent(30) {
            self.request = None;
            self.call(trial, self.new.host, Node::move_cancel)?;
        }
        self.must_cancel = false;
        storm::save(trial)?;
        let gap_us = trial.dice.pick(&[0, 100, 5000]) * MILLISECOND_US;
        Ok(trial.run_for(gap_us, 0).map(drop)?)
    }

    /// One call on either phone. Then a fault may strike, and time passes.
    fn call<T: Clone>(
        &mut self,
        trial: &mut Trial<'_>,
        host: HostId,
        call: impl FnOnce(&mut Node) -> kinfold_core::Result<T>,
    ) -> Result<T, Stop> {
        if self.is_over {
            return Err(Stop::Again("the move is over".into()));
        }
        let answer = step(trial, host, call);
        self.follow(trial)?;
        let is_lost = !self.is_over && trial.dice.percent(self.fault_percent) && self.strike(trial);
        if trial.dice.percent(20) {
            storm::save(trial)?;
        }
        let gap_us = trial.dice.pick(&[0, 0, 0, 100, 1000]) * MILLISECOND_US;
        trial.run_for(gap_us, 0)?;
        if is_lost {
            return Err(Stop::Again("the new phone is lost".into()));
        }
        let answer = answer.ok_or_else(|| Stop::Again("a disk failed".into()))?;
        answer.map_err(|error| Stop::Again(error.to_string()))
    }

    /// Copies both disks, and keeps the person's host on whichever phone has the keys.
    fn follow(&mut self, trial: &mut Trial<'_>) -> Result<()> {
        let [old, new] = [&self.old, &self.new].map(|it| trial.world.disk(it.host).snapshot());
        OneSigner::amid_move([&old, &new], trial.journal)?;
        let was = situation(&old);
        self.has_finished |= was == Some(Situation::MovedOut);
        if self.old.host == self.person {
            trial.one_signer.note_rightful(self.person, old.clone());
            if was == Some(Situation::MovingOut) {
                trial.record("moved_out", self.person, format_args!(""));
                trial.world.pause(self.person);
                start_on(trial, self.drawer, &Snapshot::default());
                trial.world.carry_over(self.person, self.drawer);
                self.old.host = self.drawer;
            }
        } else if self.must_cancel && was == Some(Situation::InUse) {
            trial.record("move_cancelled", self.person, format_args!(""));
            trial.world.carry_over(self.drawer, self.person);
            start_on(trial, self.drawer, &Snapshot::default());
            self.old.host = self.person;
        }
        if situation(&new) == Some(Situation::InUse) {
            trial.record("moved_in", self.person, format_args!(""));
            trial.world.carry_over(self.new.host, self.person);
            start_on(trial, self.new.host, &Snapshot::default());
            self.is_over = true;
        }
        self.old.copies.push(old);
        self.new.copies.push(new);
        Ok(())
    }

    /// Says whether the new phone is lost.
    fn strike(&mut self, trial: &mut Trial<'_>) -> bool {
        let (person, is_new) = (self.person, trial.dice.percent(50));
        let Handset { host, copies } = if is_new { &self.new } else { &self.old };
        let (host, disk, copy) = (*host, trial.world.disk(*host).clone(), trial.dice.pick(copies));
        let kind = match trial.dice.within(0..=19) {
            0..=8 => {
                let (point, most) = trial.dice.pick(&[(Point::Sync, 3), (Point::Write, 40)]);
                let (after, lands) = (trial.dice.within(0..=most) as u32, trial.dice.percent(50));
                let error = DiskError::Failed("the power failed".into());
                disk.set_fault(Some(memory::Fault { point, after, error, lands }));
                return false;
            }
            9 => {
                disk.set_full(true);
                return false;
            }
            // Until it is unlocked, the new phone's data folder holds nothing that counts.
            10 | 11 if is_new || permit(trial, person, Harm::Behind) => {
                disk.wipe();
                "move_wiped"
            }
            12 | 13 if is_new || permit(trial, person, Harm::Behind) => {
                disk.restore_data(&copy);
                self.is_rolled_back |= is_new;
                "move_rolled_back"
            }
            14 if permit(trial, person, Harm::Rotten) => {
                disk.rot(trial.dice.any());
                trial.edits.seen.harmed(person, |_| true);
                "move_rot"
            }
            15..=17 if self.request.is_some() && permit(trial, person, Harm::Unseated) => {
                disk.restore_everything(&copy);
                self.is_put_back |= is_new;
                self.is_rolled_back |= is_new;
                "move_put_back"
            }
            // This is no harm to the person, who takes another.
            18 | 19 if is_new && !self.has_finished => {
                disk.restore_blocks(&Snapshot::default());
                (self.request, self.must_cancel) = (None, true);
                "move_new_lost"
            }
            // The keys go with the only phone that can open them.
            18 if is_new && permit(trial, person, Harm::Lost) => {
                befall(trial, "lose", person, Fault::Lose);
                disk.restore_blocks(&Snapshot::default());
                self.is_over = true;
                "move_lost"
            }
            _ => "move_crashed",
        };
        befall(trial, kind, host, Fault::Crash);
        kind == "move_new_lost"
    }
}

/// Gives a phone a parcel and then a key, whatever it says. Returns what it says to the key.
fn offer(
    trial: &mut Trial<'_>,
    host: HostId,
    parcel: &Parcel,
    key: Option<&MoveKey>,
) -> Option<kinfold_core::Result<()>> {
    for page in &parcel.pages {
        while step(trial, host, |node| node.move_in(page)) == Some(Ok(Taken::Again)) {}
    }
    key.and_then(|key| step(trial, host, |node| node.move_unlock(key)))
}

/// A call of a move. One that replaces the vault has no flush, and the node is opened again.
fn step<T: Clone>(
    trial: &mut Trial<'_>,
    host: HostId,
    call: impl FnOnce(&mut Node) -> kinfold_core::Result<T>,
) -> Option<kinfold_core::Result<T>> {
    let mut spent = None;
    let answer = trial.world.call(host, |node| {
        call(node).inspect(|value| spent = node.is_spent().then(|| value.clone()))
    });
    spent.map(Ok).or(answer)
}

fn permit(trial: &mut Trial<'_>, person: HostId, harm: Harm) -> bool {
    let is_permitted = trial.permit(person, harm);
    trial.put_back.extend(is_permitted.then_some(person));
    is_permitted
}

fn pick_spares(trial: &mut Trial<'_>, count: usize) -> Vec<HostId> {
    let mut spares = trial.plan.spares.clone();
    spares.retain(|spare| !trial.world.is_lost(*spare));
    trial.dice.sample(&spares, count)
}

/// Starts a spare, online, on what `disk` holds.
fn start_on(trial: &mut Trial<'_>, spare: HostId, disk: &Snapshot) {
    trial.one_signer.spares.insert(spare);
    // It forgets what it held before, as any phone that is put back does.
    trial.failed.insert(spare, Harm::Unseated);
    trial.world.disk(spare).restore_blocks(disk);
    trial.world.befall(spare, Fault::Crash);
    trial.world.set_online(spare, true);
}

fn situation(disk: &Snapshot) -> Option<Situation> {
    truth::read(&disk.to_disk(), Node::situation)
}
