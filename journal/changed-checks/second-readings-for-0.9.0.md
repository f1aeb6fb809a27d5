# A second reading of the checks that changed after dc095701

A reader who wrote none of the changes (a model) read them on an earlier build of 0.9.0. Nothing was built or run, so each verdict is from the text alone.

## Looser

The worst come first.

| Check | What would now pass | How to mend it |
| --- | --- | --- |
| The record check's `health` | "Recoverable" on the word of a full guardian that lacks acknowledged data. That is [the very bug](../bugs/full-guardian-counted-without-the-data.md) to which this check led. One test of two histories stands in. | Excuse a full guardian only if nothing was acknowledged after its last sync that caught up. |
| The simulator's calm, with all relays down | Any stall that a week cures: of a save, a rotation or views that differ, and again in each wait. The rule delays only closings that drop a key. | Grant the week only while such a proposal is open, and once in a calm, since it counts from the last word. |
| `storms.rs`, after seed 560 (the test itself is new) | Any stale orphan of a value that was replaced after the opening steps, which is most of each history. `early` is even taken up to 11 steps before the first successor. A failing seed led to a weaker demand. | Excuse only a value that one device set aside while another copied it. Keep seed 560 as an expected failure, with a known issue. |
| `sockets/sign_in.rs`: the removal through a spare | A look-up over sockets that ignores a spare's longer chain: a mailbox now always has the removal. Nor does this test demand that the removal waits, as its note says. The doubts went from exactly 2 to any. | Assert that the removal is not done while both relays are down. Let the words lapse, and keep the old assertions. |
| The record check's exit codes | Code 8 from any command after a disk fault, though only a save may give it. And a save that exits with 1 may still show, though the note says that it must be absent. | Allow 8 only of commands that save. Count a single save that exits with 1 for its disk as refused. |
| `agreement/upgrades.rs`: `KEEPS_SOUND` | A sound folder loses its commit if it fetched a fact late. The old model refuted just that. It is a declared trade for a stricter `COVERS`, but no test shows the stall any more. | Keep the old property as an expected failure. |
| The simulator's `seen` | It takes a phone's `Lost` on trust, and nothing else in the simulator checks that state. A wrong `Lost` excuses a replaced value that returns. | Require that a fault has harmed that phone's disk since the save. |
| `a_delete_dismisses_a_lost_save_that_comes_back_without_the_later_ones`, with 40 sittings | The lost save never comes back, so that nothing is dismissed. The assertion is skipped, and not replaced. | Assert that the second device holds the save, and its state. |
| `no_mailbox_is_current_while_a_spare_is_silent`, `spareless-phone-hides-removal`, and the dropped planted bug `a-silent-spare-is-excused` | In these, a look-up that ignores a silent spare: the mailboxes are now doubted for want of a quorum anyway. Two unchanged tests still catch it. | Plant the bug again, for `a_service_is_not_current_while_a_spare_that_was_named_is_silent`. |
| `whoever_deletes_their_identity_still_guards_their_wards` | Leftovers as large as the ward's whole journal, for a row of 12 bytes. Declared. | A bound of 20,012. |

## The rest

- **Stricter:** `convergence.rs`, `repairs/seeded.rs`, `service/crowd.rs`, the simulator's small quota and `months`, `COVERS` in `upgrades.rs`, the model of stretches, `a_deleted_value_that_no_mark_names_stays_gone`, `errors-name-what-is-unknown`, the recoveries past a film, the proof after a copy's report, and the former known issues that must now pass.
- **Stricter, and not declared:** `succession/duties.rs`, the set-up of the orphaned copy in `accounts.rs`, 100 restarts for 60, `full-disk-stops-stale-export`, the dead token in `pushes.rs`, and the vault test of the Python bindings.
- **As strict, for a rule that changed on purpose:** the model `look_ups.rs` and its other planted bugs, the other tests of signing in, `refilled-mailbox-never-home-again`, the simulator's `words`, the survival model, the dead spare, the final yes, the 40 lost sittings, the sector that comes back, the failing vault, the transcripts, and `storms.rs` after seed 1005.
- **As strict, with another set-up:** the tests of room and their model, `behind/keys.rs`, `discards.rs`, `removals.rs`, closings by epoch in `unsaid.rs`, `third-old-mark-overtakes-second`, and the cases that moved.
- **As strict, and not declared:**
  - `.ci/run` runs the same steps, some side by side, and each failure still fails it. The cases that mypy skips were skipped before they moved.
  - `imports.rs` expects `Incomplete` of a relay that has lost a photo. `keep_orphans` calls `last_orphan`. Puppets ignore the two new messages.
  - The service's tests have `primary_start_timeout: 0`, as the packaged file does.
- **Deleted, and not declared:** the cases `dead-token-reported-as-held` and `one-phone-hides-anothers-question`. Neither could fail CI. But the second bug now has no check on the real programs, so its case belongs in `tools/cases`.

## How each ended

The case `one-phone-hides-anothers-question` is back.

| Check | Now |
| --- | --- |
| `storms.rs` | The exemption is gone. Seed 560 has drawn another history since, so a test of its own shows that known issue. |
| `sockets/sign_in.rs` | The removal must stay proposed through four rounds of wakes with both relays down. Its mailbox is then put back, so only the spare has it. The doubts are exactly 2. |
| `KEEPS_SOUND` | The old property is an expected failure. The earlier rule must still keep it. |
| The simulator's `seen` | A phone may call only its own save `Lost`, and only after a fault of its disk. 940 seeds of seven kinds pass. |
| The delete after 40 sittings | The second device must hold the lost save, as an orphan that no read shows. |
| `a-silent-spare-is-excused` | It is planted again. |
| `whoever_deletes_their_identity_still_guards_their_wards` | Its bound is 20,012. |
| The record check's exit codes | Only a command that saves may give 8. A put or delete that gives 1 must never show, unless it says that it is lost or an orphan. `--doctor` plants both lies. |
| Its `health`, and the simulator's week | [Both exemptions are gone](two-exemptions-removed.md). |
