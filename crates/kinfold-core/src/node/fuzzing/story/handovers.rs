//! Handovers that 0.6.0 never gave, and those that a vault may not have recorded.

use super::*;
use crate::Scope;
use crate::statement::{Kind, Section};

impl Stage {
    /// Leaves no trace of any handover, as if 0.6.0 had committed the last deal.
    fn forget_handovers(&mut self) -> Result<()> {
        let id = self.story.journal;
        for phone in 0..NEW_PHONE {
            if self.node(phone).keeper.record(id).is_ok() {
                self.node(phone).with(id, |node, journal| {
                    let recent = &mut journal.root.recent;
                    for item in
                        Vec::from_iter(recent.extract_if(.., |it| it.slot.kind == Kind::Handover))
                    {
                        node.rows.delete(&journal.slot_key(item.slot))?;
                    }
                    journal.dirty = true;
                    let table = journal.key(crate::rows::Table::Handovers);
                    node.rows.delete_range(&table, &table.clone().end())
                })?;
                assert_eq!(self.handovers(phone)?, 0);
            }
        }
        self.cluster.peers[RELAY].disk.wipe();
        self.cluster.restart(RELAY);
        self.cluster.disconnect(RELAY, true);
        Ok(())
    }

    fn handovers(&mut self, phone: usize) -> Result<usize> {
        let id = self.story.journal;
        self.node(phone).with(id, |node, journal| {
            Ok(journal.statements(&mut node.rows, Section::of(0), Kind::Handover)?.len())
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
#[should_panic = "the diary does not open"]
fn known_issue_a_false_wrap_of_an_earlier_release_needs_a_quorum_of_the_old_guardians() {
    assert!(outlasts_an_old_false_wrap([2, 3, NEWCOMER]).unwrap(), "the diary does not open");
}

#[test]
fn an_old_folder_that_cannot_say_what_it_signed_last_gives_up_its_handover() -> Result<()> {
    let mut stage = Stage::new();
    stage.found()?;
    stage.deal_again(OWNER)?;
    let (id, guardian) = (stage.story.journal, GUARDIANS[0]);
    assert_eq!(stage.handovers(guardian)?, GUARDIANS.len());
    stage.node(guardian).with(id, |node, journal| node.unsay(journal, None))?;
    stage.node(guardian).resume_repairs()?;
    assert_eq!(stage.handovers(guardian)?, GUARDIANS.len() - 1);
    stage.rounds(2)?;
    assert_eq!(stage.handovers(guardian)?, GUARDIANS.len());
    Ok(())
}
