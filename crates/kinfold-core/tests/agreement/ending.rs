//! Which values of a key show (R5), in every history of a few saves and in every view that R1 allows.
//!
//! Before each save its device may come to hold any facts, and to know any of those as settled, as long as both sets
//! have their ancestors and only grow. That covers metered links, cuts and sleep. Any such set is also a view, and
//! a compaction may be planned on it. The last device may be a later life of the first, which has forked or lost facts.
//! Another device's pending write may always be a thief's. A plain delete is a put that does not show, so it is left out.

mod checks;
mod journal;

use kinfold_core::crypto::Rng;

use self::checks::{Fault, Finds};
use self::journal::{DEVICES, Journal, KINDS, Life, Rule, Save, Scope, Set, bit, has};

const PLAIN: Scope = Scope {
    rule: Rule::Chosen,
    saves: 4,
    kinds: 4,
    hashes_max: 38,
    spares_few: 8,
    life: Life::Apart,
};
/// Lists overflow into riders at once.
const TIGHT: Scope = Scope { hashes_max: 1, spares_few: 1, ..PLAIN };

/// Checks every history that goes on from `journal`.
fn search(journal: &Journal, saves: usize, finds: &mut Finds) {
    let used = (0..DEVICES).filter(|it| journal.made_by(*it) != 0).count();
    let is_apart = journal.scope.life == Life::Apart;
    for device in (0..DEVICES).filter(|it| *it <= used || (!is_apart && *it == DEVICES - 1)) {
        let (least, known) = journal.knows[device];
        journal.cuts(least, journal.all(), &mut |held| {
            journal.cuts(known, held, &mut |settled| {
                for kind in 0..journal.scope.kinds {
                    let mut next = *journal;
                    if next.may_follow(held, kind) {
                        next.save(Save { device, kind, held, settled });
                        finds.check(&next);
                        if saves + 1 < journal.scope.saves {
                            search(&next, saves + 1, finds);
                        }
                    }
                }
            });
        });
    }
}

impl Journal {
    /// Two neighbouring saves that know nothing of each other are tried in one order of kinds.
    fn may_follow(&self, held: Set, kind: usize) -> bool {
        self.len == 0 || has(held, self.len - 1) || kind >= self.runs[self.len - 1].save.kind
    }
}

fn every_history(scope: Scope) -> Finds {
    let mut finds = Finds::default();
    search(&Journal::new(scope), 0, &mut finds);
    finds
}

/// Checks `count` histories of seven saves of any kinds, drawn at random.
fn some_histories(scope: Scope, count: usize) -> Finds {
    let (mut rng, mut finds) = (Rng::new([0; 32]), Finds::default());
    let mut draw = |count: usize| rng.below(count as u64) as usize;
    for _ in 0..count {
        let mut journal = Journal::new(scope);
        for _ in 0..7 {
            let (device, kinds) = (draw(DEVICES), [4, KINDS.len()][draw(2)]);
            let (least, known) = journal.knows[device];
            let mut sets = [(); 4].map(|()| draw(bit(journal.len).into()) as Set);
            sets[1] |= [0, Set::MAX][draw(2)];
            let held = least | journal.closure(sets[0] & sets[1]);
            let settled = known | journal.closure(sets[2] & sets[3] & held);
            journal.save(Save { device, kind: draw(kinds), held, settled });
            finds.check(&journal);
        }
    }
    finds
}

/// Only the two cases in which R5 must choose between an honest device and a thief may turn up.
fn assert_sound(finds: &Finds) {
    println!(
        "{} histories, {} views, {} compactions",
        finds.histories, finds.views, finds.compactions
    );
    for (fault, story) in &finds.faults {
        assert!(
            matches!(fault, Fault::ShowsBehindPending | Fault::HiddenBehindPending),
            "{fault:?}:\n{story}"
        );
    }
}

#[test]
fn no_value_returns_or_loses_its_name_in_four_saves() {
    [PLAIN, TIGHT].into_iter().for_each(|scope| assert_sound(&every_history(scope)));
}

#[test]
fn nor_in_longer_histories_with_forks_and_damage() {
    for life in [Life::Apart, Life::Fork, Life::Damaged] {
        for scope in [PLAIN, TIGHT] {
            assert_sound(&some_histories(Scope { life, ..scope }, 10_000));
        }
    }
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for (rule, fault) in [
        (Rule::LeavesNothing, Fault::LosesItsName),
        (Rule::RepeatsPendingLists, Fault::HiddenUnseen),
        (Rule::HeedsAnyRider, Fault::HiddenUnseen),
        (Rule::SparesWhatIsEnded, Fault::IndexDiffers),
        (Rule::GivesNoHint, Fault::ReplacedComesFirst),
        (Rule::CompactsByHashes, Fault::CompactionChanges),
        (Rule::TrustsSpares, Fault::CompactionChanges),
    ] {
        let finds = some_histories(
            Scope { rule, ..if rule == Rule::GivesNoHint { PLAIN } else { TIGHT } },
            10_000,
        );
        assert!(finds.faults.contains_key(&fault), "{rule:?}");
    }
}

#[test]
fn a_rename_must_spare_the_earlier_versions_of_its_value_and_no_others() {
    let scope = Scope { spares_few: 0, ..PLAIN };
    assert_sound(&some_histories(scope, 40_000));
    let finds = some_histories(Scope { rule: Rule::MovesAsItPuts, ..scope }, 40_000);
    assert!(finds.faults.contains_key(&Fault::LosesItsName));
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_saves_and_all_kinds() {
    for life in [Life::Apart, Life::Fork, Life::Damaged] {
        for scope in [PLAIN, TIGHT] {
            assert_sound(&every_history(Scope { kinds: KINDS.len(), life, ..scope }));
            assert_sound(&some_histories(Scope { life, ..scope }, 300_000));
        }
    }
    assert_sound(&every_history(Scope { saves: 5, ..PLAIN }));
}
