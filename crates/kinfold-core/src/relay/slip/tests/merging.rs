//! That slips merge to the same in any order.

use proptest::prelude::*;

use super::super::*;
use crate::crypto::{Rng, SigningSecret};
use crate::layout::Site;
use crate::{JournalId, PeerKey};

/// What one of three relays does to its slip.
#[derive(Clone, Debug)]
enum Change {
    Enter(u64),
    Found(u64),
    Open(Gap),
    Witness {
        phone: u8,
        dealt: u64,
    },
    Close,
    Attend([Option<Spell>; 3]),
    Use(DeviceUse),
    List {
        version: u64,
        has_moved: bool,
    },
    Pass(u8),
    Ban,
    LiftBan,
    StartAfresh,
    SetAside(u8),
    MarkIdle(u8),
    CallOff,
    Merge(usize),
    MergeAhead(usize),
    /// Its disk is put back to an earlier step.
    PutBack(usize),
}

fn change() -> impl Strategy<Value = Change> {
    use prop::sample::select;
    prop_oneof![
        1 => (1..3u64).prop_map(Change::Enter),
        1 => (1..3u64).prop_map(Change::Found),
        2 => select(&[Gap::Missed, Gap::Lost][..]).prop_map(Change::Open),
        5 => (0..4u8, 0..2u64).prop_map(|(phone, dealt)| Change::Witness { phone, dealt }),
        1 => Just(Change::Close),
        1 => prop::array::uniform3(prop::option::of(0..3u64)).prop_map(Change::Attend),
        1 => select(&[DeviceUse::Seen, DeviceUse::Unknown][..]).prop_map(Change::Use),
        1 => (0..3u64, any::<bool>())
            .prop_map(|(version, has_moved)| Change::List { version, has_moved }),
        1 => (0..3u8).prop_map(Change::Pass),
        2 => select(&[Change::Ban, Change::LiftBan, Change::StartAfresh][..]),
        1 => (0..2u8).prop_map(Change::SetAside),
        6 => select(&[0, 0, 0, 1][..]).prop_map(Change::MarkIdle),
        1 => Just(Change::CallOff),
        6 => (0..3usize).prop_map(Change::Merge),
        2 => (0..3usize).prop_map(Change::MergeAhead),
        1 => any::<usize>().prop_map(Change::PutBack),
    ]
}

/// Every slip that three relays have had, with clocks that run anyhow.
fn slips() -> impl Strategy<Value = Vec<Slip>> {
    prop::collection::vec((0..3usize, 0..3u64, change()), 1..40).prop_map(|steps| {
        let (mut now, mut all) = (<[Slip; 3]>::default(), vec![Slip::default()]);
        for (site, wall_s, change) in steps {
            let (mut slip, author) = (now[site].clone(), Author { site: Site::ALL[site], wall_s });
            match change {
                Change::Enter(generation) => slip.gaps.enter(generation),
                Change::Found(generation) => slip.gaps.found(generation),
                Change::Open(gap) => slip.gaps.open(gap, author),
                Change::Witness { phone, dealt } => slip.gaps.witness(PeerKey([phone; 32]), dealt),
                Change::Close => slip.gaps.close(),
                Change::Attend(spells) => slip.breaks.attend(author, spells),
                Change::Use(it) => {
                    slip.merge(Slip::of_founding(Some(it), None, None).with_lapse_of(&slip))
                }
                Change::List { version, has_moved } => {
                    let placing = Placing { version, mailboxes: Default::default() };
                    slip.listed = slip.listed.max(Some(Listed { placing, has_moved }));
                }
                Change::Pass(issuer) => {
                    let secret = SigningSecret::generate(&mut Rng::new([issuer; 32]));
                    slip.pass.get_or_insert(Pass::issue(JournalId::default(), &secret));
                }
                Change::Ban => slip.ban(author),
                Change::LiftBan => slip.lift_ban(author),
                Change::StartAfresh => slip.start_afresh(author),
                Change::SetAside(object) => slip.set_aside(([object; 8], 0), author),
                Change::MarkIdle(goods) => slip.mark_idle([goods; 8], author),
                Change::CallOff => slip.lapse.call_off(),
                Change::Merge(from) => slip.merge(now[from].clone()),
                Change::MergeAhead(from) => slip.merge(now[from].ahead_of_goods()),
                Change::PutBack(step) => slip = all[step % all.len()].clone(),
            }
            all.push(slip.clone());
            now[site] = slip;
        }
        all
    })
}

fn three_slips() -> impl Strategy<Value = [Slip; 3]> {
    (slips(), any::<[usize; 3]>()).prop_map(|(all, at)| at.map(|at| all[at % all.len()].clone()))
}

fn merged(a: &Slip, b: &Slip) -> Slip {
    let mut merged = a.clone();
    merged.merge(b.clone());
    merged
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn merging_is_commutative_associative_and_idempotent([a, b, c] in three_slips()) {
        prop_assert_eq!(encode(&merged(&a, &b)), encode(&merged(&b, &a)));
        prop_assert_eq!(merged(&merged(&a, &b), &c), merged(&a, &merged(&b, &c)));
        prop_assert_eq!(merged(&a, &a), a.clone());
        prop_assert_eq!(merged(&a, &Slip::default()), a);
    }

    #[test]
    fn the_part_ahead_of_goods_closes_no_gap_and_changes_nothing_in_the_end([a, b, _] in three_slips()) {
        let early = merged(&a, &b.ahead_of_goods());
        prop_assert!(early.gaps.worst() >= a.gaps.worst());
        prop_assert_eq!(merged(&early, &b), merged(&a, &b));
    }

    #[test]
    fn opening_a_gap_or_counting_a_break_gives_a_new_stamp(all in slips(), site in 0..3usize) {
        let (last, author) = (&all[all.len() - 1], Author { site: Site::ALL[site], wall_s: 3 });
        let (mut opened, mut broken) = (last.clone(), last.clone());
        opened.gaps.open(Gap::Missed, author);
        broken.breaks.count(author);
        for earlier in &all {
            prop_assert!(merged(&opened, earlier).gaps.worst().is_some());
            prop_assert_ne!(merged(&opened, earlier).stamp(), earlier.stamp());
            prop_assert_ne!(merged(&broken, earlier).stamp(), earlier.stamp());
        }
    }
}
