//! Answering other phones, and taking what any peer sends.

use super::Net;
use super::channel::{Brought, Channel};
use super::chunks::unmet_floor_bytes;
use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::rows::Dirty;
use crate::statement::Statement;
use crate::sync::{Access, BEAT_MS, Intake, PhoneTerms, Quota, Transfer, answer, on_beat};
use crate::wire::{Ask, Message};
use crate::{Lane, LinkId, Result};

impl Net {
    /// A phone that is asked also learns from that whether it should ask in turn.
    pub(in crate::node) fn on_ask(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        ask: &Ask,
    ) -> Result<()> {
        let (id, chunks, access_max) =
            (journal.id, self.chunks_to_ask(env, journal)?, self.access_max(env, journal.id));
        let takes_backlog = !self.gate.is_behind(env.now.monotonic_ms);
        let Some((channel, state)) = self.ends(id, link) else { return Ok(()) };
        channel.reader.claim(journal, &mut env.rows, ask.claim.as_ref())?;
        let access = channel.reader.access.min(access_max);
        // The answer tells it.
        channel.take_owed_change();
        if !channel.is_asking() {
            state.session.parked.retain(|(of, _)| *of != id);
        }
        let (session, counters) = (&mut state.session, &mut env.counters);
        answer(
            (journal, &mut env.rows),
            (ask, &[], access),
            (chunks, takes_backlog, journal.fill(&env.config.limits).is_overfilled()),
            session,
            counters,
        )?;
        if access == Access::Full && channel.theirs.replace(ask.holds) != Some(ask.holds) {
            channel.expect(0, false);
        }
        // The answer brings all that the peer wants of a gift, so that would only repeat it.
        if session.is_answering(id) && session.gift_class(id).is_some() {
            channel.effort.gave = None;
            self.stop_giving(id, link);
        }
        if access == Access::Full && ask.wants_pass {
            self.give_pass(env, id, link)?;
        }
        if access == Access::Full && ask.holds == journal.digest() {
            self.note_lacking(id, link, Vec::new());
            self.mark_fetched(env, id, link);
        }
        Ok(())
    }

    /// The peer has no room, so it gets no more.
    pub(in crate::node) fn on_full(&mut self, journal: &Journal, link: LinkId, is_final: bool) {
        let id = journal.id;
        let Some((channel, state)) = self.ends(id, link) else { return };
        channel.on_full();
        channel.effort.was_full |= is_final;
        if is_final {
            for mut transfer in state.session.stop_transfers(id) {
                transfer.write_end(journal, state.session.writer(id));
            }
            self.stop_giving(id, link);
        }
    }

    pub(in crate::node) fn take_goods(
        &mut self,
        env: &mut Env,
        journal: &mut Journal,
        link: LinkId,
        goods: impl Iterator<Item = Message>,
    ) -> Result<()> {
        let (id, now_ms, dirty) = (journal.id, env.now.monotonic_ms, env.rows.dirty);
        let Some(peer) = self.links.get(&link).map(|it| it.session.peer) else { return Ok(()) };
        let (record, access_max) = (env.vault.record(id)?, self.access_max(env, id));
        let is_phone = !self.is_relay_of(env, id, peer);
        let is_from_relay = !is_phone || self.is_own_relay(env, peer);
        let quota = Quota::of_phone(&env.config.limits, env.totals.bytes);
        let floors = [Lane::Main, Lane::Bulk].map(|lane| unmet_floor_bytes(env, journal, lane));
        let access = self.channel(id, link).map_or(Access::None, |it| it.reader.access);
        let traced = self.channel(id, link).and_then(|it| it.effort.traced);
        let Some(state) = self.links.get_mut(&link) else { return Ok(()) };
        let intake = Intake {
            journal,
            rows: &mut env.rows,
            quota,
            peer,
            access: access.min(access_max),
            parked: &mut state.session.parked,
            allocate: &mut || env.totals.allocate(),
            phone: Some(PhoneTerms {
                identity: record.identity,
                access_max,
                is_from_relay,
                takes_lane: floors.map(|floor| floor.is_none()),
                is_behind: record.is_behind(),
                forgot: &|journal: &Journal, said: &Statement| {
                    record.forgot(said)
                        || record.forgot_step(said)
                        || record.forgot_receipt(journal, said)
                },
            }),
        };
        let mut has_chunks = false;
        let is_chunk = |it: &Message| it.run().is_some_and(|run| run.log.lane == Lane::Bulk);
        let taken = intake.take(goods.inspect(|it| has_chunks |= is_chunk(it)))?;
        let is_parked = state.session.parked.iter().any(|(of, _)| *of == id);
        env.counters.refused += taken.refused;
        if taken.has_stored {
            state.useful_ms = now_ms;
        }
        if taken.is_short_of_room {
            env.counters.full_sent += 1;
            env.upkeep.await_room.extend(floors.into_iter().flatten().map(|floor| (id, floor)));
            let lane = if has_chunks { Lane::Bulk } else { Lane::Main };
            let is_disk_full = floors[lane as usize].is_some();
            if is_disk_full && is_phone {
                state.session.send(id, &Message::DiskFull);
            }
            // The rest of the answer waits for the trails, unless those have been tried.
            let traces = taken.lacks_proof && traced.is_none_or(|(own, _)| own != journal.digest());
            state.session.send(id, &Message::Full { is_final: taken.is_full || traces });
            let evidence = &mut self.topics.entry(id).or_default().evidence;
            evidence.is_full |= taken.lacks_needed_room;
            evidence.is_disk_full |= is_disk_full;
        }

        if let Some(channel) = self.channel(id, link) {
            if taken.is_forged {
                channel.mark_unfit();
            }
            // A mailbox that is the first to bring facts should push them from now on.
            if taken.has_stored_facts {
                channel.make_live();
            }
            if has_chunks {
                channel.brought = Some(Brought { at_ms: now_ms, is_new: taken.has_stored_facts });
            }
            if let Some(question) = channel.question() {
                question.has_stored |= taken.has_stored;
                question.has_missed |= taken.has_missed;
                for &(slot, version) in &taken.early {
                    let latest = question.early.entry(slot).or_default();
                    *latest = version.max(*latest);
                }
                question.is_full |= taken.is_short_of_room;
                question.lacks_proof |= taken.lacks_proof;
                self.fetched_ms = if taken.has_stored_facts { now_ms } else { self.fetched_ms };
            } else if (taken.has_missed || taken.lacks_proof || is_parked)
                && channel.reader.access == Access::Full
            {
                channel.doubt();
            } else if taken.has_missed {
                self.links
                    .get_mut(&link)
                    .into_iter()
                    .for_each(|it| it.session.send(id, &Message::Missed));
            }
        }
        if taken.proves_stale {
            env.heed_proof(id)?;
        }
        if taken.has_stored_facts {
            self.drop_held_lacking(env, journal)?;
        }
        let is_answer = self.channel(id, link).is_some_and(|it| it.is_fetching());
        self.delay_sync(env, journal, dirty, is_answer && taken.has_stored);
        Ok(())
    }

    pub(in crate::node) fn send_page(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
    ) -> Result<()> {
        let (id, now_ms, access_max) =
            (journal.id, env.now.monotonic_ms, self.access_max(env, journal.id));
        let access = |channel: &mut Channel| channel.reader.access.min(access_max);
        let access = self.channel(id, link).map_or(Access::None, access);
        let Some(state) = self.links.get_mut(&link) else { return Ok(()) };
        let write = |transfer: &mut Transfer, out: &mut Vec<u8>| {
            transfer.limit_to(access);
            transfer.write_page(journal, &mut env.rows, out)
        };
        let ended = state.session.continue_transfer(now_ms, write)?;
        state.given_ms = now_ms;
        if ended.is_some_and(|transfer| !transfer.is_answer()) {
            self.stop_giving(id, link);
        }
        Ok(())
    }

    /// What peers send binds nobody until a receipt or a view names it, and that syncs it. So it
    /// waits. What was fetched waits only until the next beat, or wakes that end in a kill would all
    /// fetch the same.
    pub(super) fn delay_sync(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        before: Dirty,
        was_fetched: bool,
    ) {
        if before < Dirty::Yes && env.rows.dirty > before && !journal.root.halted {
            env.rows.dirty = Dirty::Hearsay;
        }
        if was_fetched {
            env.timers.arm(Timer::Commit, on_beat(env.now.monotonic_ms + BEAT_MS));
        }
    }
}
