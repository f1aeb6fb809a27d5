# Third readings of the checks that changed for 0.9.0

A second reader (a model), who wrote none of the changes, read those since the second readings. It also read what the twelve commits before them removed or expected to fail,
and compared the finders' scripts with the copies here. It built nothing, and ran only what is marked "Run".

## Exemptions

Both change the simulator so that a run passes which had failed. The rules forbid that, though each follows a documented rule and was declared. [Both are gone now](strict-calm-and-months.md).

| Check | What now gets through | How to make it strict |
| --- | --- | --- |
| `months`, after [seed 5125](traced-seeds.md) | Guardians say yes where space had to come back unasked. Any former guardian that has failed is enough, even one that left at an earlier change or had given its word. All guardians then say yes, also those who stayed, and a recovery counts as a guardian change. That is wider than R17, which asks only newcomers. P51 has no such exception, and no known issue names it. | Put back `if asks { say_second_yeses(trial)?; }`, and make that history an expected failure with a known issue. Short of that, let only guardians say yes who were seated after the wait began. |
| The calm's [`take_warning`](two-exemptions-removed.md) | It is far narrower than the week that it replaces, and an expected failure shows the wait. But it is looser than 0.8.0, so that exemption is narrowed and not gone. With all relays down, no removal or recovery has to end without one. It also believes the guardian's own `has_open_warning`, so one that wrongly waited on a rotation would be served too. Since this reading, `a_change_that_drops_no_key_does_not_wait_for_the_home` covers that. | Require there that an open proposal drops a key. The demand of 0.8.0 comes back only if the wait goes. |

## Looser

| Check | What now gets through | How to make it strict |
| --- | --- | --- |
| `rolling-upgrade-skips-warning`, against its finder's | The removal need not commit while the service is away. With the fix, the look-up can thus come before any commit. It must now end later. Run: it still fails without the fix. | Since this reading, the control demands that commit again. A last look-up could also want one key. |
| `rows_in_a_page_of_zeros_are_not_taken_for_absent` (not declared) | A backup had to be refused, and must now have the size of a whole one. It is tried until it works, so one that fails at first passes. The refusal that names the table is no longer demanded. | Unwrap the first backup. Demand the refusal with no standby in reach. |
| The promise check's exit codes | A put, delete or import may give 8 with no fault at all. It could give 1 before, which the checker reads the same way, so no further loss passes. | Allow 8 only after a fault of that phone. |
| The promise check's invitations | An invitation may stop working across an upgrade, from any release. The manual says that of this upgrade. | Invite again only after 0.8.0 or earlier. |
| `promise_check.upgrade` | Stricter than before, since it kills. An old relay still gets 3 s to sync first. | Nothing: those releases cannot change. |
| `clogged` in `overload.rs` | The assertions are the same, but the workload is not: links that die right after their question are no longer tried there. Its loop also ends if no page comes. | Keep the old set-up as a test that the backlog is served at once. |
| `known_issue_a_value_in_doubt_goes_once…` (not declared) | It demanded the history `new`, `old`, and now only the settled `new`. So `old` may be missing from the history, or be there twice. | Put that assertion back as its last line. |
| `.ci/run` | The service's tests get the CPU before the others, so they meet less load. Their limits are the same. | Drop `nice -n 5`. |

## The twelve commits before

| Check | Then | Now |
| --- | --- | --- |
| The five tests of `agreement/sleepers.rs` | Deleted with the undone rule. `thefts.md` does not list them. | **Looser.** `removals.rs` has a small save of another key again, and an edit of the thief's key as an expected failure. Nothing there tries a large edit, an empty journal, a recovery before any base, a thief who had asked for a new key, a wipe or recovery afterwards, or the compaction. The three `they_stay_orphans…` tests save another key, so they can be written again, as tests or as expected failures. |
| `a_thiefs_delete_is_not_firm…` | Expected to fail | **Looser,** and a known issue. Any failed comparison with an empty list satisfies `left: []`, also in the set-up. Its last assertion needs a message to expect. |
| `a_base_upholds_all…` | Deleted | It tested only the undone rule. |
| `a_mark_that_rests_on_an_orphan…` | Deleted | **Looser.** Its history needed the undone rule, but the condition that it tested is still in `copying/marks.rs`, and has no test of its own. |
| The two tests of a lost photo, and `sleeping-device-settles-thiefs-write` | Expected to fail | As strict: they must pass again, with the same demands. |
| `a_device_that_has_missed_the_new_key…` | Expected to fail | As strict about the loss, but [another history](missed-new-key.md): the write that hid the save is now refused. The way through a wiped relay is no longer tried. |
| The planted bug `count-later-receipts` | Follows renamed variables | As strict |

## As strict, or stricter

- **`stalled-patroni-loses-confirmed-uploads`,** and its Rust test. The timing of the faults changed, so this was run: it still shows the loss without the fix.
  As before, it also passes if the note is never acknowledged. `want "the new note" "$was" acknowledged` would end that.
- **`lost-cell-blocks-restore`.** It adds `--lost cell1`, and a new test demands that the plain command names that way out.
- **The other cases that moved to `tools/cases`,** and the finders' other scripts that were copied. Only paths, shell style and a message differ, and `resigned-newcomer-holds-up-change` lacks its optional variants. Many finders' scripts have no copy here.
- **The simulator:** `seen`, the ledger, the calm's open operations, and the planted bug that is back.
- **The record check:** `health`, exit codes 1 and 8, and the doctor.
- **The models:** `look_ups`, `upgrades` and `stance_holders`.
- **Tests:** `storms`, `health`, `deletion`, `stranded`, `lost_facts`, the delete after 40 sittings, `slow_readers`, `objects`, `imports`, the bans, the vault's links, `sockets/passes`, `sockets/sign_in`,
  the client that stops, the recovery's transcript, and the expected failures that became tests.
- **The rig.** A site starts no relay that had only been given settings, and cells use the packaged promotion scripts.

## Does the change of R1 break a promise of causal order?

It breaks no numbered promise. None orders saves of different keys. A save still descends from the writes that it replaces (P22), the state still follows from the facts alone (P2, P19),
nothing settled goes back (P20), and a removed device's pending saves may become orphans (P25).

But it weakens R1, by which a fact of 0.8.0 descends from "the main-lane facts that its author had seen". An app could rely on that, and the cost is more than a late acknowledgement. Run, with no thief:

1. One of two relays is down. A phone copies `draft` to `final`.
2. The tablet reads `final`, which is pending, and deletes `draft`.
3. That phone is removed through the other relay. Then all others sync, and a new phone recovers.

On 0.8.0, and before the change, `final` is acknowledged. With it the delete settles, and `final` stays an orphan: plain `get` shows it, and `--settled` shows neither key. `draft` is still in the history.
That showed in both runs. With both relays up in the first two steps, `final` is acknowledged.

The change of R1 has [an argument](../bugs/sleeping-device-settles-thiefs-write.md), but no model check of its own, which a changed rule needs. R1 now names this cost, and the changelog should too.
