//! Guardian changes whose keys are false or too many, which no call of today's device makes.

use super::*;
use crate::crypto::DataKey;
use crate::ids::encode;
use crate::limits::{STATEMENT_BYTES_MAX, WRAPPED_KEYS_MAX};
use crate::node::env::shares::{Label, Wrapped, derive_key, first_wrapped};
use crate::rows::Table;
use crate::statement::{Kind, Section, Statement};
use crate::{Busy, Error, Scope};

impl Stage {
    fn with_a_false_wrap() -> Result<Self> {
        let mut stage = Self::with_a_false_key()?;
        stage.deal_again(TABLET).map(|()| stage)
    }

    /// The tablet has junk in place of the diary's key.
    pub(super) fn with_a_false_key() -> Result<Self> {
        let mut stage = Self::new();
        stage.found()?;
        stage.node(OWNER).put(&"diary".into(), b"mine")?;
        stage.rounds(3)?;
        let id = stage.story.journal;
        stage.node(TABLET).with(id, |node, journal| {
            node.env.rows.delete(&journal.key(Table::DataKey).number(1))?;
            node.state.reader = Default::default();
            let junk = DataKey::generate(&mut node.env.rng);
            node.owner().keep_data_key(journal, 1, &junk)
        })?;
        Ok(stage)
    }

    fn recovered_diary(&mut self) -> Result<Vec<Vec<u8>>> {
        self.recover()?;
        let phone = self.node(NEW_PHONE);
        phone.get(&"diary".into(), Scope::Settled)?.iter().map(|it| phone.read(it)).collect()
    }

    pub(super) fn deal_again(&mut self, device: usize) -> Result<()> {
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
        let (deal, _) = node.owner().deal(journal, &circle)?.expect("it has the keys");
        let key_bytes = encode(&DataKey::generate(&mut node.env.rng)).len();
        let most_bytes = encode(&(circle, deal)).len() + WRAPPED_KEYS_MAX as usize * key_bytes;
        assert!(most_bytes < STATEMENT_BYTES_MAX / 2, "{most_bytes}");

        let epochs = [(7_999, 0), (8_000, 0), (8_001, 8_001), (9_000, 9_000), (0, 0)];
        let approved = epochs.map(|epoch| {
            (journal.epoch.number, journal.epoch.generation) = epoch;
            node.env.quota().may_approve_unasked(journal, &node.env.rows)
        });
        assert_eq!(approved, [true, false, true, false, true]);
        Ok(())
    })
}

#[test]
fn a_false_wrap_that_no_device_has_mended_loses_nothing() -> Result<()> {
    assert_eq!(Stage::with_a_false_wrap()?.recovered_diary()?, [b"mine"]);
    Ok(())
}

#[test]
fn deals_that_falsify_every_key_or_wrap_none_lose_nothing() -> Result<()> {
    let mut stage = Stage::new();
    stage.found()?;
    stage.node(OWNER).put(&"diary".into(), b"mine")?;
    stage.rounds(3)?;
    let id = stage.story.journal;
    for opens in [true, false] {
        stage.node(TABLET).with(id, |node, journal| {
            let (circle, prior) = (journal.epoch.circle.clone(), journal.epoch.state);
            let (mut deal, secret) = node.owner().deal(journal, &circle)?.expect("it has the keys");
            let mut junk = || DataKey::generate(&mut node.env.rng);
            let keys = Vec::from_iter((0..=journal.root.chain).map(|_| junk()));
            let wrapped = encode(&Wrapped { first_number: 0, keys, earlier: Some(junk()) });
            let key = derive_key(&secret.sign(Label::Wrap(1).namespace(), &prior.0));
            deal.wrapped = if opens { key.encrypt(&id.0, &wrapped) } else { Vec::new() };
            node.propose_deal(journal, circle, deal)
        })?;
        (0..6).try_for_each(|_| stage.finish_operations(TABLET))?;
    }
    assert_eq!(stage.node(OWNER).with(id, |_, journal| Ok(journal.epoch.dealt))?, 2);
    assert_eq!(stage.recovered_diary()?, [b"mine"]);
    let phone = stage.node(NEW_PHONE);
    // The names are under the founder's first key, which only the genesis wraps.
    assert!(phone.status(id)?.members.iter().all(|member| member.name.starts_with("phone ")));
    assert_eq!(phone.status(id)?.unreadable_facts, 0);
    Ok(())
}

#[test]
fn a_deal_wraps_as_many_keys_as_fit() {
    let most = WRAPPED_KEYS_MAX;
    let firsts = [(0, 1), (7, 7 + most), (7, 8 + most)].map(|(old, new)| first_wrapped(old, new));
    assert_eq!(firsts, [1, 8, 9]);
}

/// A model check on a recovered phone: it has the false key, and any of the handovers do not open.
#[test]
fn every_quorum_of_handovers_gives_the_true_key_and_no_fewer_give_any() -> Result<()> {
    let mut stage = Stage::with_a_false_wrap()?;
    assert_eq!(stage.recovered_diary()?, [b"mine"]);
    let (id, now) = (stage.story.journal, stage.cluster.time(NEW_PHONE));
    let start = stage.cluster.peers[NEW_PHONE].disk.snapshot();
    for sound in 0..1u32 << GUARDIANS.len() {
        let (disk, config) = (start.to_disk(), config(NEW_PHONE, Limits::phone()));
        let mut phone = Node::open_phone(disk.store(), disk.vault(), config, [9; 32], now, false)?;
        phone.with(id, |node, journal| {
            let said = journal.statements(&mut node.env.rows, Section::of(0), Kind::Handover)?;
            assert_eq!(said.len(), GUARDIANS.len());
            for (by, handover) in said.iter().enumerate().filter(|(by, _)| sound >> by & 1 == 0) {
                // Another guardian's share must not count twice.
                let body = said[(by + 1) % said.len()].body.clone();
                let spoilt = Statement { body, ..handover.clone() };
                node.env.rows.put(&journal.slot_key(handover.slot()), &spoilt)?;
            }
            node.env.rows.delete(&journal.key(Table::DataKey).number(1))?;
            node.state.reader = Default::default();
            let junk = DataKey::generate(&mut node.env.rng);
            node.owner().keep_data_key(journal, 1, &junk)?;
            node.env.make_again(journal)
        })?;
        phone.resume_repairs()?;
        (0..3).try_for_each(|_| phone.tend(id))?;
        let shown = phone.get(&"diary".into(), Scope::Settled).map(|all| all.len());
        let expected = if sound.count_ones() >= 3 { Ok(1) } else { Err(Error::Busy(Busy::Keys)) };
        assert_eq!(shown, expected, "{sound:05b}");
    }
    Ok(())
}
