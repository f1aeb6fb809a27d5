//! A thief with eight phones gives each guardian and mailbox another fill, and the owner still recovers (R16).

use kinfold_core::memory::Snapshot;
use kinfold_core::*;

use crate::cells;
use crate::deletion::pass_days;
use crate::world::*;

const QUOTA_BYTES: u64 = 300_000;
const THIEF: [usize; 8] = [OWNER, SECOND, 7, 8, 9, 10, 11, 12];
const NEW: usize = SPARE[6];

struct Theft {
    world: World,
    relays: Vec<usize>,
    /// The thief's phones before their first fill.
    snapshots: [Snapshot; THIEF.len()],
    fills: u8,
}

#[test]
fn a_recovery_passes_through_mailboxes_that_hold_another_fill_than_the_guardians() {
    let mut theft = Theft::with_relays(2);
    theft.fill_mailboxes();
    theft.fill_guardians(&GUARDIANS);
    theft.recover(&GUARDIANS);
}

#[test]
fn a_recovery_passes_through_one_mailbox_though_each_guardian_has_another_fill() {
    let mut theft = Theft::with_relays(1);
    theft.fill_mailboxes();
    GUARDIANS.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    theft.recover(&GUARDIANS);
}

#[test]
fn a_recovery_passes_through_a_cell_though_each_guardian_has_another_fill() {
    let mut theft = Theft::new(cells::unfounded());
    theft.fill_mailboxes();
    GUARDIANS.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    theft.recover(&GUARDIANS);
}

impl Theft {
    fn with_relays(relays: usize) -> Self {
        Self::new(World::unfounded(relays, |_| {}))
    }

    /// The owner has saved a diary. Only the thief's phones listen.
    fn new(mut world: World) -> Self {
        for peer in 0..world.peers.len() {
            let (config, is_thiefs) = (&mut world.peers[peer].config, THIEF.contains(&peer));
            config.limits.journal_bytes_max = QUOTA_BYTES;
            config.address = is_thiefs.then(|| "phone:1".into());
            world.restart(peer);
        }
        world.journal = world.found(OWNER, &THIEF[1..], &GUARDIANS, 0);
        let diary = world.put(OWNER, "diary", b"mine");
        pass_days(&mut world, 0, &[&THIEF[..], &GUARDIANS].concat());
        assert!(world.acked(OWNER, diary));
        world.only(&[]);
        world.set_quota(&THIEF, 100 * QUOTA_BYTES);
        let snapshots = THIEF.map(|phone| world.peers[phone].disk.snapshot());
        Self { relays: Vec::from_iter(PHONES..world.peers.len()), world, snapshots, fills: 0 }
    }

    /// Puts the thief's phones back, and has them save what no other fill has.
    fn save_anew(&mut self) {
        self.fills += 1;
        self.world.only(&[]);
        for (phone, snapshot) in THIEF.into_iter().zip(&self.snapshots) {
            self.world.peers[phone].disk.restore_blocks(snapshot);
            self.world.restart(phone);
            self.world.put(phone, "junk", &bytes(self.fills, QUOTA_BYTES as usize * 11 / 10));
        }
    }

    fn fill_mailboxes(&mut self) {
        self.save_anew();
        pass_days(&mut self.world, 0, &THIEF);
        self.assert_filled(&self.relays);
    }

    /// No relay answers, so they dial the thief's phones.
    fn fill_guardians(&mut self, guardians: &[usize]) {
        self.save_anew();
        self.set_relays(false);
        pass_days(&mut self.world, 0, &[&THIEF, guardians].concat());
        self.assert_filled(guardians);
        self.world.only(&[]);
        self.set_relays(true);
    }

    fn set_relays(&mut self, are_online: bool) {
        self.relays.iter().for_each(|relay| self.world.set_online(*relay, are_online));
    }

    #[track_caller]
    fn assert_filled(&self, peers: &[usize]) {
        for &peer in peers {
            let held_bytes = self.world.counters(peer).held_bytes;
            assert!(held_bytes > 8 * QUOTA_BYTES, "{peer} has only {held_bytes}");
        }
    }

    fn recover(&mut self, guardians: &[usize]) {
        self.world.only(&[]);
        let recovery = self.world.recover(NEW, guardians);
        self.finish(recovery, guardians);
    }

    #[track_caller]
    fn finish(&mut self, recovery: OperationId, guardians: &[usize]) {
        let world = &mut self.world;
        (0..2).for_each(|_| pass_days(world, 0, &[&[NEW], guardians].concat()));
        assert!(world.done(NEW, recovery), "{:?}", world.operation(NEW, recovery));
        assert_eq!(world.settled(NEW, "diary"), [b"mine"]);
        let note = world.put(NEW, "note", b"back");
        world.run_for(60_000);
        assert!(world.acked(NEW, note));
    }
}
