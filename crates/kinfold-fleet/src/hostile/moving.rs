//! People change phones amid the storm (R19), and the phones that they leave behind stay online.
//!
//! A host is a person's phone in use. From the moment that its keys are sealed, a *spare* host plays
//! the old phone, and the person's own host waits until it can take the new phone's disk. Spares
//! then meet every fault, and come back as copies of either phone from any step.

use anyhow::{Result, bail};
use kinfold_core::memory::{self, Point, Snapshot};
use kinfold_core::{DiskError, MoveRequest, Node, Situation, Taken};

use super::storm::{self, befall};
use super::trial::{Harm, Trial};
use super::truth;
use crate::script::Fault;
use crate::sim::{HostId, MILLISECOND_US};

/// How many tries may meet new faults. As many again must be enough to finish.
const TRIES_WITH_FAULTS: usize = 4;

type Parcel = Vec<Vec<u8>>;

/// One person's move.
pub(super) struct Change {
    person: HostId,
    old: Handset,
    new: Handset,
    /// The spare that plays the old phone once its keys are sealed.
    drawer: HostId,
    request: Option<MoveRequest>,
    /// The last one that was read out whole.
    parcel: Parcel,
    /// The chance of a fault after each call.
    fault_percent: u64,
    /// Whether the new phone's vault has been put back from a copy.
    is_put_back: bool,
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
    trial.one_signer.heir = Some(new);
    let mut change = Change {
        person,
        old: Handset { host: person, copies: Vec::new() },
        new: Handset { host: new, copies: Vec::new() },
        drawer,
        request: None,
        parcel: Vec::new(),
        fault_percent: trial.dice.pick(&[0, 10, 30]),
        is_put_back: false,
        is_over: false,
    };
    change.finish(trial)?;
    trial.check()?;
    trial.one_signer.heir = None;
    trial.changes.push(change);
    trial.look(person).map(drop)
}

/// Puts back a copy of either phone from any step of an earlier move, online, and offers it the parcel.
pub(super) fn haunt(trial: &mut Trial<'_>) -> Result<()> {
    let (Some(last), &[spare]) = (trial.changes.len().checked_sub(1), &pick_spares(trial, 1)[..])
    else {
        return Ok(());
    };
    let change = &trial.changes[trial.dice.within(0..=last as u64) as usize];
    let copy = trial.dice.pick(&[&change.old.copies[..], &change.new.copies].concat());
    let (person, parcel) = (change.person, change.parcel.clone());
    // The copy tells the owner that the seat is lost, since it cannot know of the new phone.
    let (was, is_lost) = (situation(&copy), trial.world.is_lost(person));
    if was != Some(Situation::MovedOut) && !is_lost && !permit(trial, person, Harm::Unseated) {
        return Ok(());
    }
    trial.record("copy_online", spare, format_args!("of {}, as {was:?}", trial.name(person)));
    let disk = memory::MemoryDisk::default();
    disk.restore_everything(&copy);
    start_on(trial, spare, &disk.snapshot());
    for page in &parcel {
        while step(trial, spare, |node| node.move_in(page)) == Some(Ok(Taken::Again)) {}
    }
    trial.look(spare).map(drop)
}

impl Change {
    fn finish(&mut self, trial: &mut Trial<'_>) -> Result<()> {
        for tries in 0..2 * TRIES_WITH_FAULTS {
            for host in [self.old.host, self.new.host] {
                trial.world.disk(host).set_full(false);
                if tries == TRIES_WITH_FAULTS {
                    self.fault_percent = 0;
                    trial.world.disk(host).set_fault(None);
                }
            }
            match self.try_once(trial) {
                Err(Stop::Violation(error)) => return Err(error),
                _ if self.is_over => return Ok(()),
                Err(Stop::Again(why)) => {
                    trial.record("move_interrupted", self.person, format_args!("{why}"))
                }
                Ok(()) => bail!("a whole parcel did not end the move"),
            }
        }
        bail!("stuck: the move of {} cannot be finished", trial.name(self.person))
    }

    /// What an app does, from the first step.
    fn try_once(&mut self, trial: &mut Trial<'_>) -> Result<(), Stop> {
        let request = self.call(trial, self.new.host, Node::request_move)?;
        if self.request.is_none() {
            // An earlier copy has no secret. To put that back is to lose the phone, a fault of its own.
            self.new.copies.drain(..self.new.copies.len() - 1);
        }
        // A phone that was put back asks afresh, and must still take the parcel for its first request.
        let (asked, request) = (request, *self.request.get_or_insert(request));
        if asked != request && !self.is_put_back {
            return Err(Stop::Violation(anyhow::anyhow!("the new phone forgot its request")));
        }
        self.call(trial, self.old.host, |node| node.move_out(&request))?;
        if self.parcel.is_empty() || trial.dice.percent(50) {
            let mut pages = Parcel::new();
            while let Some(page) =
                self.call(trial, self.old.host, |node| node.parcel_page(pages.len() as u64))?
            {
                pages.push(page);
            }
            self.parcel = pages;
        }
        for page in self.parcel.clone() {
            while self.call(trial, self.new.host, |it| it.move_in(&page))? == Taken::Again {}
        }
        Ok(())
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
        self.follow(trial);
        if !self.is_over && trial.dice.percent(self.fault_percent) {
            self.strike(trial);
        }
        if trial.dice.percent(20) {
            storm::save(trial).map_err(Stop::Violation)?;
        }
        let gap_us = trial.dice.pick(&[0, 0, 0, 100, 1000]) * MILLISECOND_US;
        trial.run_for(gap_us, 0).map_err(Stop::Violation)?;
        let answer = answer.ok_or_else(|| Stop::Again("a disk failed".into()))?;
        answer.map_err(|error| Stop::Again(error.to_string()))
    }

    /// Copies both disks, and keeps the person's host on whichever phone has the keys.
    fn follow(&mut self, trial: &mut Trial<'_>) {
        let [old, new] = [&self.old, &self.new].map(|it| trial.world.disk(it.host).snapshot());
        if self.old.host == self.person {
            trial.one_signer.note_rightful(self.person, old.clone());
            if situation(&old) == Some(Situation::MovedOut) {
                trial.record("moved_out", self.person, format_args!(""));
                trial.world.pause(self.person);
                start_on(trial, self.drawer, &Snapshot::default());
                trial.world.carry_over(self.person, self.drawer);
                self.old.host = self.drawer;
            }
        }
        if situation(&new) == Some(Situation::InUse) {
            trial.record("moved_in", self.person, format_args!(""));
            trial.world.carry_over(self.new.host, self.person);
            start_on(trial, self.new.host, &Snapshot::default());
            self.is_over = true;
        }
        self.old.copies.push(old);
        self.new.copies.push(new);
    }

    fn strike(&mut self, trial: &mut Trial<'_>) {
        let (person, is_new) = (self.person, trial.dice.percent(50));
        let Handset { host, copies } = if is_new { &self.new } else { &self.old };
        let (host, disk, copy) = (*host, trial.world.disk(*host).clone(), trial.dice.pick(copies));
        let kind = match trial.dice.within(0..=19) {
            0..=8 => {
                let (point, most) = trial.dice.pick(&[(Point::Sync, 3), (Point::Write, 40)]);
                let (after, lands) = (trial.dice.within(0..=most) as u32, trial.dice.percent(50));
                let error = DiskError::Failed("the power failed".into());
                return disk.set_fault(Some(memory::Fault { point, after, error, lands }));
            }
            9 => return disk.set_full(true),
            // Until it has the keys, the new phone's data folder holds nothing that counts.
            10 | 11 if is_new || permit(trial, person, Harm::Behind) => {
                disk.wipe();
                "move_wiped"
            }
            12 | 13 if is_new || permit(trial, person, Harm::Behind) => {
                disk.restore_data(&copy);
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
                "move_put_back"
            }
            // The keys go with the only phone that can open them.
            18 if is_new && self.old.host != person && permit(trial, person, Harm::Lost) => {
                befall(trial, "lose", person, Fault::Lose);
                disk.restore_blocks(&Snapshot::default());
                self.is_over = true;
                "move_lost"
            }
            _ => "move_crashed",
        };
        befall(trial, kind, host, Fault::Crash);
    }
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
