//! Having a mailbox prove the facts that are past this phone's share (R16).
//!
//! An answer with such facts is cut short. The phone then asks for trails, with each of a row of cheap questions,
//! until one leaves the same heads to trace. Then it asks for the facts again, and says which heads they must lead to.

use std::collections::BTreeSet;

use super::Net;
use crate::fact::Run;
use crate::journal::Journal;
use crate::limits::{HEADS_MAX, MAILBOX_PATIENCE_S};
use crate::node::Env;
use crate::sync::{Access, Quota, receipt_heads};
use crate::wire::{Done, Message};
use crate::{Hash, LinkId, Result};

/// A row of questions for trails.
pub(in crate::node) struct Tracing {
    /// It chooses the heads, if there are too many for one question.
    salt: [u8; 4],
    /// A digest of the heads that were last asked for.
    asked: Option<Hash>,
}

impl Net {
    /// Call it before the question ends that `done` answers. Says whether trails are to be asked for first.
    pub(super) fn begin_tracing(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        done: &Done,
    ) -> Result<bool> {
        let both = (journal.digest(), done.holds);
        let Some((channel, state)) = self.ends(journal.id, link) else { return Ok(false) };
        if !channel.question().is_some_and(|question| question.lacks_proof)
            || channel.effort.traced.replace(both) == Some(both)
        {
            return Ok(false);
        }
        let parked = state.session.parked.iter().filter(|(id, _)| *id == journal.id);
        let own = env.vault.record(journal.id)?.remembered_heads();
        let named =
            Vec::from_iter(parked.flat_map(|(_, it)| receipt_heads(it)).chain(own).copied());
        let mut lacking = BTreeSet::new();
        env.rows.write_hearsay(|rows| journal.prove_named(rows, &named).map(|it| lacking = it))?;
        // If there are too many, the same ones stay until the guardians have had time for their bypasses.
        let skipped = env.now.wall_s / MAILBOX_PATIENCE_S * HEADS_MAX as u64;
        let skipped = skipped.checked_rem(lacking.len() as u64).unwrap_or(0) as usize;
        let chosen = lacking.iter().cycle().skip(skipped).take(lacking.len().min(HEADS_MAX));
        channel.effort.named = chosen.copied().collect();
        channel.effort.tracing = Some(Tracing { salt: done.salt, asked: None });
        Ok(true)
    }

    /// Asks for the next trail, if that may prove more. Says whether it has.
    pub(super) fn trace(&mut self, env: &mut Env, journal: &Journal, link: LinkId) -> Result<bool> {
        let Some((channel, state)) = self.ends(journal.id, link) else { return Ok(false) };
        let Some(Tracing { salt, asked }) = channel.effort.tracing.take() else { return Ok(false) };
        let heads = journal.untraced(&mut env.rows, &salt)?;
        let asking = Some(Hash::of("kinfold 1 tracing", &heads));
        if heads.is_empty() || asking == asked {
            return Ok(false);
        }
        channel.effort.tracing = Some(Tracing { salt, asked: asking });
        state.session.send(journal.id, &Message::Trace(heads));
        Ok(true)
    }

    pub(super) fn on_step(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        step: &Run,
    ) -> Result<()> {
        let terms =
            Quota::of_phone(&env.config.limits, env.totals.bytes).fact_terms(journal, &env.rows);
        let is_wanted = self.channel(journal.id, link).is_some_and(|channel| {
            channel.effort.tracing.is_some() && channel.reader.access == Access::Full
        });
        // A liar can name a trail without end.
        if !is_wanted || terms.reserve_bytes == 0 {
            return Ok(());
        }
        let dirty = env.rows.dirty;
        journal.take_step(&mut env.rows, step)?;
        self.delay_sync(env, journal, dirty, true);
        Ok(())
    }
}
