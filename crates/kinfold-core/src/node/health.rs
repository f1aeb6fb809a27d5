//! Whether the owner could recover today: challenges on stored bytes and on the guardians' shares.

use super::env::record::{DeviceFields, Moment};
use super::env::seal_keys::ROUND_BYTES;
use super::env::standing::MaySign;
use super::env::timers::Timer;
use super::{Env, Node};
use crate::ids::encode;
use crate::journal::{Journal, Place};
use crate::limits::{CHALLENGE_EVERY_S, CHALLENGE_FACTS_MAX, PROOF_AGE_S_MAX};
use crate::statement::{Body, Holds, Kind, Section, Slot};
use crate::{GuardianHealth, Hash, Head, Health, Phase, Result, SeatKey, Trouble};

const NAMESPACE: &[u8] = b"kinfold 1 health";

/// A challenge's nonce has a round of seal keys and a secret part, then its steady time, and then its wall time.
const NONCE_SECRET_BYTES: usize = 16;
const NONCE_WALL_AT: usize = 24;

/// When a device made the challenge with `nonce`, by its own clock. Releases before 0.7.0 had a
/// hash in that place, which is no time that a clock shows.
pub(super) fn challenged_at_s(nonce: &Hash) -> Option<u64> {
    let at_s = u64::from_le_bytes(nonce.0[NONCE_WALL_AT..].try_into().ok()?);
    (at_s < 1 << 40).then_some(at_s)
}

impl Node {
    /// Challenges every guardian now. Each answers in its next wake.
    pub fn check_health(&mut self) -> Result<()> {
        self.with(self.env.own()?, |node, journal| {
            let phase = node.net.phase(&node.env, journal)?;
            if phase != Phase::Active {
                return Err(node.net.inactive(&mut node.env, journal, phase)?);
            }
            node.env.want_challenge(journal)
        })
    }

    /// Whether the owner could recover today, as far as this device can tell.
    pub fn health(&mut self) -> Result<Health> {
        self.with(self.env.own()?, |node, journal| {
            let members = node.guardians(journal)?;
            let (margin, members) = (node.margin(journal, &members)?, members.into_iter());
            let stances = journal.stances(&mut node.env.rows)?;
            let passed_over = node.env.passed_over(journal)?;
            let missing_copies = node.env.seats_that_miss_copies(journal)?;
            let DeviceFields { challenged, wants_challenge, ref proved, .. } =
                *node.env.vault.record(journal.id)?.device;
            let guardians =
                members.zip(&journal.epoch.circle.guardians).map(|(member, seat)| GuardianHealth {
                    phone: member.phone,
                    name: member.name,
                    proved_s: member.proved_s,
                    has_met_last: !wants_challenge && proved.contains(&(seat.key, challenged)),
                    needs_seat: member.needs_seat,
                    trouble: member.trouble,
                    was_passed_over: passed_over.contains(&seat.key),
                    misses_copies: missing_copies.contains(&seat.key),
                    resigned_until_s: stances
                        .iter()
                        .find(|(by, _)| *by == seat.key)
                        .and_then(|(_, s)| s.resigned_until_s),
                });
            let (guardians, wall_s): (Vec<_>, _) = (guardians.collect(), node.env.now.wall_s);
            let threshold = journal.epoch.quorum();
            let seats = journal.epoch.circle.guardians.iter().zip(&guardians);
            let left = seats.filter(|(_, guardian)| !has_failed(guardian, wall_s));
            let (mut ages_s, mut fresh) = (Vec::new(), 0);
            for (seat, _) in left.clone().filter(|(_, it)| it.trouble != Some(Trouble::CatchingUp))
            {
                // A full guardian may have no room to take over what the others' closings name.
                if let Some(at) = node.env.proved(journal, seat.key)?
                    && !node.env.is_full(journal, seat.key)?
                {
                    let age = node.env.age_s(at);
                    fresh +=
                        usize::from(age <= PROOF_AGE_S_MAX && node.env.knows_age_of(journal, at)?);
                    ages_s.push(age);
                }
            }
            ages_s.sort_unstable();
            let lacks_room = node.lacks_room(journal, left.clone().map(|(seat, _)| seat.key))?;
            let evidence_age_s =
                threshold.checked_sub(1).and_then(|last| ages_s.get(last).copied());
            let recoverable = match node.net.phase(&node.env, journal)? {
                Phase::Draft | Phase::Halted | Phase::Deleted => Some(false),
                Phase::Active
                    if left.count() < threshold || node.owner().has_bad_wrap(journal)? =>
                {
                    Some(false)
                }
                Phase::Active if fresh >= threshold => Some(true),
                _ => None,
            };
            let needs_deal = node.env.has_lost_dealer(journal)?;
            Ok(Health {
                recoverable,
                evidence_age_s,
                margin,
                lacks_room,
                needs_deal,
                threshold,
                guardians,
            })
        })
    }

    /// Whether too few of the guardians that are `left` take new saves, and room would mend that.
    fn lacks_room(
        &mut self,
        journal: &Journal,
        left: impl Iterator<Item = SeatKey>,
    ) -> Result<bool> {
        let (mut full, mut taking) = (0, 0);
        for seat in left {
            if self.env.is_full(journal, seat)? {
                full += 1;
            } else if !self.env.has_ignored_challenges(journal, seat)? {
                taking += 1;
            }
        }
        Ok((taking + 1..=taking + full).contains(&journal.epoch.quorum()))
    }
}

impl Env {
    pub(super) fn want_challenge(&mut self, journal: &Journal) -> Result<()> {
        self.note_proofs(journal)?;
        self.vault.device_mut(journal.id)?.want_challenge();
        self.due.insert(journal.id);
        Ok(())
    }

    pub(super) fn challenge_when_due(&mut self, journal: &mut Journal, _: MaySign) -> Result<()> {
        let DeviceFields { challenged, wants_challenge, .. } =
            *self.vault.record(journal.id)?.device;
        let left_s = CHALLENGE_EVERY_S.saturating_sub(self.age_s(challenged));
        if left_s > 0 && !wants_challenge && !self.needs_challenge(journal)? {
            // A device that stays online may have no other reason to look again.
            self.arm(Timer::Due(journal.id), left_s * 1000);
            return Ok(());
        }
        let Some(device) = self.device(journal) else { return Ok(()) };
        self.note_proofs(journal)?;
        // Two challenges in one second must differ, or the answers to one would pass for the other's.
        let steady_s = self.steady_s().max(challenged.steady_s.saturating_add(1));
        let now = Moment { wall_s: self.now.wall_s, steady_s };
        self.expect_answers(journal, now)?;
        let settled: Vec<Place> = journal.root.settled.places().collect();
        // Chance would seldom pick the newest, which a guardian is the likeliest to lack.
        // This device's own come first.
        let mut logs: Vec<_> = journal.live_branches().collect();
        logs.sort_by_key(|(_, branch)| branch.tip.log.seat == device.number);
        let tops = logs
            .iter()
            .rev()
            .filter_map(|(tip, _)| settled.iter().find(|it| it.branch == tip.branch));
        let newest =
            tops.take(CHALLENGE_FACTS_MAX / 2).map(|top| journal.head_at(&mut self.rows, *top));
        let mut facts = newest.collect::<Result<Vec<_>>>()?;
        while facts.len() < CHALLENGE_FACTS_MAX && !settled.is_empty() {
            let top = settled[self.rng.below(settled.len() as u64) as usize];
            let place = journal.below(top, 1 + self.rng.below(top.seq)).unwrap_or(top);
            facts.push(journal.head_at(&mut self.rows, place)?);
        }
        // A release between a proof and its check would spoil the proof.
        let named = self.named_by_waiting(journal, false)?;
        facts.retain(|head| named.get(&head.log).is_none_or(|spans| !spans.has(head.seq)));
        let mut nonce = self.nonce(journal, now);
        self.ask_for_seal_keys(journal, &mut nonce)?;
        self.say(journal, device.seat.key, 0, Body::Challenge { nonce, facts })?;
        self.vault.keep_clock();
        self.vault.device_mut(journal.id)?.challenge(now);
        Ok(())
    }

    /// No guardian can foresee it. It ties a challenge to its time, so that an older one in a data
    /// folder that was put back cannot pass for the newest. It ends with that time in the clear.
    fn nonce(&self, journal: &Journal, at: Moment) -> Hash {
        let secret = self.vault.local_key().encrypt(&journal.id.0, &encode(&at));
        let mut nonce = Hash::of("kinfold 1 nonce", &secret);
        nonce.0[NONCE_SECRET_BYTES..NONCE_WALL_AT].copy_from_slice(&at.steady_s.to_le_bytes());
        nonce.0[NONCE_WALL_AT..].copy_from_slice(&at.wall_s.to_le_bytes());
        nonce
    }

    /// When this phone made the challenge with `nonce`, if it did and the nonce has both times.
    pub(super) fn time_of(&self, journal: &Journal, nonce: Hash) -> Option<Moment> {
        let steady_s = nonce.0[NONCE_SECRET_BYTES..NONCE_WALL_AT].try_into().ok()?;
        let at =
            Moment { wall_s: challenged_at_s(&nonce)?, steady_s: u64::from_le_bytes(steady_s) };
        (self.nonce(journal, at).0[ROUND_BYTES..] == nonce.0[ROUND_BYTES..]).then_some(at)
    }

    /// When this device made the last challenge that a guardian met.
    pub(super) fn proved(&self, journal: &Journal, seat: SeatKey) -> Result<Option<Moment>> {
        let [proved, _] = self.proofs(journal)?;
        Ok(proved.iter().find(|(by, _)| *by == seat).map(|(_, at)| *at))
    }

    /// When this device made the last challenge that a guardian answered, with or without its facts.
    pub(super) fn answered(&self, journal: &Journal, seat: SeatKey) -> Result<Option<Moment>> {
        let [proved, lacked] = self.proofs(journal)?;
        Ok(lacked.iter().chain(proved).find(|(by, _)| *by == seat).map(|(_, at)| *at))
    }

    /// The record's `proved` and `lacked`, or later ones that a full disk has kept out of the vault.
    fn proofs(&self, journal: &Journal) -> Result<[&Vec<(SeatKey, Moment)>; 2]> {
        let device = &self.vault.record(journal.id)?.device;
        let unstored = self.upkeep.unstored_proofs.get(&journal.id);
        Ok(unstored.map_or([&device.proved, &device.lacked], |both| both.each_ref()))
    }

    /// The wall time of `then`, or an earlier one if its age shows that the clock was ahead.
    pub(super) fn dated_s(&self, then: Moment) -> u64 {
        let by_age_s = self.now.wall_s.saturating_sub(self.age_s(then));
        // The two clocks do not begin their seconds together.
        if then.wall_s.saturating_sub(by_age_s) > 1 { by_age_s } else { then.wall_s }
    }

    /// How long ago `then` was, by the clock that makes it older. Steady time misses what a reboot
    /// took, and the wall clock may have been set.
    pub(super) fn age_s(&self, then: Moment) -> u64 {
        self.now.wall_s.abs_diff(then.wall_s).max(self.steady_s().saturating_sub(then.steady_s))
    }

    /// A guardian's answers to the challenges that it has not met yet. Returns whether none is left.
    ///
    /// Once it has fetched all that it can, it answers even those whose facts it lacks.
    pub(super) fn prove(&mut self, journal: &mut Journal, has_drained: bool) -> Result<bool> {
        let challenges =
            journal.root.recent.iter().filter(|item| item.slot.kind == Kind::Challenge);
        // A challenge may be older than a compaction, and its answer changes with the release.
        let waits = journal.root.compactions.waiting.iter().map(|waiting| waiting.epoch);
        let asked = challenges.map(|item| item.id).chain(waits).fold(0, u64::wrapping_add);
        let me = self.vault.record(journal.id)?.guardian_in(&journal.epoch.circle);
        let Some(me) = me.filter(|_| asked != journal.root.local.answered) else { return Ok(true) };
        let deal = self.deal_at(journal, journal.epoch.dealt)?;
        let Some(share) = self.open_share(journal.id, &deal, me) else { return Ok(false) };
        self.say_if_it_misses_copies(journal, me.1)?;
        let (mut all, mut new) = (true, Vec::new());
        for challenge in journal.statements(&mut self.rows, Section::STANDING, Kind::Challenge)? {
            let Body::Challenge { nonce, facts } = challenge.body else { continue };
            let (device, digest) = (challenge.author, self.sample(journal, me.1, nonce, &facts)?);
            let Some(number) = journal.epoch.device(device).map(|it| it.number) else { continue };
            let said = journal.proof(&mut self.rows, me.1, device)?;
            // What it held when it first answered is enough, since that was after the challenge.
            let (named, signed) = match &said {
                Some(Body::Proof { nonce: met, holds, share, .. }) if *met == nonce => {
                    // A guardian that has closed names the next epoch, which a deal may begin.
                    let is_same_deal = journal.epoch.dealt < holds.epoch.max(1);
                    (Some(holds.clone()), is_same_deal.then(|| share.clone()))
                }
                _ => (None, None),
            };
            all &= digest.is_some();
            if digest.is_none() && (named.is_some() || !has_drained) {
                continue;
            }
            let share = signed.unwrap_or_else(|| share.sign(NAMESPACE, &nonce.0));
            let seal = self.give_seal_key(journal, number, nonce)?;
            let holds = if named.is_some() { named } else { self.holds(journal)? };
            let Some(holds) = holds else {
                all = false;
                continue;
            };
            let body = Body::Proof { device, nonce, digest, share, seal, holds };
            if said.as_ref() != Some(&body) {
                new.push(body);
            }
        }
        self.say_proofs(journal, me.1, new)?;
        if all {
            (journal.root.local.answered, journal.dirty) = (asked, true);
        }
        Ok(all)
    }

    /// Bundles them once every device has upgraded from 0.9.0, which reads no bundle.
    fn say_proofs(&mut self, journal: &mut Journal, me: SeatKey, proofs: Vec<Body>) -> Result<()> {
        let bundle = match journal.first_to_upgrade(&mut self.rows)? {
            None => journal.bundle(&mut self.rows, me, &proofs)?,
            Some(_) => None,
        };
        for body in bundle.map_or(proofs, |bundle| vec![bundle]) {
            self.say(journal, me, 0, body)?;
        }
        Ok(())
    }

    /// What this guardian has vouched for, if it holds all of that.
    fn holds(&mut self, journal: &Journal) -> Result<Option<Holds>> {
        let guardian = &self.vault.record(journal.id)?.guardian;
        let epoch = journal.epoch.number.max(guardian.next_closing);
        let Some(heads) = journal.heads_to_prove(&mut self.rows, &guardian.held)? else {
            return Ok(None);
        };
        Ok(Some(Holds { epoch, heads, handovers: self.vouch_for_handovers(journal)? }))
    }

    /// Checks the answers to this device's last challenge.
    pub(super) fn note_proofs(&mut self, journal: &Journal) -> Result<()> {
        self.check_proofs(journal, true)
    }

    /// The same for a read, which must work on a full disk.
    pub(super) fn read_proofs(&mut self, journal: &Journal) -> Result<()> {
        self.check_proofs(journal, !self.is_disk_full())
    }

    fn check_proofs(&mut self, journal: &Journal, stores: bool) -> Result<()> {
        self.upkeep.unstored_proofs.remove(&journal.id);
        let (Some(device), Some(group)) = (self.device(journal), &journal.epoch.group) else {
            return Ok(());
        };
        let challenge =
            journal.statement(&mut self.rows, Slot::new(0, Kind::Challenge, device.seat.key, 0))?;
        let record = self.vault.record(journal.id)?;
        let Some(Body::Challenge { nonce, facts }) =
            challenge.filter(|_| !record.is_behind()).map(|c| c.body)
        else {
            return Ok(());
        };
        let (at, mut proved) = (record.device.challenged, record.device.proved.clone());
        let secret = ROUND_BYTES..NONCE_SECRET_BYTES;
        if nonce.0[secret.clone()] != self.nonce(journal, at).0[secret] {
            return Ok(());
        }
        let mut lacked = record.device.lacked.clone();
        for times in [&mut proved, &mut lacked] {
            times.retain(|(seat, _)| journal.epoch.circle.guardian(*seat).is_some());
        }
        let (guardians, mut shares, mut lacking) =
            (&journal.epoch.circle.guardians, Vec::new(), Vec::new());
        for (index, seat) in guardians.iter().enumerate() {
            if proved.contains(&(seat.key, at)) {
                continue;
            }
            match journal.proof(&mut self.rows, seat.key, device.seat.key)? {
                Some(
                    Body::Proof { digest: Some(digest), share, .. }
                    | Body::BareProof { digest, share, .. },
                ) if self.sample(journal, seat.key, nonce, &facts)? == Some(digest) => {
                    shares.push((index, share));
                }
                Some(Body::Proof { digest: None, nonce: met, share, .. })
                    if met == nonce && !lacked.contains(&(seat.key, at)) =>
                {
                    shares.push((index, share));
                    lacking.push(index);
                }
                _ => {}
            }
        }
        for index in group.signers(NAMESPACE, &nonce.0, &shares) {
            let seat = guardians[index].key;
            lacked.retain(|(by, _)| *by != seat);
            let times = if lacking.contains(&index) { &mut lacked } else { &mut proved };
            times.retain(|(by, _)| *by != seat);
            times.push((seat, at));
        }
        let before = &self.vault.record(journal.id)?.device;
        if !stores {
            self.upkeep.unstored_proofs.insert(journal.id, [proved, lacked]);
        } else if proved != before.proved || lacked != before.lacked {
            self.vault.device_mut(journal.id)?.check_proofs(proved, lacked);
        }
        Ok(())
    }

    /// A digest of the bodies of `facts` that only their holder can make, if they are all held.
    fn sample(
        &mut self,
        journal: &Journal,
        guardian: SeatKey,
        nonce: Hash,
        facts: &[Head],
    ) -> Result<Option<Hash>> {
        let mut hasher =
            blake3::Hasher::new_keyed(&Hash::of("kinfold 1 proof", &(nonce, guardian)).0);
        for head in facts {
            let Some(place) = journal.find(&mut self.rows, head)? else { return Ok(None) };
            // Replicas drop compacted bodies at different times, so those prove nothing.
            if !journal.is_compacted(&mut self.rows, head)? {
                hasher.update(journal.body(&mut self.rows, place)?.bytes());
            }
        }
        Ok(Some(Hash(hasher.finalize().into())))
    }
}

/// Whether a guardian that says this may no longer be what its proofs have shown.
pub(super) fn voids_proofs(body: &Body) -> bool {
    match body {
        Body::Stance(stance) => stance.bad_share || stance.resigned_until_s.is_some(),
        body => matches!(body, Body::SeatLost | Body::Revoked | Body::Behind(Some(_))),
    }
}

/// Whether a guardian is known to be of no use in a recovery. Silence proves nothing.
fn has_failed(guardian: &GuardianHealth, wall_s: u64) -> bool {
    guardian.needs_seat
        || guardian.trouble == Some(Trouble::Lied)
        || guardian.resigned_until_s.is_some_and(|until_s| until_s <= wall_s)
}
