//! Bypasses (R16): however a thief cuts a named log into runs, and whatever he signs behind them, a phone that is
//! past its share gets all of that log through an honest mailbox, and takes nothing that no guardian holds.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::{Broken, require};
use crate::journal::tests::*;
use crate::journal::{Admission, Bypass, Cut, Giver, Place, Shares, Supply, TailRoom};
use crate::limits::{
    GENERATION_BRANCHES_MAX, HOLDERS_MAX, Limits, REFETCHED_TAILS_MAX, TAKEN_OVER_TAILS_MAX,
};
use crate::sync::{Access, Intake, PhoneTerms, Quota};
use crate::wire::{Header, Message, Stretch};

const ARRIVES: Broken = "the phone gets every named fact";
const IS_BOUNDED: Broken = "the phone takes only what the guardian holds";
const RETURNS: Broken = "a wiped guardian gets back every named fact";
const TAILS_ONLY: Broken = "a phone takes no junk but tails";

const WHOLE_ROOM: TailRoom = TailRoom { parts: REFETCHED_TAILS_MAX, part_bytes: 16 << 10 };

/// How the thief signs one fact of the log for one replica.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Signed {
    /// Only together with the next.
    Later,
    Here,
    /// With junk behind it.
    WithTail,
    /// Here, and junk follows in a run of its own. A mailbox joins the two as they travel.
    BeforeJunk,
}

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    WithoutBypasses,
    /// The mailbox does not know which heads the phone takes.
    WithoutNaming,
    /// The phone takes a bad relay's bypasses, as if its key were a guardian's.
    WithoutCheck,
    /// The guardian loses its data once the mailbox has its facts, and has this room for tails.
    Wiped(TailRoom),
    /// The guardian's release has no bypasses, and the phone has this room for tails.
    Earlier(TailRoom),
}

struct Case<'a> {
    people: &'a People,
    rule: Rule,
    guardian: &'a [Signed],
    /// What the thief has given the mailbox before the guardian gives its own.
    mailbox: &'a [Signed],
    /// How many facts the phone holds already.
    held: usize,
}

#[test]
fn every_named_fact_passes_whatever_its_tails() {
    assert_eq!(check(3, Rule::Whole), Ok(()));
}

#[test]
fn every_named_fact_passes_though_its_only_guardian_is_wiped() {
    assert_eq!(check(3, Rule::Wiped(WHOLE_ROOM)), Ok(()));
}

#[test]
fn every_named_fact_passes_though_its_only_guardian_gives_no_bypass() {
    assert_eq!(check(3, Rule::Earlier(room_for_take_over())), Ok(()));
}

#[test]
fn the_rooms_of_all_guardians_for_a_take_over_fit_one_share() {
    let (room, shares) = (room_for_take_over(), Shares::of(&Limits::phone()));
    let share_bytes = shares.for_holders(shares.quota_bytes) * crate::limits::DEVICES_MAX as u64;
    assert!(room.parts * room.part_bytes * (HOLDERS_MAX as u64 - 1) <= share_bytes);
}

#[test]
#[should_panic = "the phone gets every named fact"]
fn known_issue_a_take_over_passes_more_than_16_tails_though_no_guardian_gives_a_bypass() {
    let tails = TAKEN_OVER_TAILS_MAX as usize + 1;
    assert!(gets_past(tails, room_for_take_over(), false), "{ARRIVES}");
}

/// That of a phone which is not behind, while a closing waits.
fn room_for_take_over() -> TailRoom {
    let Replica { mut journal, .. } = People::new(1).replica();
    journal.root.waiting = 1;
    journal.tail_room(Shares::of(&Limits::phone()), false)
}

/// Whether a phone with `room` gets a log that the mailbox has with a tail behind each fact.
fn gets_past(tails: usize, room: TailRoom, takes_head: bool) -> bool {
    let (people, tailed) = (&People::new(1), &vec![Signed::WithTail; tails]);
    let guardian = &vec![Signed::Here; tails];
    let case = Case { people, rule: Rule::Whole, guardian, mailbox: tailed, held: 0 };
    let heads = case.runs(guardian, 0).1;
    let mut phone = case.refetch(&mut case.holder(tailed, 200), room);
    if takes_head {
        phone.take(
            &case.runs(tailed, 200).0[tails - 1],
            Admission { owed: true, ..Admission::UNLIMITED },
        );
    }
    phone.journal.not_held(&mut phone.rows, &heads).unwrap().is_empty()
}

/// A bad relay has a tail behind each fact, and so a branch for each.
#[test]
fn a_wiped_guardian_takes_only_so_many_tails_and_so_many_bytes_of_them() {
    let (people, tailed) = (&People::new(1), &[Signed::WithTail; 2 * GENERATION_BRANCHES_MAX]);
    let case = Case { people, rule: Rule::Whole, guardian: tailed, mailbox: tailed, held: 0 };
    let one_bytes = people.run(0, None, &[], &[0]).0.weight_bytes();
    let small = TailRoom { parts: 3 * one_bytes, part_bytes: 1 };
    for (room, tails) in
        [(WHOLE_ROOM, GENERATION_BRANCHES_MAX), (small, 3), (room_for_take_over(), 16)]
    {
        let mut guardian = case.refetch(&mut case.holder(tailed, 200), room);
        assert_eq!(guardian.journal.fact_ids(&mut guardian.rows).unwrap().len(), 2 * tails);
    }
}

#[test]
#[should_panic = "a wiped guardian gets back every named fact"]
fn known_issue_a_wiped_guardian_gets_its_facts_back_behind_more_than_64_tails() {
    assert!(gets_past(GENERATION_BRANCHES_MAX + 1, WHOLE_ROOM, false), "{RETURNS}");
}

/// The rule that was tried for that, and is not built.
#[test]
fn a_further_tail_for_each_remembered_head_only_moves_the_bound_by_one() {
    let passes = [1, 2].map(|more| gets_past(GENERATION_BRANCHES_MAX + more, WHOLE_ROOM, true));
    assert_eq!(passes, [true, false]);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    assert_eq!(check(2, Rule::WithoutBypasses), Err(ARRIVES));
    assert_eq!(check(2, Rule::WithoutNaming), Err(ARRIVES));
    assert_eq!(check(2, Rule::WithoutCheck), Err(IS_BOUNDED));
    assert_eq!(check(2, Rule::Wiped(TailRoom::NONE)), Err(RETURNS));
    assert_eq!(check(2, Rule::Earlier(TailRoom::NONE)), Err(ARRIVES));
}

#[test]
#[ignore = "takes minutes"]
fn every_named_fact_of_a_longer_log_passes() {
    assert_eq!(check(4, Rule::Whole), Ok(()));
}

fn check(facts: usize, rule: Rule) -> Result<(), Broken> {
    let ways = [Signed::Later, Signed::Here, Signed::WithTail, Signed::BeforeJunk];
    let all = Vec::from_iter(itertools::repeat_n(ways, facts).multi_cartesian_product());
    let whole = all.iter().filter(|it| it.last() != Some(&Signed::Later));
    let whole = whole.filter(|it| !it.contains(&Signed::BeforeJunk));
    let (people, mut count) = (&People::new(1), 0);
    for (guardian, mailbox, held) in itertools::iproduct!(whole, &all, 0..facts) {
        let case = Case { people, rule, guardian, mailbox, held };
        case.run().inspect_err(|it| println!("{it}: {guardian:?}, {mailbox:?}, {held}"))?;
        count += 1;
    }
    println!("{count} cases");
    Ok(())
}

impl Case<'_> {
    fn run(&self) -> Result<(), Broken> {
        let mut guardian = self.holder(self.guardian, 100);
        let mut mailbox = self.holder(self.mailbox, 101);
        let mut phone = self.holder(&vec![Signed::Here; self.held], 0);
        let (_, heads) = self.runs(&vec![Signed::Here; self.guardian.len()], 0);
        let named = &heads[heads.len() - 1..];
        // A full mailbox takes the guardian's named facts, but none of its tails that it can do without.
        for run in runs_for(&guardian.journal, &mut guardian.rows, &mut Cut::default()) {
            let brought = heads.iter().filter(|it| run.ids(self.people.id).contains(&it.fact));
            let brought = Vec::from_iter(brought.copied());
            if !mailbox.journal.not_held(&mut mailbox.rows, &brought).unwrap().is_empty() {
                assert_eq!(mailbox.run(&run), Verdict::Stored);
            }
        }
        match self.rule {
            Rule::Wiped(room) => guardian = self.pass_tails(&mut mailbox, room, named, RETURNS)?,
            Rule::Earlier(room) => {
                return self.pass_tails(&mut mailbox, room, named, ARRIVES).map(drop);
            }
            _ => {}
        }
        self.trace(&mut phone);
        self.lie_to(&mut phone);

        self.fetch(&mut phone, &mut mailbox, named);
        let seat = &self.people.secrets[DEVICES];
        let wanted = mailbox.journal.wanted_bypasses(&mut mailbox.rows).unwrap();
        for bypass in guardian.journal.bypasses(&mut guardian.rows, &wanted, seat).unwrap() {
            if self.rule != Rule::WithoutBypasses {
                assert!(mailbox.journal.offer_bypass(&mut mailbox.rows, &bypass).unwrap());
            }
        }
        self.fetch(&mut phone, &mut mailbox, named);
        self.lie_to(&mut phone);

        let facts =
            |it: &mut Replica| BTreeSet::from_iter(it.journal.fact_ids(&mut it.rows).unwrap());
        require(facts(&mut phone).is_subset(&facts(&mut guardian)), IS_BOUNDED)?;
        require(phone.journal.not_held(&mut phone.rows, named).unwrap().is_empty(), ARRIVES)
    }

    /// A phone that has got `named` with no bypass.
    fn pass_tails(
        &self,
        mailbox: &mut Replica,
        room: TailRoom,
        named: &[Head],
        lacks: Broken,
    ) -> Result<Replica, Broken> {
        let mut phone = self.refetch(mailbox, room);
        let Replica { journal, rows, .. } = &mut phone;
        require(journal.not_held(rows, named).unwrap().is_empty(), lacks)?;
        let tailed = self.guardian.iter().chain(self.mailbox);
        let tails = tailed.filter(|it| matches!(it, Signed::WithTail)).count();
        require(journal.fact_ids(rows).unwrap().len() <= self.guardian.len() + tails, TAILS_ONLY)?;
        Ok(phone)
    }

    /// Proves all of the named log to `phone`.
    fn trace(&self, Replica { journal, rows, .. }: &mut Replica) {
        let (runs, heads) = self.runs(&vec![Signed::Here; self.guardian.len()], 0);
        journal.prove_named(rows, &heads[heads.len() - 1..]).unwrap();
        runs.iter().rev().for_each(|run| journal.take_step(rows, run).unwrap());
    }

    /// A phone with none of the log and a full share, once it has been offered the mailbox's stored runs.
    fn refetch(&self, mailbox: &mut Replica, tail_room: TailRoom) -> Replica {
        let mut guardian = self.people.replica();
        self.trace(&mut guardian);
        let terms = Admission {
            room_bytes: 0,
            share_bytes: 0,
            tail_room,
            from: Giver::Relay,
            owed: true,
            ..Admission::UNLIMITED
        };
        let Replica { journal, rows, .. } = mailbox;
        for (tip, branch) in journal.branches() {
            for seq in branch.start + 1..=tip.seq {
                guardian.take(&journal.segment(rows, Place { seq, ..tip }).unwrap().run, terms);
            }
        }
        guardian
    }

    /// The runs of the log if it is `signed` so, and the last named head of each.
    fn runs(&self, signed: &[Signed], junk: u8) -> (Vec<Run>, Vec<Head>) {
        let (mut runs, mut heads, mut bodies) = (Vec::new(), Vec::new(), Vec::new());
        for (body, way) in (0..).zip(signed) {
            bodies.push(body);
            if *way != Signed::Later {
                let (before, mut bodies) = (heads.last().copied(), std::mem::take(&mut bodies));
                heads.push(self.people.run(0, before, &[], &bodies).1);
                bodies.extend((*way == Signed::WithTail).then_some(junk));
                let (run, last) = self.people.run(0, before, &[], &bodies);
                let after = (*way == Signed::BeforeJunk)
                    .then(|| self.people.run(0, Some(last), &[], &[junk]).0);
                runs.extend([run].into_iter().chain(after));
            }
        }
        (runs, heads)
    }

    fn holder(&self, signed: &[Signed], junk: u8) -> Replica {
        let mut replica = self.people.replica();
        let runs = self.runs(signed, junk).0;
        let owed = Admission { owed: true, ..Admission::UNLIMITED };
        runs.iter().for_each(|run| assert_eq!(replica.take(run, owed), Verdict::Stored));
        replica
    }

    /// A bad relay gives each fact with a tail, plainly and as a bypass that the thief has signed for.
    fn lie_to(&self, phone: &mut Replica) {
        let mut liar = self.holder(&vec![Signed::WithTail; self.guardian.len()], 102);
        let wanted = liar.journal.tips().into_iter().map(|last| Stretch { first: 1, last });
        let seat = &self.people.secrets[if self.rule == Rule::WithoutCheck { DEVICES } else { 0 }];
        for bypass in liar.journal.bypasses(&mut liar.rows, &wanted.collect_vec(), seat).unwrap() {
            let forged =
                Bypass { guardian: self.people.genesis.circle.guardians[0].key, ..bypass.clone() };
            let run = Message::Run(bypass.run.clone());
            take(phone, vec![run, Message::Bypass(bypass.into()), Message::Bypass(forged.into())]);
        }
    }

    fn fetch(
        &self,
        phone: &mut Replica,
        Replica { journal, rows, .. }: &mut Replica,
        named: &[Head],
    ) {
        let holding = phone.journal.exact_holding(&mut phone.rows).unwrap();
        let mut theirs = journal.held_by(rows, &holding, true).unwrap();
        let named = if self.rule == Rule::WithoutNaming { &journal.tips() } else { named };
        let plan = journal.plan_named(rows, PeerKey([1; 32]), (named, &theirs)).unwrap();
        let (mut frame, supply) = (Header::begin(journal.id), &mut Supply::default());
        let is_done =
            journal.write_named((rows, supply), &mut theirs, (&plan, None), &mut frame, usize::MAX);
        assert!(is_done.unwrap());
        take(phone, Header::split(&frame).unwrap().1.split_off(1));
    }
}

/// A relay gives `goods` to a phone whose share is used up, and which waits for facts.
fn take(Replica { journal, rows, .. }: &mut Replica, goods: Vec<Message>) {
    let limits = Limits { journal_bytes_max: 0, ..Limits::phone() };
    let phone = PhoneTerms {
        identity: None,
        access_max: Access::Full,
        is_from_relay: true,
        is_behind: true,
        takes_lane: [true; 2],
        forgot: &|_, _| false,
    };
    let intake = Intake {
        journal,
        rows,
        quota: Quota::of_phone(&limits, 0),
        peer: PeerKey([2; 32]),
        access: Access::Full,
        parked: &mut Vec::new(),
        allocate: &mut || 1,
        phone: Some(phone),
    };
    intake.take(goods).unwrap();
}
