//! Three twins each get another part of one journal's goods, in another order, and then compare.

use super::*;

/// Few enough that a thief meets each bound.
const JOURNAL_BYTES_MAX: u64 = 16 << 10;
const STEPS: usize = 120;

#[test]
fn twins_that_got_shuffled_parts_match_after_one_comparison_with_each() {
    assert_eq!(apart(0..12, Bounds::None), [0; 0]);
    assert_ne!(apart(0..4, Bounds::AsForGuardians), [0; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn twins_that_got_shuffled_parts_match_in_many_more_histories() {
    assert_eq!(apart(12..1000, Bounds::None), [0; 0]);
}

/// The seeds whose twins stay different.
fn apart(seeds: std::ops::Range<u64>, bounds: Bounds) -> Vec<u64> {
    let people = People::new(1);
    let stays_apart = |seed: &u64| {
        let mut rng = Rng::new(Hash::of("seed", seed).0);
        let goods = History::of(&people, &mut rng);
        let mut all = Twin::three(&people, bounds);
        for twin in &mut all {
            twin.limits.journal_bytes_max = JOURNAL_BYTES_MAX;
            give_part(twin, &goods, &mut rng);
        }
        let [a, b, x] = &mut all;
        !(a.level(b) && a.level(x) && b.level(x))
    };
    seeds.filter(stays_apart).collect()
}

/// Gives `twin` most of the goods up to some point, nearly in order. What it misses is offered once more.
fn give_part(twin: &mut Twin, goods: &[Piece], rng: &mut Rng) {
    let (percent, reach) = (70 + rng.below(31), 1 + rng.below(20));
    let end = goods.len() as u64 - rng.below(2) * rng.below(goods.len() as u64);
    let mut order = Vec::from_iter((0..end).map(|at| (at + rng.below(reach), at as usize)));
    order.retain(|_| rng.below(100) < percent);
    order.sort_unstable();
    let mut misses = |at: &usize| twin.upload([goods[*at].message()]).has_missed;
    let missed = Vec::from_iter(order.into_iter().map(|(_, at)| at).filter(&mut misses));
    missed.iter().for_each(|at| _ = misses(at));
}

/// The goods of honest guardians, two honest devices, and a thief who has the first device.
struct History<'a> {
    people: &'a People,
    /// It takes everything.
    all: Twin,
    goods: Vec<Piece>,
    heads: Vec<Head>,
}

impl History<'_> {
    fn of(people: &People, rng: &mut Rng) -> Vec<Piece> {
        let [all, ..] = Twin::three(people, Bounds::None);
        let mut history = History { people, all, goods: Vec::new(), heads: Vec::new() };
        (1..=STEPS as u64).for_each(|step| history.step(step, rng));
        history.goods
    }

    fn step(&mut self, step: u64, rng: &mut Rng) {
        let (people, journal) = (self.people, &self.all.replica.journal);
        let (epoch, tips) = (journal.epoch.clone(), journal.tips());
        let any = self.heads.get(rng.below(self.heads.len() as u64 + 1) as usize).copied();
        match rng.below(20) {
            0..6 => {
                let body = vec![step as u8; 1 + rng.below(40) as usize];
                self.save(people.run(0, any.filter(|it| it.log.seat == 0), &[], &body));
            }
            6..10 => {
                let device = 1 + rng.below(2) as u32;
                let previous = tips.iter().copied().find(|it| it.log.seat == device);
                let parents = Vec::from_iter(any.filter(|it| it.log.seat != device));
                self.save(people.run(device as usize, previous, &parents, &[step as u8]));
            }
            10..14 => self.say(people.receipt(rng.below(5) as usize, epoch.number, step, &tips)),
            14..19 => self.propose(&epoch, step),
            _ => {
                self.propose(&epoch, step);
                let proposal = people.rotation(&epoch, step);
                let first = rng.below(2) as usize;
                for guardian in first..first + 4 {
                    self.say(people.closing(guardian, &epoch, &proposal, &tips));
                }
            }
        }
    }

    fn propose(&mut self, epoch: &Epoch, nonce: u64) {
        if let Message::Statement(statement) = self.people.proposal_of_thief(epoch, nonce) {
            self.say(statement);
        }
    }

    fn save(&mut self, (run, head): (Run, Head)) {
        self.heads.push(head);
        self.add(Piece::Run(run));
    }

    fn say(&mut self, statement: Statement) {
        self.add(Piece::Statement(statement));
    }

    fn add(&mut self, piece: Piece) {
        assert!(self.all.take(vec![piece.message()]).has_stored, "{piece:?}");
        self.goods.push(piece);
    }
}

impl Piece {
    fn message(&self) -> Message {
        match self.clone() {
            Self::Run(run) => Message::Run(run),
            Self::Statement(statement) => Message::Statement(statement),
        }
    }
}
