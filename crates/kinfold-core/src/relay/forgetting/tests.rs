//! Refills that start again very often, or meet a fork.

use super::*;
use crate::fact::Run;
use crate::journal::Admission;
use crate::journal::tests::{People, Replica};
use crate::statement::{Body, Statement};

fn give(Replica { journal, rows, .. }: &mut Replica, run: &Run) -> Result<bool> {
    journal.offer_run(rows, run.clone(), run.ids(journal.id), Admission::UNLIMITED)?;
    take_back_tail(journal, rows)
}

fn let_go_and_start_again(Replica { journal, rows, .. }: &mut Replica, head: Head) -> Result<()> {
    let place = journal.find(rows, &head)?.unwrap();
    journal.forget_up_to(rows, place)?;
    start_again(journal, rows, 0)
}

#[test]
fn no_number_of_starts_within_one_refill_drops_a_pending_save() -> Result<()> {
    let (people, mut saves) = (People::new(1), Vec::new());
    let mut mailbox = people.replica();
    let [(old, old_head), (other, other_head)] = [0, 1].map(|it| people.run(it, None, &[], &[0]));
    // The first save waits to the end, and so does each of the others until the next start.
    for start in 0..3 * TAILS_MAX as u8 {
        let device = usize::from(start > 0);
        let (run, head) = [(&old, old_head), (&other, other_head)][device];
        let previous = if start > 1 { saves.last().copied() } else { Some(head) };
        let (save, last) = people.run(device, previous, &[], &[start]);
        give(&mut mailbox, run)?;
        give(&mut mailbox, &save)?;
        saves.push(last);
        let_go_and_start_again(&mut mailbox, head)?;
        assert!(mailbox.journal.tails().count() as u64 <= TAILS_MAX);
    }
    give(&mut mailbox, &old)?;
    give(&mut mailbox, &other)?;
    assert_eq!(mailbox.journal.not_held(&mut mailbox.rows, &saves)?, []);
    Ok(())
}

#[test]
fn tails_that_are_joined_keep_their_branches_apart() -> Result<()> {
    let people = People::new(1);
    let (mut mailbox, mut saves) = (people.replica(), Vec::new());
    let firsts = [0, 1, 2].map(|device| people.run(device, None, &[], &[0]));
    for (device, (first, head)) in firsts.iter().enumerate() {
        let (save, last) = people.run(device, Some(*head), &[], &[1]);
        give(&mut mailbox, first)?;
        give(&mut mailbox, &save)?;
        saves.push(last);
        let_go_and_start_again(&mut mailbox, *head)?;
    }
    (0..TAILS_MAX).try_for_each(|_| start_again(&mut mailbox.journal, &mut mailbox.rows, 0))?;
    firsts.iter().try_for_each(|(first, _)| give(&mut mailbox, first).map(drop))?;
    assert_eq!(mailbox.journal.not_held(&mut mailbox.rows, &saves)?, []);
    Ok(())
}

#[test]
fn a_refill_shows_whether_an_acknowledged_head_below_a_forgotten_one_is_a_fork() -> Result<()> {
    let people = People::new(1);
    let (log, last) = people.run(0, None, &[], &[1, 2, 3]);
    for (bodies, is_fork) in [([1, 2], false), ([1, 9], true)] {
        let (mut mailbox, (_, told)) = (people.replica(), people.run(0, None, &[], &bodies));
        give(&mut mailbox, &log)?;
        let_go_and_start_again(&mut mailbox, last)?;
        assert!(!has_missed(&mailbox.journal, &mut mailbox.rows, &[told])?);
        assert_eq!(still_forgotten(&mailbox.journal, &mut mailbox.rows)?, [last, told]);
        give(&mut mailbox, &log)?;
        assert_eq!(has_missed(&mailbox.journal, &mut mailbox.rows, &[])?, is_fork);
        assert!(
            !has_missed(&mailbox.journal, &mut mailbox.rows, &[])?,
            "a false head must not stay"
        );
    }
    Ok(())
}

#[test]
fn a_second_start_names_a_fork_below_what_the_first_has_yet_to_get_back() -> Result<()> {
    let people = People::new(1);
    let mut mailbox = people.replica();
    let forks = [&[1, 2, 3][..], &[9]].map(|bodies| people.run(0, None, &[], bodies));
    for (run, head) in &forks {
        give(&mut mailbox, run)?;
        let_go_and_start_again(&mut mailbox, *head)?;
    }
    assert_eq!(still_forgotten(&mailbox.journal, &mut mailbox.rows)?, forks.map(|(_, head)| head));
    Ok(())
}

#[test]
fn a_guardian_counts_as_a_holder_again_once_it_has_answered_a_report() -> Result<()> {
    let people = People::new(1);
    let mut mailbox = people.replica();
    give(&mut mailbox, &people.run(0, None, &[], &[1]).0)?;
    let Replica { journal, rows, .. } = &mut mailbox;
    let (guardians, all) = (journal.epoch.circle.guardians.clone(), journal.whole_cut());
    for seat in &guardians[..3] {
        members::note_member(journal, seat.phone(), Some(all.clone()), 0);
    }
    let seat = guardians[0].key;
    journal.keep_statement(rows, &Statement::new(seat, 0, 0, Body::SeatLost))?;
    assert!(!held_by_a_quorum(journal, rows)?.covers(&all));
    let answer = journal.answer_to_report(rows, seat)?.unwrap();
    journal.keep_statement(rows, &Statement::new(seat, 0, 1, answer))?;
    assert!(held_by_a_quorum(journal, rows)?.covers(&all));
    Ok(())
}
