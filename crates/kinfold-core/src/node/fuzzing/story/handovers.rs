//! Handovers that 0.6.0 never gave, that come late, or that a vault may not have recorded.

use super::dealers::without_the_founder;
use super::*;
use crate::chain::Beginning;
use crate::ids::encode;
use crate::rows::Table;
use crate::statement::{Body, Kind, Section};
use crate::{Busy, Error, Scope};

impl Stage {
    /// Leaves no trace of any handover, as if 0.6.0 had committed the last deal.
    fn forget_handovers(&mut self) -> Result<()> {
        let id = self.story.journal;
        for phone in 0..NEW_PHONE {
            if self.node(phone).env.vault.record(id).is_ok() {
                self.drop_handovers(phone)?;
                self.node(phone).env.vault.guardian_mut(id)?.forge().handed.clear();
                self.node(phone).with(id, |node, journal| {
                    let tables = [Table::Handovers, Table::HandedOver, Table::HandoversAwaited];
                    tables.into_iter().try_for_each(|it| node.env.rows.delete(&journal.key(it)))
                })?;
                assert_eq!(self.handovers(phone)?, 0);
            }
        }
        self.wipe_relay();
        Ok(())
    }

    /// Deletes those of the last deal, which must be the last commit.
    fn drop_handovers(&mut self, phone: usize) -> Result<()> {
        let id = self.story.journal;
        self.node(phone).with(id, |node, journal| {
            let recent = &mut journal.root.recent;
            for item in Vec::from_iter(recent.extract_if(.., |it| it.slot.kind == Kind::Handover)) {
                node.env.rows.delete(&journal.slot_key(item.slot))?;
            }
            journal.dirty = true;
            Ok(())
        })
    }

    /// Gives one closing in a phone's copy of the last deal's commit the form that 0.6.0 signed.
    fn age_a_closing(&mut self, phone: usize) -> Result<()> {
        let id = self.story.journal;
        self.node(phone).with(id, |node, journal| {
            let (rows, dealt) = (&mut node.env.rows, journal.epoch.dealt);
            let Beginning::Commit(mut commit) = journal.beginning(rows, dealt)? else {
                panic!("no deal has committed")
            };
            commit.closings[0].body = Body::Closing(commit.closings[0].closing().unwrap().clone());
            rows.put(&journal.key(Table::Beginning).number(dealt), &Beginning::Commit(commit))
        })
    }

    fn wipe_relay(&mut self) {
        self.cluster.peers[RELAY].disk.wipe();
        self.cluster.restart(RELAY);
        self.cluster.disconnect(RELAY, true);
    }

    /// Two saves open only with the handovers of the last deal.
    fn with_a_stripped_wrap() -> Result<Self> {
        let mut stage = without_the_founder()?;
        stage.deal_and_keep(TABLET, true).map(|_| stage)
    }

    /// Wakes the new phone until a frame with one of the last deal's handovers is about to arrive.
    fn wake_until_handovers(&mut self) -> Result<()> {
        let id = self.story.journal;
        let said = self.node(GUARDIANS[0]).with(id, |node, journal| {
            journal.statements(
                &mut node.env.rows,
                Section::of(journal.epoch.dealt - 1),
                Kind::Handover,
            )
        })?;
        let bodies = Vec::from_iter(said.iter().map(|it| encode(&it.body)));
        let has_one = |frame: &[u8]| {
            bodies.iter().any(|body| frame.windows(body.len()).any(|part| part == body))
        };
        self.sleep(60);
        [RELAY, NEW_PHONE].into_iter().for_each(|host| self.cluster.connect(host));
        let until_us = self.cluster.now_us() + 2 * SECOND_US;
        while let Some((node, arrival)) = self.cluster.next_before(until_us)
            && !matches!(&arrival, Arrival::Frame(_, frame) if node == NEW_PHONE && has_one(frame))
        {
            self.cluster.arrive(node, arrival);
        }
        [NEW_PHONE, RELAY].into_iter().for_each(|host| self.cluster.disconnect(host, true));
        Ok(())
    }

    fn handovers(&mut self, phone: usize) -> Result<usize> {
        let id = self.story.journal;
        self.node(phone).with(id, |node, journal| {
            Ok(journal.statements(&mut node.env.rows, Section::of(0), Kind::Handover)?.len())
        })
    }
}

/// Whether the guardians that are `left` restore the diary, after 0.6.0 has committed a thief's change
/// that wraps a false key and puts the newcomer in the last guardian's place.
fn outlasts_an_old_false_wrap(left: [usize; 3]) -> Result<bool> {
    let mut stage = Stage::with_a_false_key()?;
    let invitation = stage.node(TABLET).invite(Role::Guardian)?;
    let acceptance = stage.node(NEWCOMER).accept(&invitation)?;
    stage.node(TABLET).admit(&acceptance)?;
    let holders = stage.holders([2, 3, 4, 5, NEWCOMER]);
    stage.node(TABLET).propose(Operation::SetHolders(holders))?;
    stage.finish_operations(TABLET)?;
    stage.rounds(2)?;
    stage.forget_handovers()?;
    stage.recover_with(&left)?;
    Ok(stage.node(NEW_PHONE).get(&"diary".into(), Scope::Settled)?.len() == 1)
}

#[test]
fn guardians_that_stayed_hand_over_for_a_deal_of_an_earlier_release() {
    assert_eq!(outlasts_an_old_false_wrap([2, 3, 4]), Ok(true));
}

#[test]
fn a_false_wrap_of_an_earlier_release_stays_shut_without_a_quorum_of_the_old_guardians() {
    assert!(!outlasts_an_old_false_wrap([2, 3, NEWCOMER]).unwrap());
}

#[test]
fn an_old_folder_that_cannot_say_what_it_signed_last_gives_up_its_handover() -> Result<()> {
    let mut stage = Stage::new();
    stage.found()?;
    stage.deal_again(OWNER)?;
    let (id, guardian) = (stage.story.journal, GUARDIANS[0]);
    assert_eq!(stage.handovers(guardian)?, GUARDIANS.len());
    stage.node(guardian).with(id, |node, journal| node.repairer().unsay(journal, None))?;
    stage.node(guardian).resume_repairs()?;
    assert_eq!(stage.handovers(guardian)?, GUARDIANS.len() - 1);
    stage.rounds(2)?;
    assert_eq!(stage.handovers(guardian)?, GUARDIANS.len());
    Ok(())
}

#[test]
fn a_recovery_that_holds_facts_which_do_not_open_waits_for_the_handovers() -> Result<()> {
    let mut stage = Stage::with_a_stripped_wrap()?;
    stage.ask_to_recover(&GUARDIANS[2..])?;
    for _ in 0..8 {
        GUARDIANS[2..].iter().try_for_each(|guardian| stage.wake(&[*guardian, RELAY]))?;
        stage.wake_until_handovers()?;
    }
    let id = stage.story.journal;
    assert!(stage.node(NEW_PHONE).status(id)?.unreadable_facts > 0);
    let read = stage.reads(NEW_PHONE, "first");
    assert!(matches!(read, Err(Error::Busy(Busy::Recovering(_)))), "{read:?}");
    let early = stage.node(NEW_PHONE).get(&"first".into(), Scope::Restored);
    assert!(matches!(early, Err(Error::Busy(Busy::Recovering(_)))), "{early:?}");

    stage.wake(&[NEW_PHONE, RELAY])?;
    assert!(stage.reads(NEW_PHONE, "first")? && stage.reads(NEW_PHONE, "second")?);
    Ok(())
}

#[test]
fn a_device_that_has_lost_its_folder_waits_for_the_handovers_though_its_relay_is_wiped()
-> Result<()> {
    let mut stage = Stage::with_a_stripped_wrap()?;
    stage.recover_with(&GUARDIANS[2..])?;
    assert!(stage.reads(NEW_PHONE, "first")?);
    stage.cluster.peers[NEW_PHONE].disk.restore_data(&MemoryDisk::default().snapshot());
    stage.cluster.restart(NEW_PHONE);
    stage.cluster.disconnect(NEW_PHONE, true);
    (0..3).try_for_each(|_| stage.wake_until_handovers())?;
    assert_eq!(stage.reads(NEW_PHONE, "first"), Err(Error::Busy(Busy::Keys)));
    let id = stage.story.journal;
    assert!(stage.node(NEW_PHONE).status(id)?.keys_wait);

    stage.wipe_relay();
    stage.wake(&[NEW_PHONE, RELAY])?;
    assert_eq!(stage.reads(NEW_PHONE, "first"), Err(Error::Busy(Busy::Keys)));
    stage.wake(&[GUARDIANS[2], RELAY])?;
    stage.cluster.peers[NEW_PHONE].events.clear();
    stage.wake(&[NEW_PHONE, RELAY])?;
    assert!(stage.cluster.peers[NEW_PHONE].events.contains(&crate::Event::Changed(None)));
    assert!(stage.reads(NEW_PHONE, "first")? && !stage.node(NEW_PHONE).status(id)?.keys_wait);
    Ok(())
}

/// Recovers through guardians and a relay that have no handovers, though two sleeping guardians do.
/// Only after a deal of 0.6.0 have the first never held them.
fn recovered_without_handovers(have_held_them: bool) -> Result<Stage> {
    let mut stage = Stage::with_a_stripped_wrap()?;
    let id = stage.story.journal;
    for &guardian in &GUARDIANS[2..] {
        stage.drop_handovers(guardian)?;
        let noted = &mut stage.node(guardian).env.vault.guardian_mut(id)?.forge().handed;
        noted.retain(|_| have_held_them);
    }
    stage.wipe_relay();
    stage.recover_with(&GUARDIANS[2..]).map(|()| stage)
}

#[test]
fn facts_that_no_handover_opens_do_not_stop_a_recovery() -> Result<()> {
    let mut stage = recovered_without_handovers(false)?;
    let id = stage.story.journal;
    assert!(stage.node(NEW_PHONE).status(id)?.unreadable_facts > 0);
    // It does not wait again, even offline.
    stage.cluster.restart(NEW_PHONE);
    stage.cluster.disconnect(NEW_PHONE, true);
    stage.node(NEW_PHONE).put_if(&"third".into(), b"third", &[])?;

    stage.wake(&[GUARDIANS[0], RELAY])?;
    stage.wake(&[NEW_PHONE, RELAY])?;
    assert!(stage.reads(NEW_PHONE, "first")?);
    Ok(())
}

#[test]
fn a_recovery_waits_for_handovers_that_its_relay_does_not_offer() -> Result<()> {
    assert_waits_for_a_sleeper(&mut recovered_without_handovers(true)?)
}

/// The recovery ends only once a guardian that has the handovers has woken.
fn assert_waits_for_a_sleeper(stage: &mut Stage) -> Result<()> {
    let read = stage.reads(NEW_PHONE, "first");
    assert!(matches!(read, Err(Error::Busy(Busy::Recovering(_)))), "{read:?}");
    stage.wake(&[GUARDIANS[0], RELAY])?;
    stage.wake(&[NEW_PHONE, RELAY])?;
    assert!(stage.reads(NEW_PHONE, "first")? && stage.reads(NEW_PHONE, "second")?);
    Ok(())
}

#[test]
fn a_guardian_takes_a_deal_over_only_with_a_quorum_of_its_handovers() -> Result<()> {
    let mut stage = Stage::with_a_stripped_wrap()?;
    let (id, guardian) = (stage.story.journal, GUARDIANS[2]);
    stage.drop_handovers(guardian)?;
    stage.wipe_relay();
    stage.node(guardian).env.vault.guardian_mut(id)?.forge().taken_over = 0;
    for (first, has_taken_over) in [(guardian, false), (GUARDIANS[0], true)] {
        [first, guardian].into_iter().try_for_each(|phone| stage.wake(&[phone, RELAY]))?;
        let taken_over = stage.node(guardian).env.vault.record(id)?.guardian.taken_over;
        assert_eq!(taken_over > 0, has_taken_over);
    }
    Ok(())
}

#[test]
fn a_guardian_needs_no_handovers_of_a_deal_with_an_old_closing_but_of_the_next() -> Result<()> {
    let mut stage = Stage::with_a_stripped_wrap()?;
    let (id, guardian) = (stage.story.journal, GUARDIANS[2]);
    for is_old in [true, false] {
        stage.drop_handovers(guardian)?;
        stage.wipe_relay();
        stage.node(guardian).env.vault.guardian_mut(id)?.forge().taken_over = 0;
        if is_old {
            stage.age_a_closing(guardian)?;
        }
        stage.wake(&[guardian, RELAY])?;
        let taken_over = stage.node(guardian).env.vault.record(id)?.guardian.taken_over;
        assert_eq!(taken_over > 0, is_old);
        if is_old {
            stage.rounds(2)?;
            stage.deal_and_keep(TABLET, false)?;
        }
    }
    Ok(())
}

#[test]
fn a_recovery_waits_for_an_earlier_deals_handovers_that_its_guardians_never_had() -> Result<()> {
    let mut stage = Stage::with_a_stripped_wrap()?;
    let id = stage.story.journal;
    let first = stage.node(TABLET).with(id, |_, journal| Ok(journal.epoch.dealt))?;
    stage.deal_and_keep(TABLET, false)?;
    for &guardian in &GUARDIANS[2..] {
        stage.node(guardian).with(id, |node, journal| {
            let (rows, section) = (&mut node.env.rows, Section::of(first - 1));
            let mut shelf = journal.items(rows, section)?;
            for item in shelf.extract_if(.., |it| it.slot.kind == Kind::Handover) {
                journal.root.shelved = journal.root.shelved.wrapping_sub(item.id);
            }
            journal.dirty = true;
            rows.put(&journal.key(Table::Shelf).number(section.0), &shelf)?;
            node.env.vault.guardian_mut(id).map(|it| it.forge().handed.retain(|it| *it > first))
        })?;
    }
    stage.wipe_relay();
    stage.recover_with(&GUARDIANS[2..])?;
    assert_waits_for_a_sleeper(&mut stage)
}
