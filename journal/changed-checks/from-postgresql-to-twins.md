# The service's checks move from PostgreSQL to twins

## Ported

- The core's tests of phones on a service are in `tests/node/cells/phones.rs`. Those of bounds, the waiting period, forgetting, the operator, leaving, signing in,
  generations and objects stay where they were, and run on a cell.
- `hostile --service`, `fleet run --cells`, `fleet sites` and `fleet machine --cells` start twins. `tests/service/{bucket,commands,launcher,keys}.rs` use those.
- The cases `copied-cell-deletes-originals-objects` and `wait-runs-while-cell-is-out-of-reach` are in `tools/cases/cells/`.
- The push planner's tests run on one relay, whose notes come in order, and no longer on a shared store.
- Two tests in which another relay overtook a haul or an upload now overtake it on the same relay, since no two relays share a mailbox's rows.

Porting found that twins could never borrow an upload's object whose last chunk was under 64 bytes, and that a cell timed no wait for a quorum. A lone relay that restarted also forgot the timer of a push that had just missed its beat. All three are fixed.

## Weaker than before

| Was | Is | Why |
| --- | --- | --- |
| Uploads to two relays at once stay within `total_bytes_max`. | Within twice that | A twin must take what another has confirmed. |
| An idle relay that is cut off soon says `busy`. | It does once a phone asks it. | Twins hold no lease that could run out. |
| A slow upload of a photo costs three writes to the bucket. | Up to nine | What has gone through the disks is hauled by each twin. |
| The story on a real S3 server had a crash after a write. | It has none. | The hostile fault `crash_after_object` covers that on cells. |

## Dropped

| Checks | Why |
| --- | --- |
| `tests/node/service.rs` on swaps, leases, leaves, news, primaries and round trips; `tests/agreement/swaps.rs`; `behind_a_crowd_a_backlog_costs_two_heads`; the other tests of two relays that haul one mailbox | Twins have none of these things. |
| A service that is resumed from a snapshot; a guardian's word from before a restore; a relay that has yet to hear of one | A restore now only merges. `a_phone_notices_a_whole_cell_that_is_put_back_unannounced` and `twins/tests/backups.rs` have what is left. |
| The push planner on a wiped or restored database | `push/tests/cells.rs` has the budget after a lost disk. No restore brings a planner's clock back. |
| The hostile seeds 122, 169, 195, 200, 246 and 60 to 69 on the model of PostgreSQL, and its faults | A seed means another trial on cells, which have seeds and faults of their own. |
| The planted bugs `confirm-a-lost-swap`, `confirm-an-unknown-commit`, `answer-from-the-cache`, `answer-from-an-earlier-read`, `push-after-a-failed-swap` and `sweep-by-an-old-head` | They break rules of a shared store. |
| `tests/service/store/` | It tested the SQL, PostgreSQL's damage and Patroni's promotion. |
| `tests/service/failures.rs`, `pushes_outlast_their_relays_and_keep_one_budget` | `twins.rs`, `layouts.rs`, `bucket.rs` and `pushes.rs` have the same failures on twins, but for a commit with an unknown outcome and a switchover. |
| `tests/service/upgrades.rs`, the case `old-relay-hides-outage-from-wait` | There is no schema. `tests/cli/imports/` reads the same releases' backups, and `later_release.rs` upgrades twins in turn. |
| Cases in `tools/cases/operator/` on pages of zeros, dumps, Patroni, `renew` and the relays' roll; `known-issues/cases/services/` | They are about PostgreSQL itself. |
| `lost-cell-blocks-restore`, `wipe-lifts-bans`, and the three cases of an old disk | For twins: `tests/service/backups.rs`, `wiped-cell-keeps-bans`, `old-disk-beside-absent-site`. |
| `second-trial-deletes-later-objects`, `restored-services-copy-deletes-objects`, `remade-empty-cell-stops-erasing` | A partition's generation owned the objects, and a block-level copy kept that. Now a disk does, as for a separate relay (`tools/cases/buckets/`). No case has these three stories on a cell. |

## Cases that need 0.9.0 from now on

A script that runs `kinfold up --cells`, `fleet sites` or `kinfold service` keeps working, unless it reads `patroni.yml`, calls `psql`, writes `[service]` or runs `service renew`.

## Second reading

A model that wrote none of this read the diffs of the simulator's checkers, the planted bugs, the record check, CI and most ported tests. It compared the deleted tests and cases by name, and did not read `tests/service/bucket.rs`.

The checkers, the audit and the record check have no new exemption. The first three weaker checks are as their rows say, and the first is in the manual. These changes had no row:

| Check | Verdict |
| --- | --- |
| `a_replaced_value_goes_after_the_guardians_second_yeses` | It had stopped testing its name. On cells, its seed 69 ends with no second yes. It now starts at seed 75, and demands `released_on_second_yes`. |
| `the_story_of_consent_ends_though_the_storm_left_calls_open` | The same, and not mended. On cells, neither seed reaches `lead_removed` or `deal_beaten`. Both are branches of the story, and not of the product. |
| `a_planned_push_outlasts_a_restart` | It only counted two pushes within an hour, where it had demanded seconds 96 and 161. It now demands them no later than that. |
| `a_relay_keeps_the_budget_through_restarts` | It has no failed writes, and nothing replaces the planted `push-after-a-failed-swap`. |
| `a_phone_that_answers_or_is_no_longer_needed_gets_no_push` | Its notes no longer come out of order, which those of twins still can. |
| `relays_of_a_service_that_were_down_or_paused_have_missed_nothing` | All three relays come back, where one did. That is sound, since one twin may not answer alone. |
| `a_guardians_word_from_before_a_restore_does_not_count_after_it` | `a_guardian_that_was_answered_before_a_gap_opened_does_not_fill_it` has its promise. |
| The planted `news-before-the-commit` and `a-restore-is-no-loss` | Each has another catcher. CI only checks that they fit, and this reading did not plant them. |

The last row of "Dropped" lost a promise that still holds. In two of its stories a copy condemns the original's objects, and the original must take that back in time.
`owning-copy-of-cell-deletes-objects` now plays that on a cell. The third, a cell that is made anew under its name, still has no case.

## A reading of the four weaker checks

| Check | Verdict |
| --- | --- |
| Twice `total_bytes_max` | As its row says. Uploads to one relay are still held to the limit itself. |
| The relay that is cut off | As its row says. Its other phone, which is idle, must still leave within the same 5 s. |
| Nine writes | Only on the slow link. The two faster ones still allow three. The test also waits a minute longer before it counts, which the row does not say. |
| The crash after a write | Nothing demanded that a seed on cells reaches `crash_after_object`. `a_cell_deletes_the_objects_that_it_has_condemned` now does. That story also allows a photo's objects up to four times its size. |
