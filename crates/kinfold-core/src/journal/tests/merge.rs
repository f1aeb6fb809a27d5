//! Any order, duplication or split of the same pieces gives one state, and it only grows.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

/// A random history, with its settled facts worked out from the rules and no cuts.
struct History {
    pieces: Vec<Piece>,
    facts: Vec<Head>,
    settled: BTreeSet<Head>,
}

#[derive(Clone, Debug)]
enum Step {
    /// Writes after the device's tip, or forks at an earlier fact.
    Write { device: usize, count: u8, fork: Option<Index>, parent: Option<Index> },
    /// A guardian fetches up to some fact, and gives a receipt.
    Receipt { guardian: usize, fact: Index },
    /// Commits a rotation or the removal of a device. Two guardians close late.
    Commit { first: usize, remove: bool },
}

fn step() -> impl Strategy<Value = Step> {
    let fork = prop::option::weighted(0.15, any::<Index>());
    prop_oneof![
        6 => (0..DEVICES, 1..4u8, fork, any::<Option<Index>>())
            .prop_map(|(device, count, fork, parent)| Step::Write { device, count, fork, parent }),
        9 => (0..5usize, any::<Index>()).prop_map(|(guardian, fact)| Step::Receipt { guardian, fact }),
        1 => (0..5usize, any::<bool>()).prop_map(|(first, remove)| Step::Commit { first, remove }),
    ]
}

fn history(people: &People, steps: &[Step]) -> History {
    let mut epochs = vec![people.genesis.begin().unwrap()];
    let (mut pieces, mut facts) = (Vec::new(), Vec::<Head>::new());
    let mut closure: BTreeMap<Head, BTreeSet<Head>> = BTreeMap::new();
    let mut fetched = vec![Vec::<Head>::new(); 5];
    // What each guardian said in each epoch.
    let mut said: Vec<(usize, u64, Vec<Head>)> = Vec::new();
    let mut late: Vec<(usize, Epoch, Proposal)> = Vec::new();
    for (version, step) in (1..).zip(steps) {
        let epoch = epochs.last().unwrap().clone();
        match step {
            Step::Write { device, count, fork, parent } => {
                let own: Vec<_> =
                    facts.iter().filter(|h| h.log.seat == *device as u32).copied().collect();
                let fork = fork.filter(|_| !own.is_empty()).map(|index| *index.get(&own));
                let previous = fork.or(own.last().copied());
                let parent = parent.filter(|_| !facts.is_empty()).map(|index| *index.get(&facts));
                let parents: Vec<_> =
                    parent.into_iter().filter(|h| h.log.seat != *device as u32).collect();
                let mut below: BTreeSet<_> =
                    previous.iter().chain(&parents).flat_map(|h| closure[h].clone()).collect();
                // Each prefix is a run of its own, so the same facts come in several splits.
                for length in 1..=usize::from(*count) {
                    let (run, head) =
                        people.run(*device, previous, &parents, &vec![version as u8; length]);
                    below.insert(head);
                    closure.insert(head, below.clone());
                    facts.push(head);
                    pieces.push(Piece::Run(run));
                }
            }
            Step::Receipt { guardian, fact } if !facts.is_empty() => {
                fetched[*guardian].push(facts[facts.len() - 1 - fact.index(facts.len().min(5))]);
                let heads = &fetched[*guardian];
                for (_, epoch, proposal) in late.extract_if(.., |(by, ..)| by == guardian) {
                    pieces.push(Piece::Statement(
                        people.closing(*guardian, &epoch, &proposal, heads),
                    ));
                    said.push((*guardian, epoch.number, heads.clone()));
                }
                pieces.push(Piece::Statement(people.receipt(
                    *guardian,
                    epoch.number,
                    version,
                    heads,
                )));
                let counted = heads.iter().filter(|head| epoch.has_device(head.log.seat));
                said.push((*guardian, epoch.number, counted.copied().collect()));
            }
            Step::Receipt { .. } => {}
            Step::Commit { first, remove } => {
                let removed = epoch.devices.get(1).filter(|_| *remove);
                let change =
                    removed.map_or(Change::Rotate, |device| Change::RemoveDevice(device.seat.key));
                let (proposal, statement) = people.propose(&epoch, change);
                pieces.push(Piece::Statement(statement));
                for (turn, guardian) in (0..5).map(|turn| (turn, (first + turn) % 5)) {
                    if turn < 3 {
                        let heads = &fetched[guardian];
                        pieces.push(Piece::Statement(
                            people.closing(guardian, &epoch, &proposal, heads),
                        ));
                        said.push((guardian, epoch.number, heads.clone()));
                    } else {
                        late.push((guardian, epoch.clone(), proposal.clone()));
                    }
                }
                epochs.push(epoch.follow(&proposal).unwrap());
            }
        }
    }
    let acknowledged = |fact: &&Head| {
        epochs.iter().filter(|epoch| epoch.has_device(fact.log.seat)).any(|epoch| {
            let over = said.iter().filter(|(_, given, heads)| {
                *given <= epoch.number && heads.iter().any(|head| closure[head].contains(fact))
            });
            over.map(|(guardian, ..)| guardian).collect::<BTreeSet<_>>().len() >= 3
        })
    };
    let settled =
        facts.iter().filter(acknowledged).flat_map(|fact| closure[fact].clone()).collect();
    History { pieces, facts, settled }
}

/// Offers the pieces until none is left over, and checks after each that nothing became unsettled.
fn feed(replica: &mut Replica, mut pieces: Vec<Piece>, history: &History) -> BTreeSet<Head> {
    let mut settled = BTreeSet::new();
    while !pieces.is_empty() {
        let before = pieces.len();
        pieces.retain(|piece| {
            let verdict = replica.offer(piece);
            assert_ne!(verdict, Verdict::Refused, "{piece:?}");
            if verdict == Verdict::Stored {
                let now = history.facts.iter().copied().filter(|f| replica.is_settled(f)).collect();
                assert!(settled.is_subset(&now) && now.is_subset(&history.settled));
                settled = now;
            }
            matches!(verdict, Verdict::NeedsFacts | Verdict::NeedsCommits)
        });
        assert!(pieces.len() < before, "some pieces can never be stored");
    }
    settled
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn order_duplicates_and_splits_do_not_change_the_state(
        steps in prop::collection::vec(step(), 1..50),
        order in prop::collection::vec(any::<Index>(), 0..300),
    ) {
        let people = People::new(1);
        let history = history(&people, &steps);
        let mut plain = people.replica();
        prop_assert_eq!(&feed(&mut plain, history.pieces.clone(), &history), &history.settled);

        let picks = order.iter().filter(|_| !history.pieces.is_empty()).map(|i| i.get(&history.pieces));
        let mixed = picks.chain(history.pieces.iter().rev()).cloned().collect();
        let mut shuffled = people.replica();
        prop_assert_eq!(&feed(&mut shuffled, mixed, &history), &history.settled);
        prop_assert_eq!(plain.digests(), shuffled.digests());

        // What one replica serves, in its own split, is all that another needs.
        let (mut served, mut theirs) = (people.replica(), super::super::Cut::default());
        for run in super::runs_for(&shuffled.journal, &mut shuffled.rows, &mut theirs) {
            prop_assert_eq!(served.run(&run), Verdict::Stored);
        }
        prop_assert_eq!(served.journal.tips(), plain.journal.tips());

        let rebuilt = Journal::rebuild(&mut shuffled.rows, 1, 2, crate::journal::Kept::ALL).unwrap();
        shuffled.journal = rebuilt.unwrap();
        prop_assert_eq!(plain.digests(), shuffled.digests());
    }
}

#[test]
fn an_older_receipt_does_not_replace_a_parked_one() {
    use crate::sync::{Access, Intake, Quota};
    use crate::wire::Message;

    let people = People::new(1);
    let (first, older) = people.run(0, None, &[], b"a");
    let (second, newer) = people.run(0, Some(older), &[], b"b");
    let receipts = [people.receipt(0, 0, 2, &[newer]), people.receipt(0, 0, 1, &[older])];
    let (Replica { mut rows, mut journal, .. }, limits) =
        (people.replica(), crate::limits::Limits::phone());
    let intake = Intake {
        journal: &mut journal,
        rows: &mut rows,
        quota: Quota::of_phone(&limits, 0),
        peer: PeerKey::default(),
        access: Access::Full,
        parked: &mut Vec::new(),
        allocate: &mut || 1,
        phone: None,
    };
    let runs = [first, second].map(Message::Run);
    intake.take(receipts.clone().map(Message::Statement).into_iter().chain(runs)).unwrap();
    assert_eq!(journal.statement(&mut rows, receipts[0].slot()), Ok(Some(receipts[0].clone())));
}
