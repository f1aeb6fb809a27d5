//! How long a 3-of-5 commit waits under each option, on the windows of tools/contact_model.py.
//!
//! Every option sees the same windows, and ballots use the production step. Software and people
//! cost no time. Prints hours, p50 / p99, and how many identities had no commit after 30 days.

use std::array::from_fn;

use kinfold_core::agreement::{Known, Vote};
use kinfold_core::crypto::Rng;

const TRIALS: usize = 10_000;
const DAYS: u64 = 30;
const DAY: f64 = 1440.0;
const GUARDIANS: usize = 5;
const QUORUM: usize = 3;
const PROPOSER: usize = GUARDIANS;

#[derive(Clone, Copy, PartialEq)]
enum Design {
    /// Guardians step on all that they fetch, and a closing carries a BLS share.
    Ballots,
    /// Guardians step only on what the proposer has collected and sent out.
    ProposerDriven,
    /// Closings carry nonce commitments. The first three closers then sign.
    FrostAfterClosing,
    /// Approvals carry nonce commitments. The first three approvers sign as they close.
    FrostWithApproval,
    /// Approvals carry a commitment for each of the six signer sets that a guardian is in.
    FrostEverySet,
    /// A guardian signs the first request that it is handed, and that is all.
    SignFirst,
    /// A guardian signs once: the eligible request with the most signatures that it can see.
    SignOnceEligible,
}

#[derive(Clone, Copy, Default)]
struct Scenario {
    /// Two requests, each handed to each guardian at its own time within a day.
    rivals: bool,
    /// Guardians who never wake.
    silent: usize,
    /// One guardian is lost for good after its first wake.
    one_lost: bool,
    /// Each wake reaches only one of the two mailboxes, so views are stale.
    patchy: bool,
}

/// What one phone or mailbox holds. Sets of guardians are bits.
#[derive(Clone, Copy, PartialEq)]
struct Held {
    approvals: [u8; 2],
    votes: [Vote<usize>; GUARDIANS],
    closings: [u8; 2],
    /// FROST's signer set, once one is fixed, and who has signed for each set.
    signers: u8,
    shares: [u8; 32],
}

struct Wake {
    phone: usize,
    start: f64,
    end: f64,
    mailbox: usize,
}

struct Trial {
    start: f64,
    wakes: Vec<Wake>,
    handed: [[f64; 2]; GUARDIANS],
}

fn main() {
    use Design::*;
    let plain = Scenario::default();
    let rivals = Scenario { rivals: true, ..plain };
    let signing = [
        ("BLS, guardians drive", Ballots),
        ("BLS, proposer drives", ProposerDriven),
        ("FROST, nonces with closings", FrostAfterClosing),
        ("FROST, nonces with approvals", FrostWithApproval),
        ("FROST, nonces for every set", FrostEverySet),
    ];
    let voting = [
        ("ballots", Ballots),
        ("sign the first request", SignFirst),
        ("sign once, when eligible", SignOnceEligible),
    ];
    table("one proposal", plain, &signing);
    table("one proposal, a guardian lost midway", Scenario { one_lost: true, ..plain }, &signing);
    table("one proposal, two silent", Scenario { silent: 2, ..plain }, &signing);
    for (patchy, silent) in [false, true].into_iter().flat_map(|p| [0, 1, 2].map(|s| (p, s))) {
        let title = format!("two recoveries, {silent} silent, patchy mailboxes: {patchy}");
        table(&title, Scenario { silent, patchy, ..rivals }, &voting);
    }
}

fn table(title: &str, scenario: Scenario, designs: &[(&str, Design)]) {
    println!("\n{title}: {TRIALS} trials at 1, 4 and 20 wakes a day");
    for (name, design) in designs {
        print!("| {name} |");
        for wakes in [1, 4, 20] {
            let rng = &mut Rng::new([wakes as u8; 32]);
            let waits =
                (0..TRIALS).map(|_| Trial::new(rng, wakes, scenario).wait(*design, scenario));
            let mut hours: Vec<f64> = waits.flatten().map(|minutes| minutes / 60.0).collect();
            hours.sort_by(f64::total_cmp);
            let (p50, p99) = (hours[hours.len() / 2], hours[hours.len() * 99 / 100]);
            print!(" {p50:.1} / {p99:.1}, {} stuck |", TRIALS - hours.len());
        }
        println!();
    }
}

fn unit(rng: &mut Rng) -> f64 {
    rng.u64() as f64 / u64::MAX as f64
}

fn count(set: u8) -> usize {
    set.count_ones() as usize
}

impl Trial {
    fn new(rng: &mut Rng, daily: u64, scenario: Scenario) -> Self {
        let length = 20.0 / daily as f64;
        let mut wakes = Vec::new();
        for phone in (0..GUARDIANS - scenario.silent).chain([PROPOSER]) {
            for index in 0..DAYS * daily {
                let start = (index / daily) as f64 * DAY + 420.0 + 960.0 * unit(rng);
                let mailbox = if scenario.patchy { rng.below(2) as usize } else { 0 };
                wakes.push(Wake { phone, start, end: start + length, mailbox });
            }
        }
        wakes.sort_by(|a, b| a.start.total_cmp(&b.start));
        let own = wakes.iter().filter(|wake| wake.phone == PROPOSER).nth(rng.below(daily) as usize);
        let start = own.unwrap().start + length * unit(rng);
        wakes.retain(|wake| wake.end > start);
        if scenario.one_lost {
            let mut woke = false;
            wakes.retain(|wake| wake.phone != 0 || !std::mem::replace(&mut woke, true));
        }
        let handed = from_fn(|_| match scenario.rivals {
            true => from_fn(|_| start + DAY * unit(rng)),
            false => [start, f64::INFINITY],
        });
        Self { start, wakes, handed }
    }

    /// Minutes until a mailbox holds enough to make the commit.
    fn wait(&self, design: Design, scenario: Scenario) -> Option<f64> {
        let (mut phones, mut mailboxes, mut sent) = ([Held::NONE; 6], [Held::NONE; 2], Held::NONE);
        let mut online: Vec<&Wake> = Vec::new();
        for wake in &self.wakes {
            let now = wake.start.max(self.start);
            online.retain(|other| other.end > now);
            online.push(wake);
            loop {
                let before = (mailboxes, sent);
                for &&Wake { phone, mailbox, .. } in &online {
                    let (held, mailbox) = (&mut phones[phone], &mut mailboxes[mailbox]);
                    if phone != PROPOSER {
                        held.merge(if design == Design::ProposerDriven { &sent } else { mailbox });
                        held.act(design, phone, self.handed[phone], now);
                        mailbox.merge(held);
                    } else if !scenario.rivals {
                        sent.merge(mailbox);
                    }
                }
                if before == (mailboxes, sent) {
                    break;
                }
            }
            if mailboxes.iter().any(|mailbox| mailbox.has_commit(design)) {
                return Some(now - self.start);
            }
        }
        None
    }
}

impl Held {
    const NONE: Self = Self {
        approvals: [0; 2],
        votes: [Vote::NONE; GUARDIANS],
        closings: [0; 2],
        signers: 0,
        shares: [0; 32],
    };

    fn merge(&mut self, other: &Self) {
        *self = Self {
            approvals: from_fn(|p| self.approvals[p] | other.approvals[p]),
            votes: from_fn(|g| self.votes[g].max(other.votes[g])),
            closings: from_fn(|p| self.closings[p] | other.closings[p]),
            signers: self.signers.max(other.signers),
            shares: from_fn(|set| self.shares[set] | other.shares[set]),
        };
    }

    fn act(&mut self, design: Design, guardian: usize, handed: [f64; 2], now: f64) {
        let me = 1 << guardian;
        let asked: Vec<usize> = (0..2).filter(|p| handed[*p] <= now).collect();
        asked.iter().for_each(|p| self.approvals[*p] |= me);
        let eligible: Vec<usize> = (0..2).filter(|p| count(self.approvals[*p]) >= QUORUM).collect();
        let has_closed = |held: &Self| (held.closings[0] | held.closings[1]) & me != 0;
        if !has_closed(self) {
            let decision = match design {
                Design::SignFirst => {
                    asked.into_iter().min_by(|a, b| handed[*a].total_cmp(&handed[*b]))
                }
                Design::SignOnceEligible => {
                    eligible.into_iter().max_by_key(|p| count(self.closings[*p]))
                }
                _ => {
                    let others = (0..GUARDIANS).filter(|g| *g != guardian).map(|g| self.votes[g]);
                    let others = &others.collect::<Vec<_>>();
                    let closed = &(0..2).filter(|p| self.closings[*p] != 0).collect::<Vec<_>>();
                    let (eligible, approved) = (&eligible, asked.last().copied());
                    let known = Known { threshold: QUORUM, others, eligible, closed, approved };
                    self.votes[guardian].step(known)
                }
            };
            decision.into_iter().for_each(|p| self.closings[p] |= me);
        }

        let committed = match design {
            Design::FrostAfterClosing => self.closings[0],
            _ => self.approvals[0],
        };
        if self.signers == 0 && count(committed) == QUORUM {
            self.signers = committed;
        }
        for set in (0..32).filter(|set| count(*set) == QUORUM && set & me != 0) {
            let offered = design == Design::FrostEverySet && set & committed == set;
            if has_closed(self) && (offered || set == self.signers) {
                self.shares[usize::from(set)] |= me;
            }
        }
    }

    fn has_commit(&self, design: Design) -> bool {
        match design {
            Design::FrostAfterClosing | Design::FrostWithApproval | Design::FrostEverySet => {
                self.shares.iter().any(|signed| count(*signed) == QUORUM)
            }
            _ => self.closings.iter().any(|closed| count(*closed) >= QUORUM),
        }
    }
}
