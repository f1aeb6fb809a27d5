//! A person changes phones amid the storm (R19), and the new phone takes the host's place.
//!
//! Either phone may fail at any write of the move, which must then be finished. Afterwards neither
//! the old phone nor a copy of either phone from any step may have a seat.

use anyhow::{Result, bail, ensure};
use kinfold_core::memory::{Fault, MemoryDisk, Point, Snapshot};
use kinfold_core::{Config, DiskError, Error, JournalId, Node, Phase, Situation, Taken, Time};

use super::dice::Dice;
use super::trial::{Harm, Trial};
use super::truth;
use crate::sim::HostId;

/// How many tries may meet a new fault. As many again must be enough to finish.
const TRIES_WITH_FAULTS: usize = 4;

/// One phone in its owner's hand.
struct Handset {
    disk: MemoryDisk,
    node: Option<Box<Node>>,
    settings: (Config, Time),
    repair: bool,
    dice: Dice,
    /// Its disk after each call.
    copies: Vec<Snapshot>,
}

/// What befalls a move, besides failed writes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    None,
    /// The old phone's data folder goes once its keys have.
    OldWiped,
    /// The new phone is put back from a copy before it has the parcel.
    NewPutBack,
}

pub(super) fn run(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    if trial.world.is_lost(phone) || trial.status(phone).is_none() {
        return Ok(());
    }
    let mishap = match trial.dice.within(0..=9) {
        0 if trial.permit(phone, Harm::Behind) => Mishap::OldWiped,
        1 if trial.permit(phone, Harm::Unseated) => Mishap::NewPutBack,
        _ => Mishap::None,
    };
    if mishap != Mishap::None {
        trial.put_back.insert(phone);
    }
    trial.record("move_phone", phone, format_args!("{mishap:?}"));
    let (dice, journal) = (&mut trial.dice, trial.journal);
    let moved = trial.world.take_in_hand(phone, |node, disk, settings| {
        let mut old = Handset { node, ..Handset::new(disk.clone(), &settings, dice) };
        let mut new = Handset::new(MemoryDisk::default(), &settings, dice);
        let (parcel, failures) = finish(&mut old, &mut new, mishap, dice)?;
        ensure!(!has_seat(disk, journal), "promise 3: both phones can sign after a move");
        for copy in old.copies.iter().chain(&new.copies) {
            let mut twin = Handset::new(MemoryDisk::default(), &settings, dice);
            twin.disk.restore_everything(copy);
            // Only a copy of the new phone from before its last step can take it.
            let _ = twin.take(&parcel);
            ensure!(!has_seat(&twin.disk, journal), "promise 3: a copy can sign after a move");
        }
        disk.restore_blocks(&new.disk.snapshot());
        Ok(failures)
    });
    for failure in moved? {
        trial.record("move_interrupted", phone, format_args!("{failure}"));
    }
    trial.look(phone).map(drop)
}

/// Tries until the move is done. Returns the parcel, and why each earlier try failed.
fn finish(
    old: &mut Handset,
    new: &mut Handset,
    mut mishap: Mishap,
    dice: &mut Dice,
) -> Result<(Vec<Vec<u8>>, Vec<DiskError>)> {
    let (mut parcel, mut failures) = (Vec::new(), Vec::new());
    for tries in 0..2 * TRIES_WITH_FAULTS {
        if tries < TRIES_WITH_FAULTS && dice.percent(60) {
            let (point, most) =
                dice.pick(&[(Point::Sync, 4), (Point::Sync, 8), (Point::Write, 40)]);
            let (after, lands) = (dice.within(0..=most) as u32, dice.percent(50));
            let fault = Fault { point, after, error: DiskError::Failed("a fault".into()), lands };
            dice.pick(&[&old.disk, &new.disk]).set_fault(Some(fault));
        }
        let tried = try_once(old, new, &mut mishap, &mut parcel);
        for disk in [&old.disk, &new.disk] {
            disk.set_fault(None);
            disk.set_full(false);
        }
        match tried {
            Ok(()) => return Ok((parcel, failures)),
            Err(Error::Disk(failure)) => failures.push(failure),
            Err(error) => bail!("a move was refused: {error}"),
        }
    }
    bail!("stuck: a move cannot be finished: {failures:?}")
}

fn try_once(
    old: &mut Handset,
    new: &mut Handset,
    mishap: &mut Mishap,
    parcel: &mut Vec<Vec<u8>>,
) -> kinfold_core::Result<()> {
    if new.call(Node::situation)? == Situation::InUse {
        return Ok(());
    }
    let request = new.call(Node::request_move)?;
    old.call(|node| node.move_out(&request))?;
    match std::mem::replace(mishap, Mishap::None) {
        Mishap::None => {}
        Mishap::OldWiped => {
            old.node = None;
            old.disk.wipe();
        }
        Mishap::NewPutBack => {
            new.node = None;
            new.disk.restore_everything(&new.disk.snapshot());
        }
    }
    let pages = (0..).map_while(|index| old.call(|node| node.parcel_page(index)).transpose());
    *parcel = pages.collect::<Result<_, _>>()?;
    new.take(parcel)
}

fn has_seat(disk: &MemoryDisk, journal: JournalId) -> bool {
    let has_none = |phase| matches!(phase, Phase::SeatLost | Phase::Removed | Phase::Deleted);
    truth::status(disk, journal).is_some_and(|status| !has_none(status.phase))
}

impl Handset {
    fn new(disk: MemoryDisk, settings: &(Config, Time), dice: &mut Dice) -> Self {
        let (settings, dice) = (settings.clone(), Dice::new("handset", dice.any()));
        Self { copies: vec![disk.snapshot()], disk, node: None, settings, repair: false, dice }
    }

    fn take(&mut self, parcel: &[Vec<u8>]) -> kinfold_core::Result<()> {
        for page in parcel {
            while self.call(|node| node.move_in(page))? == Taken::Again {}
        }
        Ok(())
    }

    /// Makes a call as the real runtime does.
    fn call<T>(
        &mut self,
        call: impl FnOnce(&mut Node) -> kinfold_core::Result<T>,
    ) -> kinfold_core::Result<T> {
        let result = self.open().and_then(|mut node| {
            let result = call(&mut node)?;
            if !node.is_spent() {
                node.flush()?;
                self.node = Some(node);
            }
            Ok(result)
        });
        self.repair |= matches!(result, Err(Error::Disk(DiskError::Damaged(_))));
        self.copies.push(self.disk.snapshot());
        result
    }

    fn open(&mut self) -> kinfold_core::Result<Box<Node>> {
        if let Some(node) = self.node.take() {
            return Ok(node);
        }
        let ((config, now), disk) = (self.settings.clone(), &self.disk);
        let seed = kinfold_core::Hash::of("handset", &self.dice.any()).0;
        let node = Node::open_phone(disk.store(), disk.vault(), config, seed, now, self.repair)?;
        self.repair = false;
        Ok(Box::new(node))
    }
}
