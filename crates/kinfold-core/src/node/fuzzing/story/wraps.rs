//! Guardian changes whose keys are false or too many, which no call of today's device makes.

use super::*;
use crate::Scope;
use crate::crypto::DataKey;
use crate::ids::encode;
use crate::limits::{STATEMENT_BYTES_MAX, WRAPPED_KEYS_MAX};
use crate::rows::Table;

impl Stage {
    fn with_a_false_wrap() -> Result<Self> {
        let mut stage = Self::new();
        stage.found()?;
        stage.node(OWNER).put(&"diary".into(), b"mine")?;
        stage.rounds(3)?;
        let id = stage.story.journal;
        stage.node(TABLET).with(id, |node, journal| {
            node.rows.delete(&journal.key(Table::DataKey).number(1))?;
            node.reader = Default::default();
            let junk = DataKey::generate(&mut node.rng);
            node.keep_data_key(journal, 1, &junk)
        })?;
        stage.deal_again(TABLET)?;
        Ok(stage)
    }

    fn recovered_diary(&mut self) -> Result<Vec<Vec<u8>>> {
        self.recover()?;
        let phone = self.node(NEW_PHONE);
        phone.get(&"diary".into(), Scope::Settled)?.iter().map(|it| phone.read(it)).collect()
    }

    fn deal_again(&mut self, device: usize) -> Result<()> {
        let holders = self.holders(GUARDIANS);
        self.node(device).propose(Operation::SetHolders(holders))?;
        self.finish_operations(device)?;
        self.rounds(2)
    }

    fn is_recoverable(&mut self) -> Result<Option<bool>> {
        self.node(OWNER).check_health()?;
        self.rounds(2)?;
        Ok(self.node(OWNER).health()?.recoverable)
    }
}

#[test]
fn a_device_with_the_true_keys_notices_a_false_wrap_and_mends_it() -> Result<()> {
    let mut stage = Stage::with_a_false_wrap()?;
    assert_eq!(stage.is_recoverable()?, Some(false));

    stage.deal_again(OWNER)?;
    assert_eq!(stage.is_recoverable()?, Some(true));
    // A device with the false key does not undo that.
    stage.deal_again(TABLET)?;
    assert_eq!(stage.recovered_diary()?, [b"mine"]);
    Ok(())
}

#[test]
fn guardians_stop_approving_by_themselves_while_the_keys_still_fit_a_deal() -> Result<()> {
    let mut stage = Stage::new();
    stage.found()?;
    let id = stage.story.journal;
    stage.node(OWNER).with(id, |node, journal| {
        let circle = journal.epoch.circle.clone();
        let (deal, _) = node.deal(journal, &circle)?.expect("it has the keys");
        let key_bytes = encode(&DataKey::generate(&mut node.rng)).len();
        let most_bytes = encode(&(circle, deal)).len() + WRAPPED_KEYS_MAX as usize * key_bytes;
        assert!(most_bytes < STATEMENT_BYTES_MAX / 2, "{most_bytes}");

        let epochs = [(7_999, 0), (8_000, 0), (8_001, 8_001), (9_000, 9_000), (0, 0)];
        let approved = epochs.map(|epoch| {
            (journal.epoch.number, journal.epoch.generation) = epoch;
            node.quota().may_approve_unasked(journal, &node.rows)
        });
        assert_eq!(approved, [true, false, true, false, true]);
        Ok(())
    })
}

#[test]
#[should_panic = "the diary is lost"]
fn known_issue_a_false_wrap_that_no_device_has_mended_loses_the_older_data() {
    let diary = Stage::with_a_false_wrap().unwrap().recovered_diary();
    assert!(diary.is_ok_and(|diary| diary == [b"mine"]), "the diary is lost");
}
