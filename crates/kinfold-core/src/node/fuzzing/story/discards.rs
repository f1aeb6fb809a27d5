//! Orphans behind writes of 0.6.0, which no call of today's device makes (R5).

use super::*;
use crate::ids::encode;
use crate::journal::{Admission, Verdict};
use crate::{Lane, LogId, Scope};

const KEYS: [&str; 2] = ["discarded", "edited"];

impl Stage {
    /// A third device has been removed with a pending value of each key. The owner holds those, and so
    /// does the tablet, which has not heard of the removal.
    fn with_orphans(keys: &[&str]) -> Result<Self> {
        Self::with_orphans_above(keys, None)
    }

    /// The same, where that device had first saved the `acknowledged` value under each key.
    fn with_orphans_above(keys: &[&str], acknowledged: Option<&[u8]>) -> Result<Self> {
        let mut stage = Self::new();
        stage.found()?;
        stage.seat(NEWCOMER, Role::Device)?;
        let stolen = stage.key(NEWCOMER);
        stage.node(OWNER).propose(Operation::AddDevice(stolen))?;
        stage.finish_operations(OWNER)?;
        stage.rounds(2)?;
        if let Some(value) = acknowledged {
            for &key in keys {
                stage.node(NEWCOMER).put(&key.into(), value)?;
            }
            stage.rounds(2)?;
        }
        stage.node(OWNER).propose(Operation::RemoveDevice(stolen))?;
        stage.wake_all_but_the_tablet()?;
        for &key in keys {
            stage.add_orphan(&encode(&("", key, 1u8, &b"thief"[..], 0u8)))?;
        }
        Ok(stage)
    }

    /// Has the removed device write `plain`, and gives that to the two others.
    fn add_orphan(&mut self, plain: &[u8]) -> Result<()> {
        let id = self.story.journal;
        let save = self.node(NEWCOMER).with(id, |node, journal| {
            let parents = journal.heads(&mut node.env.rows, &journal.root.settled)?;
            node.owner().write_fact(journal, Lane::Main, false, plain, parents, 0)
        })?;
        let run = self.node(NEWCOMER).with(id, |node, journal| {
            let place = journal.find(&mut node.env.rows, &save)?.expect("it was just saved");
            Ok(journal.run_from(&mut node.env.rows, place)?.run)
        })?;
        for device in [OWNER, TABLET] {
            self.node(device).with(id, |node, journal| {
                let terms = Admission::UNLIMITED;
                let verdict =
                    journal.offer_run(&mut node.env.rows, run.clone(), run.ids(id), terms)?;
                assert_eq!(verdict, Verdict::Stored);
                node.env.due.insert(id);
                Ok(())
            })?;
            self.wake(&[device])?;
        }
        Ok(())
    }

    /// The owner has edited an acknowledged value, with an orphan above it, as 0.6.0 did.
    fn with_an_old_edit(lane: Lane) -> Result<Self> {
        let mut stage = Self::with_orphans_above(&["note"], Some(b"safe"))?;
        let (id, owner) = (stage.story.journal, stage.node(OWNER));
        let replaced = vec![owner.get(&"note".into(), Scope::Settled)?[0].save];
        let plain = encode(&("", "note", 1u8, &b"mine"[..], 0u8));
        owner.with(id, |node, it| node.owner().write_fact(it, lane, false, &plain, replaced, 0))?;
        Ok(stage)
    }

    fn upgrade_owner(&mut self) -> Result<()> {
        let id = self.story.journal;
        self.node(OWNER).env.vault.device_mut(id)?.forge().has_old_discards = true;
        self.wake_all_but_the_tablet()
    }

    /// The note's values, once the tablet has settled the orphan after the owner's upgrade.
    fn note_once_the_orphan_settles(mut self) -> Result<Vec<Vec<u8>>> {
        self.upgrade_owner()?;
        self.settle_orphans()?;
        self.rounds(3)?;
        self.values(OWNER, "note")
    }

    /// The tablet saves as earlier releases did, on top of all that it holds.
    fn settle_orphans(&mut self) -> Result<()> {
        let (id, plain) = (self.story.journal, encode(&("", "other", 0u8, 0u8)));
        self.node(TABLET).with(id, |node, journal| {
            let parents = journal.tips();
            node.owner().write_fact(journal, Lane::Main, false, &plain, parents, 0).map(drop)
        })
    }

    fn wake_all_but_the_tablet(&mut self) -> Result<()> {
        (0..4).try_for_each(|_| self.wake(&[&[OWNER, RELAY][..], &GUARDIANS].concat()))
    }

    fn values(&mut self, device: usize, key: &str) -> Result<Vec<Vec<u8>>> {
        let node = self.node(device);
        let versions = node.get(&key.into(), Scope::Settled)?;
        let mut values = versions.iter().map(|it| node.read(it)).collect::<Result<Vec<_>>>()?;
        values.sort();
        Ok(values)
    }
}

#[test]
fn an_orphan_that_an_old_write_hid_stays_replaced_and_no_other_value_goes() -> Result<()> {
    let mut stage = Stage::with_orphans(&KEYS)?;
    let id = stage.story.journal;
    assert_eq!(stage.node(OWNER).orphans(None, 9)?.len(), KEYS.len());
    stage.node(OWNER).with(id, |node, journal| {
        for key in KEYS {
            // A context, a name, a whole value and a clock, but no list.
            let plain = encode(&("", key, 1u8, &b"mine"[..], 0u8));
            node.owner().write_fact(journal, Lane::Main, false, &plain, Vec::new(), 0)?;
        }
        node.env.vault.device_mut(id)?.forge().has_old_discards = true;
        Ok(())
    })?;
    stage.wake_all_but_the_tablet()?;

    stage.settle_orphans()?;
    stage.node(TABLET).put(&"edited".into(), b"tablet")?;
    stage.rounds(3)?;
    for device in [OWNER, TABLET] {
        assert_eq!(stage.node(device).get(&"discarded".into(), Scope::History)?.len(), 2);
        assert_eq!(stage.values(device, "discarded")?, [b"mine"]);
        assert_eq!(stage.values(device, "edited")?, [&b"mine"[..], b"tablet"]);
    }
    Ok(())
}

/// A model check, with one key for each old write, later write and write of a device that is behind.
#[test]
fn whatever_is_written_around_an_old_discard_only_the_orphan_goes() -> Result<()> {
    // No write, a delete or a put.
    let writes = [None, Some(false), Some(true)];
    let cases = Vec::from_iter(itertools::iproduct!([false, true], writes, writes));
    let names = Vec::from_iter(cases.iter().map(|case| format!("{case:?}")));
    let mut stage = Stage::with_orphans(&Vec::from_iter(names.iter().map(String::as_str)))?;
    let id = stage.story.journal;
    stage.node(OWNER).with(id, |node, journal| {
        for (name, (puts, ..)) in names.iter().zip(&cases) {
            let plain = match puts {
                true => encode(&("", name, 1u8, &b"old"[..], 0u8)),
                false => encode(&("", name, 0u8, 0u8)),
            };
            node.owner().write_fact(journal, Lane::Main, false, &plain, Vec::new(), 0)?;
        }
        node.env.vault.device_mut(id)?.forge().has_old_discards = true;
        Ok(())
    })?;
    stage.wake_all_but_the_tablet()?;
    stage.settle_orphans()?;
    for (name, &(_, later, behind)) in names.iter().zip(&cases) {
        for (device, write, value) in [(OWNER, later, "later"), (TABLET, behind, "tablet")] {
            let (node, key) = (stage.node(device), name.as_str().into());
            match write {
                Some(true) => _ = node.put(&key, value.as_bytes())?,
                Some(false) => _ = node.delete(&key)?,
                None => {}
            }
        }
    }
    stage.rounds(3)?;
    for (name, &(old, later, behind)) in names.iter().zip(&cases) {
        let values = [
            (later == Some(true), "later"),
            (old && later.is_none(), "old"),
            (behind == Some(true), "tablet"),
        ];
        let expected = Vec::from_iter(values.iter().filter(|it| it.0).map(|it| it.1.as_bytes()));
        for device in [OWNER, TABLET] {
            assert_eq!(stage.values(device, name)?, expected, "{name}");
        }
    }
    Ok(())
}

#[test]
fn an_acknowledged_value_below_an_orphan_stays_while_its_edit_is_pending() -> Result<()> {
    let mut stage = Stage::with_an_old_edit(Lane::Bulk)?;
    stage.node(OWNER).set_metered(true);
    stage.upgrade_owner()?;
    assert_eq!(stage.values(OWNER, "note")?, [b"safe"]);
    stage.recover_with(&GUARDIANS)?;
    assert_eq!(stage.values(NEW_PHONE, "note")?, [b"safe"]);
    Ok(())
}

#[test]
fn an_orphan_above_a_value_that_a_settled_edit_has_replaced_is_dismissed() -> Result<()> {
    let mut stage = Stage::with_an_old_edit(Lane::Main)?;
    stage.wake_all_but_the_tablet()?;
    assert_eq!(stage.note_once_the_orphan_settles()?, [b"mine"]);
    Ok(())
}

#[test]
fn an_orphan_that_a_pending_or_large_edit_of_an_earlier_release_hid_stays_replaced() -> Result<()> {
    for lane in [Lane::Main, Lane::Bulk] {
        let stage = Stage::with_an_old_edit(lane)?;
        assert_eq!(stage.note_once_the_orphan_settles()?, [b"mine"], "the orphan is back");
    }
    Ok(())
}

#[test]
fn a_key_keeps_a_value_if_its_orphan_settles_without_the_old_edit() -> Result<()> {
    let mut stage = Stage::with_an_old_edit(Lane::Bulk)?;
    stage.node(OWNER).set_metered(true);
    stage.upgrade_owner()?;
    stage.settle_orphans()?;
    stage.rounds(3)?;
    for device in [OWNER, TABLET] {
        assert_eq!(stage.values(device, "note")?, [b"thief"]);
    }
    assert_eq!(stage.node(OWNER).get(&"note".into(), Scope::Latest)?.len(), 1);
    stage.node(OWNER).set_metered(false);
    stage.rounds(3)?;
    assert_eq!(stage.values(TABLET, "note")?, [b"mine"]);
    Ok(())
}

#[test]
fn an_old_write_hides_no_orphan_of_this_release_and_no_list_keeps_that_from_being_discarded()
-> Result<()> {
    for count in [0, 64] {
        let mut stage = Stage::with_orphans(&[])?;
        let (id, plain) = (stage.story.journal, encode(&("", "note", 1u8, &b"mine"[..], 0u8)));
        let owner = stage.node(OWNER);
        owner.with(id, |node, it| {
            node.owner().write_fact(it, Lane::Main, false, &plain, Vec::new(), 0)
        })?;
        let log = |seat| LogId { seat, stream: 0, lane: Lane::Main };
        let list = Vec::from_iter((100..100 + count).map(|seat| (log(seat), 1u64)));
        stage.add_orphan(&encode(&("", "note", 1u8, &b"later"[..], 0u8, list)))?;
        stage.upgrade_owner()?;

        let orphans = stage.node(OWNER).orphans(None, 9)?;
        assert_eq!(orphans.len(), 1);
        stage.node(OWNER).discard_orphan(&orphans[0])?;
        assert!(stage.node(OWNER).orphans(None, 9)?.is_empty());
    }
    Ok(())
}
