//! Compactions among facts and proposals that no call of today's device makes (R17).

use super::*;
use crate::ids::encode;
use crate::proposal::{Change, Compaction, Motion, Proposal, Span};
use crate::statement::Body;
use crate::{Head, Lane, Scope};

const PHOTO: &[u8] = &[7; 2 * CHUNK_BYTES];

impl Stage {
    /// A founded identity whose tablet has saved a photo.
    fn with_photo() -> Result<(Self, Head)> {
        let mut stage = Self::new();
        stage.found()?;
        let photo = stage.node(TABLET).put(&"photo".into(), PHOTO)?;
        stage.rounds(3)?;
        Ok((stage, photo))
    }

    fn pass_weeks(&mut self, weeks: u64) -> Result<()> {
        (0..weeks).try_for_each(|_| {
            self.sleep(7 * 24 * 3600);
            self.rounds(3)
        })
    }

    fn write_bulk(&mut self, device: usize, chunk: bool, plain: &[u8]) -> Result<Head> {
        let id = self.story.journal;
        self.node(device).with(id, |node, journal| {
            node.write_fact(journal, Lane::Bulk, chunk, plain, Vec::new(), 0)
        })
    }

    fn photo(&mut self) -> Result<Vec<u8>> {
        let versions = self.node(OWNER).get(&"photo".into(), Scope::Settled)?;
        self.node(OWNER).read(&versions[0])
    }
}

#[test]
fn another_device_cancels_a_thiefs_compaction_of_a_live_value() -> Result<()> {
    let (mut stage, photo) = Stage::with_photo()?;
    let id = stage.story.journal;
    stage.node(TABLET).with(id, |node, journal| {
        let logs = vec![(photo, vec![Span { first: 1, count: 1 }])];
        let change = Change::Compact(Compaction { terms: Compaction::UNASKED, logs });
        let proposer = node.device(journal).expect("it is a device").seat.key;
        let proposal = Proposal {
            prior: journal.epoch.state,
            motion: Motion::Change { proposer, nonce: 0, change },
        };
        node.say(journal, proposer, journal.epoch.number, Body::Proposal(Box::new(proposal)))
    })?;
    // The tablet stays away from here on, because a thief's program would not check it.
    stage.wake(&[TABLET, RELAY])?;
    let guardians = [&[RELAY][..], &GUARDIANS].concat();
    (0..3).try_for_each(|_| stage.wake(&guardians))?;
    let waiting = |stage: &mut Stage| {
        stage.node(GUARDIANS[0]).with(id, |_, it| Ok(it.waiting_compaction(1).is_some()))
    };
    assert!(waiting(&mut stage)?);
    stage.wake(&[OWNER, RELAY])?;
    (0..3).try_for_each(|_| stage.wake(&guardians))?;
    assert!(!waiting(&mut stage)?);
    stage.pass_weeks(14)?;
    assert_eq!(stage.photo()?, PHOTO);
    Ok(())
}

#[test]
fn a_replaced_write_that_borrows_the_chunks_of_a_live_value_does_not_take_them_along() -> Result<()>
{
    let (mut stage, _) = Stage::with_photo()?;
    let borrowed = ("", "decoy", 2u8, PHOTO.len() as u64, vec![Span { first: 1, count: 2 }]);
    stage.write_bulk(TABLET, false, &encode(&borrowed))?;
    stage.rounds(2)?;
    assert_eq!(stage.node(OWNER).get(&"decoy".into(), Scope::Latest)?.len(), 1);
    stage.node(OWNER).delete(&"decoy".into())?;
    stage.pass_weeks(22)?;
    assert!(stage.node(OWNER).get(&"decoy".into(), Scope::History)?.is_empty());
    assert_eq!(stage.photo()?, PHOTO);
    Ok(())
}

#[test]
fn chunks_without_a_value_go_if_they_are_the_devices_own_or_a_removed_ones() -> Result<()> {
    let (mut stage, _) = Stage::with_photo()?;
    for device in [OWNER, TABLET] {
        stage.write_bulk(device, true, &[1; CHUNK_BYTES])?;
    }
    stage.rounds(3)?;
    let chunks = |stage: &mut Stage| {
        Ok::<_, crate::Error>(stage.node(OWNER).space()?.reclaimable_bytes / CHUNK_BYTES as u64)
    };
    assert_eq!(chunks(&mut stage)?, 1, "the tablet may still send a value for its own");
    let tablet = stage.key(TABLET);
    stage.node(OWNER).propose(Operation::RemoveDevice(tablet))?;
    stage.finish_operations(OWNER)?;
    assert_eq!(chunks(&mut stage)?, 2);
    stage.pass_weeks(22)?;
    assert!(stage.node(OWNER).space()?.used_bytes < 3 * CHUNK_BYTES as u64);
    assert_eq!(stage.photo()?, PHOTO);
    Ok(())
}
