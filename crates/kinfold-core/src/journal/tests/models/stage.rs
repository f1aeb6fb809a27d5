//! An identity whose commits follow a script, and replicas of it that are cheap to copy.

use std::ops::Range;

use crate::chain::Commit;
use crate::crypto::threshold::Partial;
use crate::fact::Base;
use crate::journal::tests::*;
use crate::memory::Snapshot;

pub(super) const QUORUM: usize = 3;

/// What ends an epoch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::journal::tests) enum Operation {
    Rotate,
    /// Seats one more device.
    Add,
    /// Removes the second device.
    Remove,
    /// Replaces this many guardians.
    Replace(usize),
    Recover,
}

pub(in crate::journal::tests) struct Stage {
    pub epochs: Vec<Epoch>,
    /// The guardians of each epoch, by number.
    pub guardians: Vec<Range<usize>>,
    people: People,
    /// The commit that ends each epoch. It has no closings: those are the model's to choose.
    commits: Vec<Commit>,
    guardian_secrets: Vec<SigningSecret>,
    device_secrets: Vec<SigningSecret>,
    share: Partial,
    /// For each epoch, a replica that holds only the commits up to it.
    chains: Vec<Snapshot>,
}

impl Stage {
    pub fn new(script: &[Operation]) -> Self {
        let (people, mut device_secrets) = (People::new(1), People::new(1).secrets);
        let mut guardian_secrets = device_secrets.split_off(DEVICES);
        guardian_secrets.truncate(5);
        let mut rng = Rng::new([2; 32]);
        let signature = threshold::deal(&mut rng, 5, QUORUM).1.sign(b"", b"");
        let (mut epochs, mut commits) = (vec![people.genesis.begin().unwrap()], Vec::new());
        let mut counts = vec![5];
        for (number, operation) in script.iter().enumerate() {
            let epoch = &epochs[number];
            let change =
                |change| Motion::Change { proposer: epoch.devices[0].seat.key, nonce: 0, change };
            let motion = match *operation {
                Operation::Rotate => change(Change::Rotate),
                Operation::Add => {
                    device_secrets.push(SigningSecret::generate(&mut rng));
                    change(Change::SeatDevice(
                        seat(device_secrets.last().unwrap()),
                        Signature::NONE,
                    ))
                }
                Operation::Remove => change(Change::RemoveDevice(epoch.devices[1].seat.key)),
                Operation::Replace(count) => {
                    guardian_secrets.extend((0..count).map(|_| SigningSecret::generate(&mut rng)));
                    let Genesis { mut circle, deal, .. } = people.genesis.clone();
                    let seated = &guardian_secrets[guardian_secrets.len() - 5..];
                    circle.guardians = seated.iter().map(seat).collect();
                    change(Change::Deal { circle, deal, heads: Vec::new() })
                }
                Operation::Recover => {
                    device_secrets.push(SigningSecret::generate(&mut rng));
                    Motion::Recover(people.request(epoch, device_secrets.last().unwrap()))
                }
            };
            let proposal = Proposal { prior: epoch.state, motion };
            epochs.push(epoch.follow(&proposal).unwrap());
            commits.push(Commit { proposal, signature: signature.clone(), closings: Vec::new() });
            counts.push(guardian_secrets.len());
        }
        let mut stage = Self {
            epochs,
            guardians: counts.into_iter().map(|count| count - 5..count).collect(),
            share: people.shares[0].sign(b"", b""),
            people,
            commits,
            guardian_secrets,
            device_secrets,
            chains: Vec::new(),
        };
        let mut replica = stage.people.replica();
        for number in 0..=script.len() {
            stage.advance(&mut replica, number);
            stage.chains.push(replica.snapshot());
        }
        stage
    }

    pub fn last(&self) -> usize {
        self.commits.len()
    }

    /// A replica that holds nothing but the commits up to `epoch`.
    pub fn replica(&self, epoch: usize) -> Replica {
        self.open(&self.chains[epoch])
    }

    pub fn open(&self, snapshot: &Snapshot) -> Replica {
        let disk = snapshot.to_disk();
        let mut rows = Rows::new(disk.store());
        Replica { journal: Journal::load(&mut rows, self.people.id).unwrap(), rows, disk }
    }

    /// Applies the commits up to `epoch`. Their threshold signatures would take most of the time.
    pub fn advance(&self, Replica { rows, journal, .. }: &mut Replica, epoch: usize) {
        for number in journal.epoch.number as usize..epoch {
            let commit = Beginning::Commit(self.commits[number].clone());
            journal.begin(rows, &commit, self.epochs[number + 1].clone()).unwrap();
        }
    }

    pub fn guardian(&self, number: usize) -> SeatKey {
        SeatKey(self.guardian_secrets[number].public())
    }

    /// An unsigned closing.
    pub fn closing(&self, guardian: usize, epoch: usize, heads: Vec<Head>) -> Statement {
        let proposal = self.commits[epoch].proposal.id();
        let body = Body::Closing(Closing { proposal, share: self.share.clone(), heads });
        Statement::new(self.guardian(guardian), epoch as u64, 1, body)
    }

    /// A fact that starts `log`, or follows `previous` in it.
    pub fn fact(
        &self,
        log: LogId,
        previous: Option<Head>,
        parents: Vec<Head>,
        body: Vec<u8>,
    ) -> (Run, Head) {
        self.sign(Run {
            log,
            first: previous.map_or(1, |head| head.seq + 1),
            previous: previous.map_or(FactId::default(), |head| head.fact),
            parents,
            base: None,
            bodies: vec![FactBody::Held(body)],
            signature: Signature::NONE,
        })
    }

    /// The base that the first device of `epoch` signs if it holds what `replica` does, and a
    /// quorum's closings each name `heads`.
    pub fn base(
        &self,
        Replica { rows, journal, .. }: &mut Replica,
        epoch: usize,
        heads: &[Head],
        body: Vec<u8>,
    ) -> (Run, Head) {
        let closings = self.guardians[epoch - 1].clone().take(QUORUM).map(|guardian| {
            let closing = self.closing(guardian, epoch - 1, heads.to_vec());
            closing.sign(self.people.id, &self.guardian_secrets[guardian])
        });
        let closings = Vec::from_iter(closings);
        let based = journal.find_all(rows, heads).unwrap().unwrap().based;
        let parents = journal.base_parents(rows, &closings, based).unwrap();
        let seat = self.epochs[epoch].devices[0].number;
        let log = LogId { seat, stream: epoch as u32, lane: Lane::Main };
        let base = Some(Base { epoch: epoch as u64, closings });
        self.sign(Run { base, ..self.fact(log, None, parents, body).0 })
    }

    fn sign(&self, mut run: Run) -> (Run, Head) {
        let id = self.people.id;
        let head = Head { log: run.log, seq: run.last(), fact: *run.ids(id).last().unwrap() };
        run.signature = self.device_secrets[run.log.seat as usize].sign(&head.digest(id));
        (run, head)
    }
}

impl Replica {
    pub fn snapshot(&mut self) -> Snapshot {
        self.journal.tally(&mut self.rows);
        self.journal.save(&mut self.rows).unwrap();
        self.rows.commit().unwrap();
        self.disk.snapshot()
    }

    /// Takes a statement without checking its signature.
    pub fn hear(&mut self, statement: &Statement) -> Verdict {
        self.journal.keep_statement(&mut self.rows, statement).unwrap()
    }
}
