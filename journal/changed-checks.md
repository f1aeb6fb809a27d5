# Tests and checkers that changed since 6a26ea1

A model that wrote none of these changes read them, without running them, at commit b0eb3da.

| Test or checker | Change | Verdict and reason |
| --- | --- | --- |
| `disk/depot_crash.rs`, and through it `tools/check_power_loss.py` | The writer reports a round after `tidy`, which is the old `sync`. | **Weaker without good reason.** A relay now confirms uploads after the new `sync` alone, and no kill or power loss is tried after that. In `write_round`, call `tidy` first and end with `sync`. |
| `node/convergence.rs` | A new storm wipes a device and a guardian. It leaves that guardian out of the comparison if the owner sees `DataLost`. | As strict for the old storms, which cannot reach the exemption. The new storm takes the product's word: it does not check that a fact is really gone, so a false `DataLost` would pass. |
| `hostile/check/words.rs` | A closing need not name what its guardian vouched for of a seat that ended before its epoch. It must now name, not just hold, what a quorum of the last epoch's closings name. | Weaker in the first part, rightly. Such a receipt acknowledges nothing from that epoch on, and naming it settled a thief's write (P63). The second part is stricter, and covers every fact that was acknowledged earlier. |
| `hostile/moving.rs` | A new phone whose vault was put back may make another request. | Weaker, rightly. Repeating the old request cost every seat. No other fault is excused, and the first request's parcel must still open. |
| `hostile/check/wakes.rs`, `hostile/trial.rs` | A relay's restart no longer excuses a false "caught up". | Stricter. |
| `scale/storm.rs`, `benches/relay/` | No pause for a relay to sync before it is killed. | Stricter. |
| `disk/vault.rs`, `store_in_format_1` | 60 ms pass between the file's birth and its write. | Weaker, rightly, though it is a change of timing. The old file cannot be told from a copy on the same inode, which must not sign (P26). A sound vault in that state now loses its seats, and no test shows that cost. |
| `disk/vault.rs`, `damage_never_passes_an_older_blob_as_current` | It builds 0.6.0's layout by hand. The truncation has moved to a new test. | Stricter. The same flips give the same answers, and one damaged half must now cost nothing. |
| `node/disks.rs`, an old copy of a device | The save before any sync must be `busy`, and is made after a wake. | Weaker, rightly. That save could undo an edit or use a removed phone's key. `a_cloned_device_forks_its_log_and_both_branches_survive` is unchanged, and checks P23 for a copy that can still write. |
| `node/bounds.rs`, a wiped device | Its save must be `busy`, and then `full`. | Weaker, rightly: it demanded a save past the quota. `space/full.rs` checks that a wiped device catches up in an overfull journal. |
| `scripts/old-disks.jsonl` and its expectations | The save at the restore, line 26, need not be done. The same save must be done later. | Weaker, rightly, for the same reason as `node/disks.rs`. The other lines are only renumbered. Line 26 is in neither list. |
| `node/years.rs`, `node/life.rs` | Both quartiles of a wake's bytes take the place of the median. | Weaker at one point, rightly. Half of all wakes carry a large value, so the median jumps between two sizes. The bound, the workload and the mean stay, and each size now has a check. |
| `fuzzing/story/compactions.rs`, chunks without a value | A removed device's chunks must stay, and the device's own are not counted as reclaimable. | Weaker on space, rightly. The old test demanded the dropping of chunks whose value could still settle. |
| `fuzzing/story/compactions.rs`, a thief's compaction | Its steps have moved into functions. | As strict. |
| `node/disks.rs` and `cli/old_disks.rs`, a guardian that is put back | With its own vault, the first recovery must commit and the rival be refused. | Stricter. The rival had only to wait. With a stale vault they expect what they did. |
| `node/revocations.rs` | Delivery goes on once a day after the 30 days. | Stricter. The old end of delivery was a bug (P65), and each wake is now checked. |
| `node/upkeep.rs` | The old prefix may stay until the repair has its missing fact. | As strict. The old assertion follows the sync. Before it, the old one demanded that sound rows be deleted. |
| `models/survival`, `models/room.rs` | Closings name what production code names, with one more trap. The thief also fills spare logs. | Stricter. |
| `disk/damage.rs` | Damage to one file of the log must give the newest state. | Stricter. The old allowance remains only for damage to both files. |
| `disk/depot.rs`, `benches/depot.rs` | `sync` is now `tidy`. | As strict. It is the same code under a new name. |
| `cli/local.rs` | A `put` that waits for input must block nobody. `down` goes through a link. | As strict. The check of the "busy" message has moved to the test of pipelines. |
| `cli/changes.rs` | A cancel with nothing waiting must succeed, where it was `invalid`. | As strict. Refusing it lost real cancels (P81), and the later deletion must still begin. |
| `cli/data.rs` | One more orphan, in another context. | Stricter. |
| `kinfold-cli/src/input.rs` | The sample token has 64 characters, not 32. | Weaker, rightly. The old sample was shorter than any token. |
| `relay/admission.rs` | A loopback relay with an operator needs passes. A bad line is named, and the others count. | Stricter. |
| `sockets/relays.rs`, and the cases list-lost-in-move, moved-relay-new-app-ignored, moved-relays-strand-recovery and wrong-address-in-list-strands-phones | The relays set `admission = "open"`. | As strict. That was their default, and the assertions are the same. |
| The case former-mailbox-outlives-deletion | The same setting, and the 33 days pass for the relays too. | Weaker, rightly: only the phones' clocks had moved. It does not try a list that changes while the deletion waits, where the mailbox outlasts the end. |
| The case discarded-orphan-comes-back | Its set-up names both values in `--replaces`. | As strict. `get` now names only the value that it prints (P99), and the assertions are the same. |
| `bindings/python/test_bindings.py` | The vault throws three more kinds of exception. | Stricter. |
| `tools/planted_bugs.py` | Four edits follow code that has moved. | As strict. They plant the same bugs. |
| `.ci/run` | `mypy` leaves out the new cases of known issues. `shellcheck` and those cases are added. | Stricter. No file that was checked is left out. |
| The snapshot of messages | The protocol's version is 4. | As strict. No other byte differs. |
| `cli/bounds.rs`, `destination/mod.rs`, `agreement/`, `node/deletion.rs`, `disk/import.rs`, `formats/nodes.rs`, `fuzzing/secrets.rs`, the fuzz target for settings, `benches/ten_years.rs`, `bindings/build`, `bindings/run` | New signatures, visibility and shared functions. | As strict. No input or assertion differs. |

Since then, the writer in `depot_crash.rs` ends with a bare `sync`, as its row asks. [what-the-simulator-missed.md](what-the-simulator-missed.md) has the later changes to `convergence.rs` and to `fleet hostile`.

## The expected failure of a stripped rival (L3)

Commit ccf5cc9 replaced `known_issue_a_replica_that_lacks_a_releases_head_takes_its_rival_without_a_body`. A model that did not write that change read it, and ran the new test of a guardian.

**Verdict: as strict for a guardian, and a little weaker for other replicas.** The old test demanded that one replica ends with the rival's body. Its successor in `refusals.rs` shows only that the gap is found, and that a relay
reports damage. `a_guardian_vouches_for_no_stripped_rival_and_fetches_its_body` makes the old demand of a whole node. It also demands that the guardian gives no receipt meanwhile, and that the owner reads the value.
Neither test follows a device, a friend or a mailbox until it has the body again. None of those vouches for a fact.

## The simulator's allowances, and three later changes

A model that wrote none of these read them against the promises. [what-the-simulator-missed.md](what-the-simulator-missed.md) describes the first five.

| Check | Verdict and reason |
| --- | --- |
| `wakes`: no peer need have a large orphan | Sound. No guardian can acknowledge it, `orphaned_saves` says that it is not safe (P116), and its loss is reported. Small orphans must still be sent. |
| `durable`: a base may be taken back | Sound. A base holds no data. Only a single one may go, from a device, in a small quota, and only if no quorum has ever held it. |
| `wakes`: a full phone catches up without orphans | **It hides a breach of the letter of P117,** since a peer is known to hold more. No save is at risk, and otherwise each wake would fail for good. The cause is the known issue uploaded-orphans-keep-their-room, whose words in the README now say so. It is also wider than the product's rule: it asks that the seat has ended and that no quorum holds the fact now, not that a base has left it out. |
| `waits`: a revoked guardian's notice | Sound. 0.6.0 did the same, and a revoked seat counts for nothing (P65). The 30 days of P75 are still required, counted from the call that revokes it. |
| `people`: guardians share the wake of a cancel if a relay has rot | **It hid a real limit of P81,** now a [known issue](destroy-only-on-consent.md). It was also too wide, since one sound mailbox must do (P124). It now applies only if both mailboxes, or the only one, can have rot. |
| 917e63d, `a_recovered_or_added_device_has_seal_keys_after_one_wake_of_a_quorum` | Weaker, rightly. An added device now gets the wake that a recovered one had. Nothing promises a deal without it, and the shortcut gave guardians shares that they could not open. A new test shows that. |
| 917e63d, the deal and a sleeping guardian's old vault | As strict, but now an expected failure, so P66 is broken for that guardian. The README says so. It must fail with that one message, and only after all shares have been checked. |
| 1848374, `cancelling.kt` (read, not run) | As strict on loss, and it tries one more way to lose an event. The event may now reach a later call, and must come exactly once. An app that is cancelled after it has handled an event gets that twice, which the manual says and no promise forbids. |

## Commits 0f00930, 9a724ea, 255c89f, 1e1023f and f7c8b48

A model that wrote none of these changes read them, and ran the tests that it made strict again.

| Test or checker | Change | Verdict and reason |
| --- | --- | --- |
| `cli/recovering.rs`, `restores` | Each `sync` was repeated after any `busy`. | **Weaker without good reason, and strict again.** A guardian's first `sync` may fail only because a wiped relay is out of date, and every later one must succeed. |
| `cli/old_disks.rs`, `put_back` | Any phone's `sync` may say that a relay is out of date. | Weaker, rightly. Both relays were wiped, and only two sound guardians wake. The assertions on the rival are the same. |
| `node/repairs.rs`, `whichever_rows_are_hit_no_sound_one_vanishes` | Three guardians meet the victim, and not one. | **Weaker than needed, and strict again.** Only saving again needs a quorum. The victim must hold all its facts and be active after meeting one. |
| `node/wakes.rs`, `sockets/passes.rs` | A mailbox that is being filled is named as `Refilling`. | Stricter. Each demands the exact causes, and the second also what the relay holds. |
| `hostile/check/wakes.rs` | What a relay showed before it was emptied is still owed. | Stricter. |
| `node/agreement/changes.rs` | The known issue is a plain test. Asking again is tried after a meeting with two guardians. | Stricter. With three the first recovery now ends, and the test checks that it has not. |
| `node/convergence.rs`, `hostile/calm.rs`, `check/durable.rs`, `check/shows.rs`, `trial.rs` | Fewer excuses, and new checks. | Stricter. |
| `hostile/deletion.rs` | Three months in place of up to eight, with no phone switched off in them. | Stricter in time, and rightly weaker in faults: time switched off counts for no wait (P70). Reboots before the calm stay. |
| `relay/tests.rs`, `tests/hostile.rs` | A hook for a new test, and a shared function. | As strict. |

The three reports that [recovery-room-counted-twice.md](bugs/recovery-room-counted-twice.md) calls no bugs break no promise, going by its account. Their seeds were not run again.

- The missing put was replaced by the same device's later put of that key, as R5 says.
- Saves that pass the quota together are durable and shown as pending. P50 cannot bind a device to refuse for saves that it has not heard of.
- With every holder wiped and the last relay stopped, `busy` is the answer that P21 demands.

## From 28c1944 to aed422e

A model that wrote none of these changes read them.

| Test or checker | Change | Verdict and reason |
| --- | --- | --- |
| 0f8ed3a, three tests in `sockets/passes.rs` | The owner's wake says `Refilling` where it said nothing. | The old ones were wrong: an only device may itself have been replaced. Each still demands the exact causes, and `refill` that the third guardian ends it. |
| 0f8ed3a, `all_devices_together…` and `a_device_that_a_recovery_has_replaced…` | Devices end no refill. | Stricter on what counts as evidence. The sleeping device must still get the save. |
| 0f8ed3a, `a_relay_with_no_room_for_the_end…` | Metered guardians keep a photo on the relay, and not a full friend. | As strict. A full member no longer stops the forgetting, and the test still checks that the relay has the photo before the end. |
| `hostile/check/wakes.rs` | A full phone is excused an orphan only with its base, and only if a device or friend shows it. | Stricter. |
| 573cb0e and 3db4fb9, `hostile/trial.rs` | A small orphan of a full journal need not be sent. | Weaker, rightly (R16): it is shown as orphaned, and not as pending. 573cb0e was too wide, and 3db4fb9 asks for the base, also of large orphans. |
| `hostile/trial.rs`, `base_taken_back` | From 00e85df. | **Too wide, and narrowed.** The device must hold another base of the same seat. A peer must also have told it `full`. |
| `hostile/people.rs` | A device's user cancels what waits before a story. | As strict. The calm has already failed any call that waits without a reason, and the cancel must end. |
| `tests/hostile.rs`, `hold` | Up to 200 more seeds may run until each rare move is made. | As strict on promises: the same seeds run, and each further one must pass. Weaker on how often a move is made, which is no promise. |
| b676007, the dealer's expected failure | Now `a_thief_who_has_dealt_reads_nothing_after_a_recovery`. | Stricter. It tries to decrypt a real save, and first shows that this works while the thief has its seat. |
| 71ff6a9, copies amid a repair in `node/upkeep.rs` | The relay goes back with the phone in each round. | The old one was wrong: it put back a vault that the relay could prove stale (R15). The rows, crashes and assertion are the same. |
| 731df12, `objection-ends-with-its-question` | It takes out two rules, and not one. | Weaker, rightly, since either rule keeps the identity. With only the first taken out, `no_end_of_a_seat_takes_an_objection_with_it` fails, which was run. |
| The case revoked-receipt-acknowledges (read, not run) | One `sync` may exit with 5. | Rightly, since the relays were wiped. Both assertions are the same. Its control needs no such excuse. |
| `story/stalls.rs`, `story/compactions.rs`, `node/forgetting.rs`, `windows/progress.rs` | Expected failures are plain tests. | Stricter. The test of two crawling uploads has moved to `windows/uploads.rs` with its assertions. |
| `agreement/changes.rs`, `space/full.rs` | The vouching guardian must hold the base. Full phones must hold the same facts. | Stricter. The old bound on a guardian's bytes now has its own test, for an orphan that only a device offers. |
| `node/space.rs`, `agreement/closings.rs`, `wakes/passes.rs`, `net/tests.rs`, `cli/pipes.rs`, `models/objections.rs` | A survey's step is seen by its rows' bytes. Shared set-up, and more cases. | As strict. |
| 62a686d, `hostile/months.rs` | 30 more days if the relays are small and none holds a fact. | Undone since: a mailbox that holds no such journal now counts as heard, so the product meets the old limit. The seed stays as a test. |
| 9f2691b, `repairs/returning.rs` | Two expected failures are plain tests. | Stricter. |
| 9f2691b, `repairs/seeded.rs` | Any orphan counted as the report of a lost save. | **Too wide, and narrowed.** Its device must list that very save as an orphan. |
| 695bcbd, `an_empty_mailbox_cannot_tell_a_phone_that_it_is_only_invited` | A phone that never had a seat now catches up on empty mailboxes. | **Weaker, and the old one was not shown wrong.** That phone holds no data and gets no save wrong, but its `sync` succeeds without evidence. Phones that had a seat are checked as before. |
| 695bcbd, `nor_is_one_that_was_paused` and `a_ward_with_no_quorum_left…` | The relay notices the pause itself. Both relays are wiped, and not one with the other down. | The first is stricter. The second keeps its 30 days, but no longer tries a relay that stays down. |
| 1aa9bd7 and d2e7288, `repairs/seeded.rs` (a further reader, who also ran it) | The narrowing of that check, and `play` split from `tell`. | Stricter. A listed orphan implies `orphaned_saves > 0`, which was asserted over 7,000 stories, so all that the new check excuses the old one did. Seeds, steps and the other checks are the same. As before, one lost fact excuses each save of that device that may have been hit. |

## The last changes before 0.7.0

A model that wrote none of these changes read them. They are those from daa0dbc on, and three earlier ones.

| Test or checker | Change | Verdict and reason |
| --- | --- | --- |
| `repairs/seeded.rs`, joined runs | A hit excused the earlier saves that had no row of their own. | **Too wide, and narrowed.** That was a guess, which a hit on a chunk also set off. Now the run is decoded, and only its own saves are excused. 2,000 stories pass. |
| `repairs/seeded.rs`, three stories | As a plain test, it no longer checked them after further saves. | **Strict again.** |
| `a_copy_replaces_a_value_that_both_devices_lost…` | The second device saves before the others wake. | **Both orders run again.** The old demand of the conditional save was wrong: the copy is there by then, so it must be a conflict. |
| `repairs/remainders.rs` | The case with no damage but to the runs was dropped. | **Strict again.** |
| `a_ward_with_no_quorum_left…` | It no longer tried a relay that stays down. | **That has a test again.** The old one wrongly let a restart cost nothing, though a save may have gone through the other relay. The new one demands 30 days from the last restart. |
| `upkeep.rs`, `a_long_repair_goes_on…` | It expects one more fact, the marker of the loss. | As strict. The counts are still exact. |
| `commands/pipes.rs` | Ages of 0 and 3 s became 100 ms and 3 s. | As strict. A failed `get` now ends 100 ms later, so both mean its end. Age 0 is a new case. |
| `sockets/waits.rs` | The guardian stays online until its yes is timed. | The old one was wrong, since it raced with R12. Both bounds are the same, and the lower one has gained a round trip of slack. |
| `unheard_cancels.rs` | Without a mailbox, a deletion ends 7 days late, and not 30. | **Weaker for a cancel, since R17 is.** The 30 days were never released, and were not shown wrong. The test holds the new rule to the day, and also with one silent mailbox of two. |
| `wakes/vouching.rs`, unused acceptances | Their wakes fail until the founder's first, or for 30 days. | The old ones were wrong: they demanded "caught up" of a phone that may have a seat. The causes and days are exact. |
| `wakes/vouching.rs`, moved journals | Only the phone's own operator retires a relay, and the case of a phone with no operator was dropped. | The first is stricter. **The second is tried again.** |
| `models/objections.rs` | An old key is heard until `HEARD_SEATS_MAX` later seats, and not one. | The old bound lost cancels. The new one is checked, and the model has lost its excuse. |
| `hostile/trial.rs`, `agreement/bases.rs`, `wakes/refills.rs`, `story/wraps.rs`, `cli/damage.rs` | Fewer excuses, and `busy` in place of no value. | Stricter. The simulator has no new excuse. |
| `relay/tests.rs`, `admission.rs`, `unsaid.rs`, `addresses.rs`, `revocations.rs`, `disk/vault.rs` | Steady time for wall time, and shared set-up. | As strict. |
| Eight cases of `known-issues/` | Removed as cured. | Rightly. Each was run again, and passes. |
| `a_scrub_ends_although_the_disk_takes_no_repair` | New. | With the fix of ef31d06 undone, the scrub hangs. The test now fails on that, where it would have hung too. |

## A restore that the simulator took for no fault

`honest` seed 4815, at ae4fb01, failed with "with no fault, it lost" six facts, at the moment when the story put that phone's data folder back. The story told the checker of the fault, then changed whether the phone was
online, which made it sync, and only then struck. So the checker took the older folder for a later loss. It is now also told at the stroke, for wipes and restores. Any loss between two syncs with no such fault still fails.
