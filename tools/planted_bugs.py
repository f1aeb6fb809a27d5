#!/usr/bin/env python3
"""Plant each known bug in a copy of the source, and require the hostile simulator or a test to catch it.

The copy is built once, with all the bugs, and the variable PLANTED_BUG switches one on.
Exits 1 if a bug goes unnoticed, or if the code that it replaces has changed.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TARGET = ROOT / "target" / "planted"
COPY = TARGET / "source"
CORE = Path("crates/kinfold-core/src")
# A function as rustfmt lays it out.
FUNCTION = re.compile(r"(?ms)^( *)(pub(\([^)]*\))? )?fn [^{]*\{\n(?P<body>.*?)^\1\}")
# A seed that fails only with the known issue has caught nothing.
FAILURE = re.compile(r"seed \d+: |test .* FAILED$")
TWIN = """if {{
    static IS_ON: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
    *IS_ON.get_or_init(|| std::env::var("PLANTED_BUG").is_ok_and(|it| it == "{name}"))
}} {{ return {{ {body} }}; }}
"""


@dataclass(frozen=True)
class Edit:
    """Replaces the one occurrence of `old` in the functions of a file of the core, whatever its spacing."""

    file: str
    old: str
    new: str

    @property
    def pattern(self) -> re.Pattern[str]:
        return re.compile(r"\s*".join(map(re.escape, self.old.split())))

    def body(self, source: str) -> tuple[int, int]:
        """Where the body of the function starts and ends."""
        bodies = [it.span("body") for it in FUNCTION.finditer(source)]
        found = [body for body in bodies for _ in self.pattern.finditer(source, *body)]
        if len(found) != 1:
            sys.exit(f"{self.file} has {len(found)} places in functions that read: {self.old}")
        return found[0]

    def apply(self, body: str) -> str:
        return self.pattern.sub(lambda _: self.new, body)


ENDING = "node/owner/values/ending.rs"
LISTING = "node/owner/values/write/listing.rs"

BUGS: dict[str, list[Edit]] = {
    "each-relay-has-its-own-budget": [
        Edit(
            "relay/push/plan.rs",
            "record.forget_old(now_ms, &self.pace);",
            "record.forget_old(now_ms, &self.pace); if record.planner != self.id { record.sent.clear(); }",
        )
    ],
    # A holder gathers its writes as a relay does, so its receipts leave before they are synced.
    "receipt-before-fsync": [
        Edit(
            "node/mod.rs",
            "if commit || !waits {",
            "if commit || self.env.own_journal().is_some() {",
        )
    ],
    "relay-skips-a-statement": [
        Edit(
            "sync/intake.rs",
            "let verdict = journal.offer_statement(rows, &statement)?;",
            """if self.phone.is_none()
                && matches!(&statement.body, Body::Envelope(it) if it.topic.0 == 15)
            { return Ok(Verdict::Known); }
            let verdict = journal.offer_statement(rows, &statement)?;""",
        )
    ],
    "acknowledge-at-two": [
        Edit("journal/settle.rs", "quorum().checked_sub(1)?", "quorum().checked_sub(2)?")
    ],
    # The vote goes with the data folder. The vault's own check is off, so a checker must catch it.
    "forgotten-vote": [
        Edit(
            "node/env/record/marks.rs",
            "self.skip_versions();",
            "self.skip_versions(); self.0.guardian.0.vote = None;",
        ),
        Edit("node/env/record/versions.rs", "&& keeps_vote", ""),
    ],
    "skip-take-over": [
        Edit(
            "node/guardian/closing.rs",
            "self.heard.closings_to_take_over(self.env, journal, epoch.number)? else",
            "self.heard.closings_to_take_over(self.env, journal, epoch.number)?.or(Some(Vec::new())) else",
        )
    ],
    # R3: a guardian's receipts of earlier epochs are not kept.
    "one-receipt-a-guardian": [
        Edit(
            "statement.rs",
            "matches!(self, Self::Vote",
            "matches!(self, Self::Receipt | Self::Vote",
        )
    ],
    # R4: a receipt or closing counts in the epochs before its own.
    "count-later-receipts": [
        Edit("journal/settle.rs", "(mut next, end) = (from,", "(mut next, end) = (0,"),
        Edit(
            "journal/settle.rs",
            "covers[index].join(held)) { return Ok(());",
            "covers[index].join(held)) { next = number + 1; continue;",
        ),
        # R3 would otherwise drop a removed device's heads from those receipts.
        Edit("journal/vouching.rs", "epoch.has_device(head.log.seat)", "true"),
    ],
    # R10: leavers lose their access at the commit.
    "lock-leavers-out": [
        Edit(
            "sync/access.rs",
            f"members(journal).any(|seat| {test}",
            f"journal.epoch.seats().any(|(_, seat)| {test}",
        )
        for test in ("seat.phone()", "is_held_by")
    ],
    # R11: a base is settled as soon as it is stored.
    "base-without-receipts": [
        Edit(
            "journal/runs.rs",
            "let first = segment.run.first;",
            "let first = segment.run.first;"
            "if segment.run.base.is_some() { let closure = self.closure(rows, last)?;"
            "self.root.settled.join(&closure.ancestors); self.news.push(super::News::Settled); }",
        ),
    ],
    # R14: a guardian that lost its data folder signs before it has refetched what it vouched for.
    "sign-while-behind": [
        Edit(
            "node/repair/behind.rs",
            "journal.find_all(&mut self.env.rows, &record.guardian.held)?.is_none()",
            "false",
        )
    ],
    # R13: a copy from between the store's sync and the vault's releases what the vault never held.
    "release-unremembered-words": [
        Edit("node/opening.rs", "self.repairer().unsay(journal, doubt)?;", "let _ = doubt;"),
        Edit("node/env/record/marks.rs", "self.skip_versions();", ""),
    ],
    # R15: a phone that was put back does not look for the seats that it took after the copy.
    "forget-later-seats": [
        Edit("node/env/binding/unbound.rs", "self.unbound.search.days_left > 0", "false")
    ],
    # R13: the store does not get back the commits that a power loss took.
    "log-not-redone": [
        Edit("node/env/binding/log.rs", "|redo| !redo.is_empty()", "|_| false"),
    ],
    # R13: a new secret empties the vault's log while the store still needs it.
    "log-emptied-before-sync": [Edit("node/env/binding/log.rs", "rows.sync()?;", "let _ = rows;")],
    # R13: an entry of the log has the rows, and not what the phone has said.
    "log-forgets-records": [
        Edit(
            "node/env/binding/log.rs",
            "bound.records.extend(decode_all(encoded)",
            "drop(decode_all(encoded)",
        )
    ],
    # R15: a vault that was put back from a file copy keeps its seats.
    "trust-a-copied-vault": [
        Edit(
            "node/env/binding.rs",
            "Copied(blob) => (Zeroizing::new(blob), true)",
            "Copied(blob) => (Zeroizing::new(blob), false)",
        )
    ],
    # R16: statements count toward no bound.
    "uncounted-statements": [Edit("rows.rs", "Shelf, Statement, Tenure", "Shelf, Tenure")],
    # A wake on a phone that is online already counts what its peers showed before it.
    "trust-an-earlier-wake": [
        Edit(
            "node/wakes.rs",
            "self.net.wake_began_ms = Some(",
            "if true { return; } self.net.wake_began_ms = Some(",
        )
    ],
    # What a peer still owed is forgotten when its link is cut.
    "caught-up-after-a-cut": [
        Edit(
            "node/net/outcome.rs",
            "for (peer, cause) in lacks {",
            "lacks.retain(|(peer, cause)| !is_level || *cause != Cause::Unreachable || peer.is_none());"
            "for (peer, cause) in lacks {",
        )
    ],
    "complete-without-the-heads": [
        Edit(
            "journal/vouching/holds.rs",
            "&& self.holds_within(rows, current, extent)?",
            "&& (self.holds_within(rows, current, extent)? || true)",
        )
    ],
    "complete-without-a-quorum": [
        Edit("node/owner/completeness.rs", "proofs.len() < journal.epoch.quorum()", "false"),
        Edit("node/owner/completeness.rs", "journal.epoch.quorum() - 1", "0"),
    ],
    "caught-up-while-metered": [
        Edit(
            "node/net/outcome.rs",
            "for (peer, cause) in lacks {",
            "for (peer, cause) in lacks.into_iter().filter(|it| it.1 != Cause::Metered) {",
        )
    ],
    # A home that was copied while its device was removed shows the values of that time.
    "old-home-shows-old-values": [
        Edit("node/duties.rs", "record.lose_seats();", "if had_seats { record.lose_seats(); }")
    ],
    # `status` shows whatever epoch and roster the data folder has.
    "old-folder-shows-old-roster": [
        Edit(
            "node/repair/behind.rs",
            "record.is_stale() || journal.root.chain < record.chain",
            "false",
        )
    ],
    "wait-ignores-orphans": [Edit("node/status.rs", "orphaned_saves,", "orphaned_saves: 0,")],
    "recoverable-for-ever": [Edit("node/health.rs", "age <= PROOF_AGE_S_MAX", "age < u64::MAX")],
    # Steady time follows the wall clock when that is set forward.
    "waits-by-the-wall-clock": [
        Edit(
            "clock.rs",
            "now.boot.up_ms - self.boot.up_ms",
            "(now.boot.up_ms - self.boot.up_ms).max(now.wall_s.saturating_sub(self.wall_s + 1) * 1000)",
        )
    ],
    # R10: a guardian that gives notice leaves at once.
    "leave-without-notice": [
        Edit(
            "node/guardian/leave.rs",
            "(_, false) => Notice::Keeps,",
            "(_, false) => Notice::Drops,",
        )
    ],
    # R3: the newest receipt replaces one that counts for more.
    "take-back-a-receipt": [
        Edit(
            "journal/statements.rs",
            "let covers = self.vouches_for_all(rows, epoch, statement, held)?;",
            "let covers = !older;",
        )
    ],
    # R9: one guardian's two closings stop the journal.
    "halt-for-one-liar": [
        Edit("journal/liars.rs", "rows.put(&self.liar_key(liar), &())?;", "self.halt();")
    ],
    # R19: the old phone keeps its keys and its seats.
    "both-phones-sign": [
        Edit(
            "node/env/binding/moving.rs",
            "self.blank(Moving::Leaving { to, packed, unlock }, Vec::new(), rng)",
            "self.unbound.moving = Moving::Leaving { to, packed, unlock }; self.is_spent = true; "
            "self.store_vault()",
        ),
        Edit(
            "node/env/binding/moving.rs",
            "self.blank(Moving::Finished { gone, unlock }, Vec::new(), rng)",
            "self.unbound.moving = Moving::Finished { gone, unlock }; self.is_spent = true; "
            "self.store_vault()",
        ),
        Edit("node/mod.rs", "self.env.check_not_moving()?; let mut journal", "let mut journal"),
    ],
    # R19: a copy of a frozen phone can still give the key, though its original may have cancelled.
    "copy-keeps-the-key": [Edit("node/env/binding.rs", "vault = vault.thawed()?;", "")],
    # R19: every parcel of a phone has the same lock.
    "parcels-share-a-key": [
        Edit(
            "node/env/binding/moving.rs",
            "MoveKey(DataKey::generate(rng))",
            "MoveKey(self.local_key().clone())",
        )
    ],
    # R19: the new phone gives its receipt whatever its data folder holds.
    "receipt-without-the-parcel": [
        Edit(
            "node/moving.rs",
            "self.check_whole(receipt.parcel).map(|()| receipt)",
            "Ok(receipt)",
        )
    ],
    # R19: a copy of the new phone takes the same parcel again, seats and all.
    "parcel-taken-twice": [
        Edit("node/env/binding/moving.rs", "is_copy: asking.is_copy", "is_copy: false")
    ],
    # R20: a key's concurrent values are copied one over the other.
    "successor-keeps-one-value": [
        Edit(
            "node/owner/successor/placing.rs",
            "self.pass.own.side(stream)",
            "self.pass.own.side(0 * stream)",
        )
    ],
    # R16: an idle link keeps its place at a full relay for good.
    "never-give-way": [Edit("relay/inbox.rs", "it + SPARE_AFTER_MS <= now_ms", "false")],
    "orphan-comes-back": [
        Edit(
            ENDING,
            "if is_dismissed { &mut ended }",
            "if false { &mut ended }",
        )
    ],
    # R5: of concurrent puts, only the first shows.
    "concurrent-put-vanishes": [
        Edit(ENDING, "Ok((kept, replaced))", "kept.truncate(1); Ok((kept, replaced))")
    ],
    # R5: a write ends what a rename has moved.
    "rename-loses-its-value": [
        Edit("node/owner/values/write/sparing.rs", "spare.filter(|_| is_left)", "None")
    ],
    # R5: a spare counts against every write that ends its value.
    "rename-brings-a-value-back": [
        Edit(
            ENDING,
            "Ok((shown, replaced))",
            "shown.extend(replaced.extract_if(.., |it| spared.contains(&it.head(journal))));"
            "Ok((shown, replaced))",
        ),
    ],
    # R5: a list goes by positions alone.
    "snapshot-passes-for-lost": [
        Edit(
            "node/env/stretches.rs",
            "self.joined(other) == Some(*self)",
            "self.joined(other).is_some() && other.last <= self.last",
        )
    ],
    # R1: only the large values of a batch go into the bulk lane.
    "batch-in-two-lanes": [
        Edit(
            "node/owner/values/write/batch.rs",
            "let plain = owner.encode_write(journal, key, value,",
            "let lane = if value.bytes() > Some(99) { lane } else { Lane::Main };"
            "let plain = owner.encode_write(journal, key, value,",
        )
    ],
    # R1: a batch is one run, but its deletes count before they are acknowledged.
    "batch-settles-in-halves": [
        Edit(
            "node/owner/values/index.rs",
            "if cut.has(newest.place) {",
            'if cut.has(newest.place) || (newest.bytes.is_none() && key.context == "batches") {',
        )
    ],
    "changes-misses-a-removal": [
        Edit("node/owner/values/changes.rs", "token.removal != removal ||", ""),
        Edit("node/owner/values/changes.rs", "[indexed, &live,", "[indexed, indexed,"),
    ],
    "changes-misses-parked-orphans": [
        Edit("node/owner/values/changes.rs", "self.digest_of_parked(journal)?", "0")
    ],
    "discard-drops-a-value": [
        Edit("node/owner/carry/discarding.rs", "puts.len() > 1", "puts.len() > 99")
    ],
    "second-copy-ignored": [
        Edit("node/env/second_copy.rs", "if !has_first && let", "if has_first && let")
    ],
    "parked-saves-stay-hidden": [
        Edit(
            "node/owner/values/parked/orphans.rs",
            "orphans.extend((state == Some(SaveState::Orphaned)).then_some(write));",
            "orphans.extend((state == Some(SaveState::Lost)).then_some(write));",
        )
    ],
    "repair-drops-the-rest": [
        Edit(
            "node/repair/parked.rs",
            "for table in SOURCES.map(",
            "for table in [Table::Spent].map(",
        )
    ],
    "full-journal-refuses-deletes": [
        Edit(
            "node/owner/values/write.rs",
            "let must_fit = matches!(",
            "let must_fit = false && matches!(",
        ),
        Edit("node/owner/values/write.rs", "if is_delete && let", "if false && is_delete && let"),
    ],
    "metered-device-never-checks": [
        Edit(
            "node/owner/space/compact.rs", "&& unchecked.any(|it|", "&& unchecked.any(|it| false &&"
        )
    ],
    # Either of the two rules is enough to keep the identity.
    "objection-ends-with-its-question": [
        Edit("journal/compaction/opposition.rs", "if !waiting.unasked {", "if false {"),
        Edit(
            "node/owner/operations/objections.rs",
            "if (proposal.destroys() || ends_waits) &&",
            "if false && ends_waits &&",
        ),
    ],
    "declined-recovery-traps-phone": [
        Edit(
            "node/seats.rs",
            "Phase::Active => Err(",
            "Phase::Active | Phase::Recovering => Err(",
        )
    ],
    # R17: a device that has said nothing is taken to consent.
    "silence-is-consent": [
        Edit("consent.rs", ".all(|it| it.consents)", ".any(|it| it.consents)"),
    ],
    # R17: a device in a drawer, or one that a thief has seated, counts as a witness.
    "any-device-is-a-witness": [
        Edit("consent.rs", "it.is_established && it.is_used", "it.consents"),
    ],
    # R17: a thief removes the device that would not consent.
    "removal-is-consent": [Edit("consent.rs", "!self.has_lost_device", "true")],
    "deal-ignores-a-silent-guardian": [
        Edit("eligibility.rs", "(!self.has_silence || is_week_over)", "(true || is_week_over)")
    ],
    "deal-skips-a-seal-key": [
        Edit("node/owner/operations/stalled.rs", "since_s + DEAL_PATIENCE_S", "since_s")
    ],
    "whole-without-a-base": [
        Edit("node/owner/whole.rs", "if based == Cut::default() {", "if false {")
    ],
    "invitation-role-unsigned": [
        Edit("token/terms.rs", "&(journal, role, offer)", "&(journal, role == Role::Device, offer)")
    ],
    "acceptance-never-expires": [
        Edit(
            "node/operations.rs",
            "node.env.check_dates(journal, intent.seats())?;",
            "",
        )
    ],
}
CELL_BUGS: dict[str, list[Edit]] = {
    "news-before-the-commit": [
        Edit(
            "relay/mailbox/keeping.rs",
            "stake.post(posts);",
            "posts.into_iter().for_each(|post| post());",
        )
    ],
    "confirm-before-a-twin-has-it": [
        Edit("relay/twins/rounds.rs", "it.given.min(it.taken) >= round", "it.taken >= round")
    ],
    "twin-replies-before-its-sync": [
        Edit(
            "relay/twins/offers.rs",
            "self.unsynced.push(reply);",
            "self.send(super::TwinLane::Rounds, &reply.message());",
        )
    ],
    "any-digest-of-a-twin-ends-the-round": [
        Edit("relay/twins/rounds.rs", "Some(ours) if ours == digest => {", "Some(_) if true => {")
    ],
    "answer-without-the-twins-goods": [
        Edit(
            "relay/twins/rounds.rs",
            "let own = self.disk.certainty_of(id);",
            "let own = self.disk.certainty_of(id);"
            " if open.twins.values().any(|it| it.given >= round) { return Some(Verdict::Current); }",
        )
    ],
    "an-old-disk-is-trusted": [
        Edit("relay/twins/rounds.rs", "own.min(it.certainty)", "own.max(Certainty::Sure)")
    ],
}
BUGS |= CELL_BUGS
# The bugs that only another kind of seed than "honest" can show.
KINDS = {"take-back-a-receipt": "liars", "halt-for-one-liar": "liars", "never-give-way": "narrow"}
KINDS |= {"both-phones-sign": "moves", "parcel-taken-twice": "moves", "copy-keeps-the-key": "moves"}
KINDS |= {"successor-keeps-one-value": "edits"}
KINDS |= {"parcels-share-a-key": "moves", "receipt-without-the-parcel": "moves"}
KINDS |= {"second-copy-ignored": "repairs", "parked-saves-stay-hidden": "repairs"}
KINDS |= {"discard-drops-a-value": "edits"}
KINDS |= {"metered-device-never-checks": "months", "objection-ends-with-its-question": "people"}
KINDS |= {"silence-is-consent": "consent", "any-device-is-a-witness": "consent"}
KINDS |= {"deal-skips-a-seal-key": "people", "invitation-role-unsigned": "people"}
KINDS |= {"acceptance-never-expires": "people", "snapshot-passes-for-lost": "snapshots"}
KINDS |= {name: "batches" for name in BUGS if name.startswith(("batch-", "changes-"))}
KINDS |= {name: "renames" for name in BUGS if name.startswith("rename-")}
KINDS |= {"relay-skips-a-statement": "releases"}
KINDS |= {"each-relay-has-its-own-budget": "pushes"}
KINDS |= dict.fromkeys(CELL_BUGS, "honest --cells")

HOME = "node/env/journal_home.rs"
# These need real files, or an order of wakes that no seed draws, so each has a test that must fail.
TESTED: dict[str, tuple[str, Edit]] = {
    "half-a-batch-is-parked": (
        "keeping_the_orphans_of_a_rename_that_lacks_a_chunk_leaves_the_old_name",
        Edit("node/owner/values/parked/chunks.rs", "save.log.lane != Lane::Bulk", "true"),
    ),
    "ancestors-list-is-dropped": (
        "an_edit_repeats_the_hashes_of_its_ancestors_so_that_a_compaction_can_drop_those",
        Edit(LISTING, "ancestors.into_iter().chain(firm)", "firm"),
    ),
    "pending-list-is-repeated": (
        "a_value_that_only_a_pending_write_has_replaced_never_comes_first",
        Edit(
            LISTING,
            ".chain(firm)",
            ".chain(firm).chain(held.iter().filter(|it| !is_safe(journal, log, it.place)))",
        ),
    ),
    "compaction-forgets-riders": (
        "a_compaction_keeps_a_replaced_write_while_only_its_riders_end_another",
        Edit(
            "node/owner/space/survey/steps.rs",
            "step.has_full_list && !replaced",
            "false && !replaced",
        ),
    ),
    "compaction-takes-a-spare-for-an-end": (
        "a_compaction_keeps_a_replaced_write_while_only_that_ends_a_spared_value",
        Edit(
            "node/owner/space/survey/steps.rs",
            "if self.ends(journal, by,",
            "if by.spares_value(&target.head) || self.ends(journal, by,",
        ),
    ),
    "dropped-fact-is-passed-over": (
        "a_fact_that_a_compaction_has_dropped_has_the_app_read_everything",
        Edit("node/owner/values/changes.rs", "if is_dropped {", "if false {"),
    ),
    "photos-fill-the-quota": (
        "a_note_fits_once_photos_have_filled_the_quota",
        Edit("journal/room/shares.rs", "self.quota_bytes / 32", "0"),
    ),
    "one-receipt-for-all-photos": (
        "a_photo_is_acknowledged_before_its_device_has_fetched_anothers_film",
        Edit("statement.rs", "Self::BulkOf(log.seat)", "Self::Bulk"),
    ),
    "any-list-moves-the-home": (
        "new_apps_do_not_move_the_home_for_devices_either",
        Edit(HOME, "(self.is_ours && config.is_list_signed)", "self.is_ours"),
    ),
    "a-receipt-precedes-the-sync": (
        "a_relay_that_loses_power_as_a_save_is_acknowledged_still_has_it",
        Edit("sync/news.rs", "self.has_statements || self.has_more || self.settles", "false"),
    ),
    "a-guessed-home-counts": (
        "guardians_that_do_not_know_the_home_say_so_until_a_token_names_it",
        Edit(HOME, "Certainty::Guessed => has_device,", "Certainty::Guessed => true,"),
    ),
    "a-device-leaves-its-mailbox": (
        "guardians_keep_the_mailboxes_that_their_ward_has_moved_to",
        Edit("node/net/homes.rs", "len() < MAILBOXES_MAX", "len() > MAILBOXES_MAX"),
    ),
    "an-empty-mailbox-counts": (
        "a_guardian_that_slept_through_the_founding_does_not_take_wiped_relays_for_a_draft",
        Edit("node/net/refill.rs", "&& channel.denied_chain > 0", ""),
    ),
    "any-mailbox-is-filled": (
        "a_lost_mailbox_is_not_taken_for_the_home",
        Edit("node/net/refill.rs", "has_all(it) && self.has_a_say(env, id, it)", "has_all(it)"),
    ),
    "a-silent-spare-is-excused": (
        "a_service_is_not_current_while_a_spare_that_was_named_is_silent",
        Edit("sign_in/look_up.rs", "!has_answered(it))", "false && !has_answered(it))"),
    ),
    "one-mailbox-is-enough": (
        "a_look_up_that_reaches_only_a_mailbox_that_was_cut_off_doubts_it",
        Edit(
            "sign_in/look_up.rs",
            "let epoch = &last.epoch;",
            "let epoch = &last.epoch; if doubts.len() < inquiries.len() { doubts.clear(); }",
        ),
    ),
    "one-word-is-enough": (
        "as_of_is_when_the_last_of_a_quorum_spoke",
        Edit("word.rs", "nth_back(quorum.checked_sub(1)?)", "nth_back(quorum.min(0))"),
    ),
    "a-word-follows-a-closing": (
        "a_guardian_that_has_closed_gives_no_word_for_that_epoch",
        Edit("node/net/words.rs", "record.is_up_to_date_guardian(epoch)", "true"),
    ),
    "a-word-has-one-clock": (
        "a_date_is_too_late_only_if_both_clocks_are_ahead_and_then_counts_for_nothing",
        Edit("word.rs", "wall_s.min(self.wall_s)", "wall_s.max(self.wall_s)"),
    ),
    "a-late-copy-is-not-checked": (
        "a_copy_that_arrives_after_the_last_pass_is_ended_too",
        Edit("node/owner/successor/outdated.rs", "if !copies.is_empty() {", "if false {"),
    ),
    "a-listed-copy-stays": (
        "stale_copies_end_though_no_device_of_the_former_identity_is_left",
        Edit(
            "node/owner/successor/outdated.rs",
            "listed.contains(&name)",
            "false && listed.contains(&name)",
        ),
    ),
    "a-thiefs-delete-ends-a-copy": (
        "a_later_delete_in_the_former_journal_ends_no_copy_unasked",
        Edit("node/owner/successor/outdated.rs", "self.has_uncovered_write(key)?", "false"),
    ),
    "a-copy-goes-before-its-twin": (
        "a_copy_that_stays_unsent_through_a_compaction_brings_back_no_deleted_value",
        Edit("node/owner/successor/twins.rs", "!= own", "== own && false"),
    ),
    "a-version-may-go-back": (
        "a_phone_that_has_seen_a_later_version_notices_a_disk_that_was_put_back",
        Edit("relay/refill/lineage.rs", "seen.version <= it.version", "true"),
    ),
    "a-restore-is-no-loss": (
        "a_relay_notices_a_folder_from_before_its_upgrade_or_its_wipe",
        Edit("relay/refill.rs", "if before.folder != stint.folder {", "if false {"),
    ),
    "time-makes-a-mailbox-current": (
        "a_ward_with_no_quorum_left_fails_its_guardians_wakes_only_for_30_days",
        Edit("relay/refill.rs", "self.open.keys().next_back().copied()", "recent.map(|it| *it.0)"),
    ),
    "a-vault-fits-any-folder": (
        "a_snapshot_of_hard_links_is_a_copy_and_using_it_leaves_the_original_alone",
        Edit("../../kinfold/src/vault/mod.rs", "|mark| folder.made(mark)", "|_| true"),
    ),
    "torn-record-replaced-unsynced": (
        "a_commit_over_a_torn_record_is_synced",
        Edit("../../kinfold/src/store/log.rs", "let fits = self.is_end_clear &&", "let fits ="),
    ),
    "revocation-takes-one-address": (
        "a_revocation_goes_to_all_of_a_relays_addresses_at_once_and_none_is_remembered",
        Edit(
            "node/net/errands.rs",
            "peers.insert(relay.clone());",
            "peers.retain(|it: &Contact| it.key != relay.key); peers.insert(relay.clone());",
        ),
    ),
    "object-named-without-its-note": (
        "a_writer_that_stalls_while_its_object_is_collected_does_not_name_that",
        Edit("relay/objects/haul.rs", "if !ledger.is_writing(journal, name) {", "if false {"),
    ),
    "upload-named-without-its-note": (
        "an_upload_to_a_cell_names_no_object_that_was_collected_meanwhile",
        Edit("relay/objects/upload.rs", "self.ledger.has(object)", "true"),
    ),
}
BUGS |= {name: [edit] for name, (_, edit) in TESTED.items()}
SUITES = ["node", "disk", "sockets"]
# A test also stands in for the seeds if none of the first 500 shows a bug.
TESTS = {name: test for name, (test, _) in TESTED.items()} | {
    "one-receipt-a-guardian": "a_save_that_too_few_closings_name_stays_acknowledged",
    "count-later-receipts": "a_leavers_receipt_makes_no_quorum_with_those_of_the_next_epoch",
    "lock-leavers-out": "a_metered_guardian_or_leaver_fetches_for_a_late_closing",
    "sign-while-behind": "a_guardian_that_lacks_what_exists_nowhere_is_seated_afresh",
    "uncounted-statements": "an_identity_whose_guardians_approve_everything_stays_within",
    "orphan-comes-back": "what_a_write_replaced_stays_replaced_when_its_author_adopts_it_later",
    "full-journal-refuses-deletes": "a_delete_in_a_full_journal_replaces_the_pending_value",
    "removal-is-consent": "two_devices_that_are_left_after_a_removal_do_not_end_the_waits",
}


def copy_source(to: Path) -> None:
    shutil.rmtree(to, ignore_errors=True)
    listed = subprocess.run(
        ["git", "ls-files", "-z"], cwd=ROOT, check=True, capture_output=True, text=True
    )
    for name in filter(None, listed.stdout.split("\0")):
        (to / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, to / name)


def planted(bugs: dict[str, list[Edit]]) -> dict[str, str]:
    """The changed files. Each edited function starts with a faulty twin of its body for each bug."""
    files = {edit.file for edits in bugs.values() for edit in edits}
    sources = {file: (ROOT / CORE / file).read_text() for file in files}
    twins: dict[tuple[int, str, str], str] = {}
    for name, edits in bugs.items():
        for edit in edits:
            start, end = edit.body(sources[edit.file])
            place = (start, edit.file, name)
            twins[place] = edit.apply(twins.get(place, sources[edit.file][start:end]))
    for (start, file, name), body in sorted(twins.items(), reverse=True):
        twin = TWIN.format(name=name, body=body)
        sources[file] = sources[file][:start] + twin + sources[file][start:]
    return sources


def build(copy: Path) -> dict[str, str]:
    """The paths of the program and of the tests, by the names of their targets."""
    command = "cargo build --locked --quiet --workspace --bin kinfold"
    command += "".join(f" --test {suite}" for suite in SUITES)
    built = subprocess.run(
        [*command.split(), "--message-format=json-render-diagnostics"],
        cwd=copy,
        env=os.environ | {"CARGO_TARGET_DIR": str(TARGET)},
        capture_output=True,
        check=False,
        text=True,
    )
    if built.returncode:
        sys.exit(built.stderr)
    made = map(json.loads, built.stdout.splitlines())
    return {it["target"]["name"]: it["executable"] for it in made if it.get("executable")}


@contextmanager
def failures(command: list[str], bug: str) -> Iterator[Iterator[str]]:
    """Runs seeds or tests with a bug switched on, and gives the line about each that fails."""
    with subprocess.Popen(
        command,
        cwd=(ROOT / CORE).parent,
        env=os.environ | {"PLANTED_BUG": bug},
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    ) as run:
        try:
            yield (it.strip() for it in run.stdout or [] if FAILURE.match(it))
        finally:
            run.kill()


def catch(bug: str, command: list[str], cases: str) -> str | None:
    """The first failure of a seed or test that passes without the bug."""
    with failures([*command, cases], bug) as lines:
        for line in lines:
            with failures([*command, line.split()[1].rstrip(":")], "") as unplanted:
                if not (other := next(unplanted, None)):
                    return line
            print(f"this fails without any planted bug too: {other[:140]}", file=sys.stderr)
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", metavar="BUG", help=f"default: {', '.join(BUGS)}")
    parser.add_argument("--seeds", default="0..5000", help="the seeds to try")
    parser.add_argument("--threads", default=str(os.cpu_count()), help="default: one for each core")
    parser.add_argument("--dry-run", action="store_true", help="only check that each still fits")
    args = parser.parse_args()
    if unknown := set(args.bugs) - BUGS.keys():
        parser.error(f"there is no bug {', '.join(sorted(unknown))}")
    sources = planted(BUGS)
    if args.dry_run:
        return 0

    copy_source(COPY)
    for file, source in sources.items():
        (COPY / CORE / file).write_text(source)
    programs = build(COPY)
    hostile = [programs["kinfold"], "fleet", "hostile", "--threads", args.threads]
    missed = 0
    for name in args.bugs or BUGS:
        if test := TESTS.get(name):
            failure = next(filter(None, (catch(name, [programs[it]], test) for it in SUITES)), None)
        else:
            kind = KINDS.get(name, "honest").split()
            failure = catch(name, [*hostile, "--kind", *kind, "--seeds"], args.seeds)
        missed += failure is None
        print(f"{name}: {(failure or 'NOT CAUGHT')[:140]}", flush=True)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
