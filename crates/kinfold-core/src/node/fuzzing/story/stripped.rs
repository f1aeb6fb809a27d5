//! A relay strips the body of a forked save, at a position that a release names in the other branch.

use super::*;
use crate::fact::{FactBody, Run};
use crate::journal::{Admission, Verdict};
use crate::{Head, Scope};

const LATE: usize = GUARDIANS[4];

impl Stage {
    /// One of the tablet's saves has been released. Returns its rival, which a copy of the tablet's
    /// disk has made and nobody holds.
    fn with_a_released_fork() -> Result<(Self, Head, Run)> {
        let mut stage = Self::new();
        stage.found()?;
        stage.rounds(2)?;
        let (id, now) = (stage.story.journal, stage.cluster.time(TABLET));
        let disk = stage.cluster.peers[TABLET].disk.snapshot().to_disk();
        let config = config(TABLET, Limits::phone());
        let mut copy = Node::open_phone(disk.store(), disk.vault(), config, [9; 32], now, false)?;
        let save = copy.put(&"rival".into(), b"precious")?;
        let rival = copy.with(id, |node, journal| {
            let place = journal.find(&mut node.env.rows, &save)?.expect("it is saved");
            Ok(journal.run_from(&mut node.env.rows, place)?.run)
        })?;
        for value in [b"first", b"later"] {
            stage.node(TABLET).put(&"replaced".into(), value)?;
        }
        // The late guardian sleeps until the release, and is then given only the commits.
        let awake = [&[OWNER, TABLET, RELAY][..], &GUARDIANS[..4]].concat();
        for _ in 0..20 {
            (0..3).try_for_each(|_| stage.wake(&awake))?;
            stage.use_apps();
            stage.sleep(7 * 24 * 3600);
        }
        let chain = stage.node(OWNER).with(id, |_, journal| Ok(journal.root.chain))?;
        for number in 1..chain {
            let commit =
                stage.node(OWNER).with(id, |node, it| it.beginning(&mut node.env.rows, number))?;
            stage.node(LATE).with(id, |node, journal| {
                journal.offer_beginning(&mut node.env.rows, number, &commit, || 0)
            })?;
        }
        Ok((stage, save, rival))
    }

    fn offer(&mut self, phone: usize, run: &Run) -> Result<Verdict> {
        let id = self.story.journal;
        self.node(phone).with(id, |node, journal| {
            node.env.due.insert(id);
            journal.offer_run(&mut node.env.rows, run.clone(), run.ids(id), Admission::UNLIMITED)
        })
    }

    /// What the late guardian holds of `save`, and whether it has vouched for that.
    fn look(&mut self, save: Head) -> Result<Option<(FactBody, bool)>> {
        let id = self.story.journal;
        self.node(LATE).with(id, |node, journal| {
            let Some(at) = journal.find(&mut node.env.rows, &save)? else { return Ok(None) };
            Ok(Some((journal.body(&mut node.env.rows, at)?, journal.root.covers[4].has(at))))
        })
    }
}

#[test]
fn a_guardian_vouches_for_no_stripped_rival_and_fetches_its_body() -> Result<()> {
    let (mut stage, save, rival) = Stage::with_a_released_fork()?;
    let gap = FactBody::Dropped(rival.bodies[0].hash());
    let stripped = Run { bodies: vec![gap.clone()], ..rival.clone() };
    assert_eq!(stage.offer(LATE, &stripped)?, Verdict::Stored);
    let id = stage.story.journal;
    stage.node(LATE).with(id, |node, journal| {
        let fetched = crate::node::Heard { has_fetched: true, ..node.heard(id) };
        let proof = node.env.may_sign(journal, &fetched).expect("the journal is sound");
        node.guardian(id).guard(journal, proof)
    })?;
    assert_eq!(stage.look(save)?, Some((gap, false)));

    stage.rounds(2)?;
    assert_eq!(stage.look(save)?, None);
    assert_eq!(stage.offer(GUARDIANS[0], &rival)?, Verdict::Stored);
    let others = [&[RELAY][..], &GUARDIANS].concat();
    (0..3).try_for_each(|_| stage.wake(&others))?;
    assert_eq!(stage.look(save)?, Some((rival.bodies[0].clone(), true)));
    stage.wake(&[OWNER, RELAY])?;
    assert_eq!(stage.node(OWNER).get(&"rival".into(), Scope::Settled)?.len(), 1);
    Ok(())
}
