//! The silences that 0.6.0 has timed in a row, which no call of today's device writes.

use super::*;
use crate::Trouble;
use crate::rows::{RowKey, Table};

#[test]
fn a_silence_outlasts_the_upgrade_unless_no_answer_could_be_checked() -> Result<()> {
    for (could_check, expected) in [(true, Some(Trouble::Silent)), (false, None)] {
        let mut stage = Stage::new();
        stage.found()?;
        stage.node(OWNER).check_health()?;
        for _ in 0..3 {
            stage.wake(&[&[OWNER, RELAY], &GUARDIANS[1..]].concat())?;
        }
        assert_eq!(stage.node(OWNER).health()?.recoverable, Some(true));
        let (id, node) = (stage.story.journal, stage.node(OWNER));
        let lost = node.with(id, |_, journal| Ok(journal.epoch.circle.guardians[0].key))?;
        let device = node.env.vault.device_mut(id)?.forge();
        device.setting = None;
        device.challenged.wall_s += u64::from(!could_check);
        device.challenges.retain(|_| could_check);
        let unanswered = vec![(lost, device.challenged.steady_s - 8 * 24 * 3600)];
        node.env.rows.put(&RowKey::new(0, Table::Unanswered), &unanswered)?;
        assert_eq!(node.status(id)?.members.iter().find_map(|it| it.trouble), expected);
    }
    Ok(())
}
