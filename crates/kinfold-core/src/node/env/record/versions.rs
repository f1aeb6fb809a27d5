//! What a record knows of the statements that its phone has signed, and of the views that it has shown.

use super::Record;
use crate::journal::Journal;
use crate::limits::VERSION_SKIPS_MAX;
use crate::statement::{Body, Kind, Statement};
use crate::{Head, Role};

/// More statements than one flush signs.
const SKIPPED_VERSIONS: u64 = 1 << 16;

impl Record {
    /// Whether `statement` is by one of this phone's seats and yet never reached this vault.
    pub fn forgot(&self, statement: &Statement) -> bool {
        self.seats.contains(&statement.author) && !self.has_used(statement.version)
    }

    /// Whether its device has not moved on from `log`, so that it must hold all that it has saved there (R15).
    pub fn must_hold_all_of(&self, log: crate::LogId) -> bool {
        log.device_stream() >= self.device.stream
    }

    /// Whether `statement` is a vote or closing of this phone's, in an epoch that it has not closed, and says more
    /// than this vault knows of. A snapshot that has signed other things since has used its version again (R15).
    pub fn forgot_step(&self, statement: &Statement) -> bool {
        let (Statement { author, epoch, body, .. }, guardian) = (statement, &self.guardian);
        let is_open = *epoch >= guardian.next_closing.max(self.chain.saturating_sub(1));
        let goes_beyond = || match (body, guardian.vote.as_ref().filter(|it| it.epoch == *epoch)) {
            (
                Body::Vote { vote, .. },
                Some(Statement { body: Body::Vote { vote: own, .. }, .. }),
            ) => vote.promise > own.promise || vote.accept > own.accept,
            _ => matches!(statement.kind(), Kind::Vote | Kind::Closing),
        };
        is_open && self.seats.contains(author) && goes_beyond()
    }

    /// Whether `statement` is a receipt of this phone's, in the present epoch, for a position that neither this
    /// vault nor `journal` knows it to have vouched for (R15). The vault's heads alone would not do, since a late
    /// closing replaces them. Nor would the journal for a receipt from before its data folder was last distrusted.
    pub fn forgot_receipt(&self, journal: &Journal, statement: &Statement) -> bool {
        let (Statement { author, epoch, version, body, .. }, present) = (statement, &journal.epoch);
        let Body::Receipt { heads, .. } = body else { return false };
        let is_beyond = |guardian: usize, head: &Head| {
            let (cover, held) = (&journal.root.covers[guardian], &self.guardian.held);
            let mut branches = journal.branches().filter(|(_, it)| it.tip.log == head.log);
            // One that was given before its epoch began may name a device that the epoch lacks.
            present.has_device(head.log.seat)
                && branches.all(|(tip, _)| cover.get(tip.branch) < head.seq)
                && held.iter().all(|it| it.log != head.log || it.seq < head.seq)
        };
        self.seats.contains(author)
            && *epoch == present.number
            && self.skips.last() < Some(version)
            && present
                .circle
                .guardian(*author)
                .is_some_and(|me| heads.iter().any(|it| is_beyond(me, it)))
    }

    /// Whether `statement` may be one that a crash kept from this vault. A guardian's would still
    /// count after its seat is lost, against whatever that seat went on to say.
    pub fn may_be_unrecorded(&self, statement: &Statement) -> bool {
        let lost = self.role == Role::Guardian && self.lost.contains(&statement.author);
        self.forgot(statement) || (lost && !self.has_used(statement.version))
    }

    /// Whether its version, its chain and its vote have only risen since it was `old` (R13). A vote
    /// may go once its epoch has a commit, or its seat signs no more.
    pub fn follows(&self, old: &Self) -> bool {
        let keeps_vote = old.guardian.vote.as_ref().is_none_or(|vote| {
            self.guardian
                .vote
                .as_ref()
                .is_some_and(|it| it.epoch >= vote.epoch && it.version >= vote.version)
                || vote.epoch < self.chain.saturating_sub(1)
                || !self.seats.contains(&vote.author)
        });
        self.is_deleted() || (self.version >= old.version && self.chain >= old.chain && keeps_vote)
    }

    /// Returns the version for a statement that is made with this `chain` of commits.
    pub fn speak(&mut self, chain: u64) -> u64 {
        self.rely_on_commits(chain);
        // It will not act without the commits that it holds now, so their votes bind no more.
        self.0.guardian.0.vote.take_if(|vote| vote.epoch < chain.saturating_sub(1));
        self.0.version = self.version.saturating_add(1);
        self.version
    }

    /// It shows a view with these settled `heads`, and this `chain` of commits.
    pub fn show(&mut self, heads: Vec<Head>, chain: u64) {
        self.0.shown = heads;
        self.rely_on_commits(chain);
    }

    /// From now on, a data folder with less than this `chain` of commits is behind.
    pub fn rely_on_commits(&mut self, chain: u64) {
        self.0.chain = self.chain.max(chain);
    }

    /// Leaves out the versions that a lost data folder may have used just before a crash.
    pub(super) fn skip_versions(&mut self) {
        self.0.skips.drain(..self.0.skips.len().saturating_sub(VERSION_SKIPS_MAX - 1));
        self.0.skips.push(self.0.version);
        self.0.version = self.version.saturating_add(SKIPPED_VERSIONS);
    }

    fn has_used(&self, version: u64) -> bool {
        let skipped =
            |after: &u64| (1..=SKIPPED_VERSIONS).contains(&version.saturating_sub(*after));
        version <= self.version && !self.skips.iter().any(skipped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SeatKey;
    use crate::crypto::{Rng, SigningSecret};

    #[test]
    fn a_record_follows_another_only_if_its_version_chain_and_vote_have_not_fallen() {
        let seat = SeatKey(SigningSecret::generate(&mut Rng::new([0; 32])).public());
        let mut old = Record::new(Role::Guardian);
        old.add_seat(seat);
        let body = Body::Vote { approved: Vec::new(), vote: crate::agreement::Vote::NONE };
        let vote = Statement::new(seat, 1, old.speak(2), body);
        old.guardian_mut().cast_vote(vote);
        let follows = |change: fn(&mut Record)| {
            let mut new = old.clone();
            change(&mut new);
            new.follows(&old)
        };
        assert!(follows(|it| _ = it.speak(2)) && follows(|it| _ = it.speak(3)));
        assert!(follows(Record::lose_seats));
        assert!(!follows(|it| it.0.version = 0));
        assert!(follows(|it| it.rely_on_commits(1)) && !follows(|it| it.0.chain = 1));
        assert!(!follows(|it| it.0.guardian.0.vote = None));
    }

    #[test]
    fn skipped_versions_count_as_unused_and_do_not_overflow() {
        for version in [7, u64::MAX - 1] {
            let mut record = Record::new(Role::Guardian);
            record.0.version = version;
            record.skip_versions();
            assert!(record.has_used(version));
            assert!(!record.has_used(version + 1) && !record.has_used(record.version));
        }
    }
}
