//! Compactions among facts and proposals that no call of today's device makes (R17).

use super::*;
use crate::ids::{decode, encode};
use crate::journal::Check;
use crate::node::owner::values::body::{Mutation, Value};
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

    /// Each device reads, unless it has been removed.
    pub(super) fn use_apps(&mut self) {
        [OWNER, TABLET].into_iter().for_each(|device| _ = self.node(device).contexts());
    }

    fn pass_weeks(&mut self, weeks: u64) -> Result<()> {
        (0..weeks).try_for_each(|_| {
            self.use_apps();
            self.sleep(7 * 24 * 3600);
            self.rounds(3)
        })
    }

    fn write_bulk(&mut self, device: usize, chunk: bool, plain: &[u8]) -> Result<Head> {
        let id = self.story.journal;
        self.node(device).with(id, |node, journal| {
            node.owner().write_fact(journal, Lane::Bulk, chunk, plain, Vec::new(), 0)
        })
    }

    fn wake_guardians(&mut self) -> Result<()> {
        (0..3).try_for_each(|_| self.wake(&[&[RELAY][..], &GUARDIANS].concat()))
    }

    /// The tablet then stays away, because a thief's program would check nothing.
    fn propose_as_thief(&mut self, change: Change) -> Result<()> {
        let id = self.story.journal;
        self.node(TABLET).with(id, |node, journal| {
            let proposer = node.env.device(journal).expect("it is a device").seat.key;
            let motion = Motion::Change { proposer, nonce: 0, change };
            let proposal = Box::new(Proposal { prior: journal.epoch.state, motion });
            let said =
                node.env.say(journal, proposer, journal.epoch.number, Body::Proposal(proposal));
            said.map(drop)
        })?;
        self.wake(&[TABLET, RELAY])?;
        self.wake_guardians()
    }

    /// Has a compaction committed that names `seq` below `head`, and that no device has heard of.
    fn compact_away(&mut self, head: Head, seq: u64) -> Result<()> {
        let logs = vec![(head, vec![Span { first: seq, count: 1 }])];
        self.propose_as_thief(Change::Compact(Compaction { terms: Compaction::UNASKED, logs }))
    }

    /// Puts the first commit in a device's store, as if it had come to this `verdict` on it.
    fn hand_compaction(&mut self, device: usize, verdict: Check) -> Result<()> {
        let id = self.story.journal;
        let commit =
            self.node(GUARDIANS[0]).with(id, |node, it| it.beginning(&mut node.env.rows, 1))?;
        self.node(device).with(id, |node, journal| {
            journal.offer_beginning(&mut node.env.rows, 1, &commit, || 0)?;
            journal.root.compactions.waiting[0].check = verdict;
            Ok(())
        })
    }

    fn waits(&mut self) -> Result<bool> {
        let id = self.story.journal;
        self.node(GUARDIANS[0]).with(id, |_, it| Ok(it.waiting_compaction(1).is_some()))
    }

    fn photo(&mut self) -> Result<Vec<u8>> {
        let versions = self.node(OWNER).get(&"photo".into(), Scope::Settled)?;
        self.node(OWNER).read(&versions[0])
    }
}

#[test]
fn another_device_cancels_a_thiefs_compaction_of_a_live_value() -> Result<()> {
    let (mut stage, photo) = Stage::with_photo()?;
    stage.compact_away(photo, 1)?;
    assert!(stage.waits()?);
    stage.wake(&[OWNER, RELAY])?;
    stage.wake_guardians()?;
    assert!(!stage.waits()?);
    stage.pass_weeks(14)?;
    assert_eq!(stage.photo()?, PHOTO);
    Ok(())
}

#[test]
fn a_compaction_is_cancelled_if_it_names_a_list_without_the_photo_that_only_it_hides() -> Result<()>
{
    for names_photo in [false, true] {
        let (mut stage, photo) = Stage::with_photo()?;
        let (key, id) = ("photo".into(), stage.story.journal);
        let note = stage.node(TABLET).put(&key, b"note")?;
        stage.rounds(3)?;
        // It does not carry the note's list on.
        stage.node(OWNER).with(id, |node, journal| {
            let (value, imprint) = (Value::Whole(b"edit"), node.env.imprint(0));
            let plain = Mutation::encode(&key, value, imprint, Some(&Vec::new()));
            node.owner().write_fact(journal, Lane::Main, false, &plain, vec![note], 0)
        })?;
        stage.rounds(3)?;
        let named = [note].into_iter().chain(names_photo.then_some(photo));
        let logs = named.map(|it| (it, vec![Span { first: it.seq, count: 1 }])).collect();
        stage.propose_as_thief(Change::Compact(Compaction { terms: Compaction::UNASKED, logs }))?;
        assert!(stage.waits()?);
        stage.wake(&[OWNER, RELAY])?;
        stage.wake_guardians()?;
        assert_eq!(stage.waits()?, names_photo);
    }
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
fn chunks_whose_value_comes_long_after_their_devices_removal_are_still_there() -> Result<()> {
    let (mut stage, _) = Stage::with_photo()?;
    let chunk = stage.write_bulk(TABLET, true, &[1; CHUNK_BYTES])?;
    stage.write_bulk(OWNER, true, &[1; CHUNK_BYTES])?;
    stage.rounds(3)?;
    let (tablet, id) = (stage.key(TABLET), stage.story.journal);
    stage.node(OWNER).propose(Operation::RemoveDevice(tablet))?;
    stage.finish_operations(OWNER)?;
    assert!(stage.node(OWNER).space()?.reclaimable_bytes < 100);
    stage.pass_weeks(22)?;
    assert!(!stage.node(OWNER).with(id, |node, it| it.is_compacted(&mut node.env.rows, &chunk))?);
    Ok(())
}

#[test]
fn a_compaction_that_passed_the_check_of_an_earlier_version_is_checked_again() -> Result<()> {
    // The second verdict is wrong too, and only the check before the release can catch it.
    for verdict in [decode(&encode(&Some(true))).expect("it reads"), Check::Passed] {
        let (mut stage, _) = Stage::with_photo()?;
        let (chunk, id) = (stage.write_bulk(TABLET, true, &[1; CHUNK_BYTES])?, stage.story.journal);
        stage.rounds(3)?;
        stage.compact_away(chunk, chunk.seq)?;
        for device in [OWNER, TABLET] {
            stage.hand_compaction(device, verdict)?;
        }
        stage.rounds(4)?;
        assert_eq!(stage.waits()?, verdict == Check::Passed);
        stage.pass_weeks(15)?;
        assert!(!stage.waits()?);
        assert!(
            !stage.node(OWNER).with(id, |node, it| it.is_compacted(&mut node.env.rows, &chunk))?
        );
    }
    Ok(())
}

#[test]
fn a_device_that_a_thiefs_fact_keeps_from_checking_holds_the_release_back() -> Result<()> {
    let (mut stage, photo) = Stage::with_photo()?;
    let id = stage.story.journal;
    let junk = stage.node(TABLET).with(id, |node, journal| {
        let key = crate::crypto::DataKey::generate(&mut node.env.rng);
        node.owner().keep_data_key(journal, 1_000, &key)?;
        node.owner().write_fact(
            journal,
            Lane::Bulk,
            true,
            b"under a key that is still to come",
            Vec::new(),
            0,
        )
    })?;
    stage.rounds(3)?;
    stage.compact_away(junk, photo.seq)?;
    let honest = [&[OWNER, RELAY][..], &GUARDIANS].concat();
    stage.wake(&honest)?;
    stage.sleep(91 * 24 * 3600);
    stage.hand_compaction(TABLET, Check::Passed)?;
    // Otherwise the release would lack consent, whatever the check said.
    stage.use_apps();
    stage.propose_as_thief(Change::ReleaseAll(vec![1]))?;
    assert!(stage.waits()?);
    stage.sleep(14 * 24 * 3600);
    (0..4).try_for_each(|_| stage.wake(&honest))?;
    assert!(!stage.waits()?, "it cancels in the end");
    assert!(!stage.node(OWNER).with(id, |node, it| it.is_compacted(&mut node.env.rows, &photo))?);
    Ok(())
}

#[test]
fn a_thiefs_fact_under_a_key_that_does_not_exist_keeps_no_device_from_saving() -> Result<()> {
    let (mut stage, _) = Stage::with_photo()?;
    let id = stage.story.journal;
    stage.node(TABLET).put(&"note".into(), b"older")?;
    stage.node(TABLET).with(id, |node, journal| {
        let key = crate::crypto::DataKey::generate(&mut node.env.rng);
        node.owner().keep_data_key(journal, 1_000, &key)
    })?;
    let junk = stage.node(TABLET).put(&"note".into(), b"under no key")?;
    stage.rounds(3)?;
    let owner = stage.node(OWNER);
    let older = Vec::from_iter(owner.get(&"note".into(), Scope::Latest)?.iter().map(|it| it.save));
    owner.put(&"other".into(), b"mine")?;
    let save = owner.put_if(&"note".into(), b"mine", &older)?;
    let latest = owner.get(&"note".into(), Scope::Latest)?;
    assert_eq!(Vec::from_iter(latest.iter().map(|it| it.save)), [save]);
    // Should the key ever come, the save has replaced nothing that it could not show.
    owner.with(id, |node, journal| {
        let below = journal.find_held(&mut node.env.rows, &[save])?.ancestors;
        assert!(!below.has(journal.find(&mut node.env.rows, &junk)?.expect("it is held")));
        Ok(())
    })
}

#[test]
fn a_survey_holds_bits_for_replaced_writes_however_they_are_scattered() -> Result<()> {
    let (mut stage, _) = Stage::with_photo()?;
    stage.rounds(3)?;
    let before = stage.node(OWNER).space()?.reclaimable_bytes;
    for number in 0..1_000 {
        stage.node(OWNER).put(&"counter".into(), b"1")?;
        stage.node(OWNER).put(&number.to_string().as_str().into(), b"kept")?;
    }
    stage.rounds(3)?;
    let id = stage.story.journal;
    let finds = stage.node(OWNER).with(id, |node, journal| node.owner().survey(journal))?.finds;
    assert_eq!(finds.reclaimable_bytes, before + 999);
    assert!(encode(&finds).len() < 500, "it holds a piece for each replaced write");
    Ok(())
}
