# A second reading of the checks that changed since 0c5a6e4

A model that wrote none of the changes read them at commit 733d46c. It read the difference of each test, checker and case that existed before, and not just the lists
beside this file. It did not read the benchmarks or the checks that are wholly new, and it ran no case on the real programs.

## Weaker without good reason, and strict again

Most have one cause. A wait now ends only if every device consents. So a test in which a device sleeps keeps its data for that reason alone, and no longer shows what its name says.
Several of these tests had not been edited at all. The product passes each stricter form.

| Check | What it had stopped showing | Now |
| --- | --- | --- |
| Six tests in `cancels.rs`, three helpers or tests in `unheard_cancels.rs`, `a_cancel_by_an_old_key_holds…` and `an_objection_holds_although_a_thiefs_rotation…` | That guardians hear a sleeping device's no. | They say a second yes, and the no must still hold. Six of the tests fail if a guardian ignores objections. |
| `no_release_passes_a_recovery_that_is_in_its_waiting_period` | Anything: its lone device no longer proposes a release. | It has two devices. It fails if guardians do not wait for the recovery. |
| `setting_the_clocks_ends_no_leavers_wait_and_no_compaction` | That a clock ends no compaction. The second device slept until the wait was over. | That device also wakes an hour before. |
| `after_a_theft_the_wait_starts_again…` | That the wait lasts. The yeses came before the device had a reason to ask. | It has that reason a day earlier. |
| `a_device_that_a_thiefs_fact_keeps_from_checking…` | That the failed check holds the release back. No app was used. | Both are used. |
| `a_notice_does_not_start_on_a_phone_that_has_lost_its_links` | Anything: a plain notice never drops the copy. | It is `a_guardian_that_has_lost_its_links_drops_no_copy_before_it_can_say_so`. |
| `agreement/moves.rs`, "the move can end" | That a move can arrive, since a cancel counted as its end. | Unless a phone was lost or put back, it must also end with no cancel. |
| `agreement/moves.rs`, wider bounds | Three requests and two statements. | That run is back, with two parcels: 1,459,098 states. With three parcels as well, it did not end in three minutes. |
| `repairs/seeded.rs` | Any save could be an orphan, even in a story without a loss. | An orphan needs a story in which some save may be lost. That is still loose: it need not be an ancestor. |
| `a_large_value_that_is_kept_twice_around_a_restore…` | That the value shows at all. | It must. |

## Weaker, as a rule demands

| Check | Change | Reason |
| --- | --- | --- |
| Tests of a cancel in a mailbox that is lost or has left the list | They hold by the missing consent. A second yes could overrule that cancel. | R17 and R18 no longer read former mailboxes. |
| `models/objections.rs` | An objection may be dropped after two new keys and a guardian change. The authors' list does not name this exemption. | The 64 kept seats are gone. That device's consent is still missing, which the model checks. |
| `after_two_recoveries_in_a_row…` | The question names the device, but need not show its cancel. | Only this generation's objections are kept. |
| Tests and cases that free space or delete | They add a use of the app, a consent or a second yes. The outcomes are the same. | R17 and R18. |
| Tests and cases in which a guardian sleeps through a deal | A week passes, or the guardian wakes once. In `wait-skipped-by-stale-guardian` the stale guardians have now seen the proposal. | A deal waits for all. `a_guardian_that_has_not_heard_of_a_waiting_period_keeps_to_it` still has some that saw nothing. |
| The simulator's calm | Up to 16 more days and 48 more rounds, if a guardian has failed and a deal seems open. It takes any queued operation at the head for a deal. | The same rule. A stall that lasts still fails. |
| The simulator's `months` | It takes the product's word on whether space comes back unasked. | Either way every value must go, and its test demands one seed that needed no yes. |
| The simulator's `one_signer` | The old phone may have the seat after its cancel. | R19. The two phones are compared after each call. |
| `tests/node/repairs` | A save behind a lost one must be an orphan and then kept, where it had to return by itself. Parked rows may stay until a compaction. | R14. |
| `space/full.rs` | A larger film, and `facts` in place of `bytes`. | A quota of orphans no longer counts. |
| `promise_check/check.py` | A repair's copy counts as its put. | Only for programs up to 0.7.0. |
| `an_opening_waits_for_one_that_was_cancelled` | The first opening ends while the second waits. | The wait is bounded. |

## As strict, or stricter

The other changes follow new names, formats and steps. Each deleted test has a successor, or checked a mechanism that is gone. No test's seed changed, though the simulator's
seeds draw other histories. The cases of moves keep their triggers and demands. The history checker and the upgrade check are stricter.

## Does the simulator still catch its planted bugs?

CI checks only that each still fits the source. These seven lie where a rule or a checker changed. Each seed passes without its bug.

| Bug | Kind | Caught by seed |
| --- | --- | --- |
| `metered-device-never-checks` | `months` | 2 |
| `objection-ends-with-its-question` | `people` | 2 |
| `leave-without-notice` | `honest` | 8 |
| `waits-by-the-wall-clock` | `honest` | 3 |
| `repair-drops-the-rest` | `honest` | 218 |
| `orphan-comes-back` | `edits` | 128 |
| `discard-drops-a-value` | `edits` | 212 |

Seed 181 of `edits` failed with no bug planted. Its trace fits `known_issue_a_save_from_a_disk_snapshot_is_not_taken_for_a_lost_one`.

## The later fixes

Another model that wrote none of them read the changes from cad49d3 to 98cfcc4, without running them. It found two checks weaker with no recorded reason, and both are strict again:
the model of deals had fallen from 7 rounds to 5, and the test of an operation that slept for 60 days had lost its case with an intact folder.
It judged the rest as strict as before, or weaker only as a rule demands. No check now upgrades a relay of 0.6.0 or 0.5.0 after a crash.
