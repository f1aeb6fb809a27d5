# The promises of 0.10.0, and their checks

Someone who wrote none of the code listed what the requirements, the README and the manual promise. A row joins the sentences that one check judges.
A model that wrote none of it either added the rows from 111 on, from the changelog and the manual. Not every small fix in the changelog has a row.
One command records clients under load while phones, relays and sites fail, on cells and on separate relays, and gives each row a verdict:

```sh
python3 -m tools.record_check.suite target/release/kinfold journal/checks-of-0.10.0.md --upgrade-from target/releases/kinfold-0.9.0
```

It reads the tables below. **Checks of the record** are the rules of `tools/record_check`. **Tried by** names a count, call or feature of its runs, and a promise that no run has tried fails.
A row with no rule is left to its tests, which were found by their names and not read for strictness. The known issues and the limits of trust are exceptions to every row.

## The promises

### The requirements

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 1 | A fact is acknowledged only once its origin and a quorum of guardians have it. Two guardians, friends and relays acknowledge nothing. | "acknowledged early", "acknowledged by too few", "receipt" | acknowledged | [node/saves.rs](../crates/kinfold-core/tests/node/saves.rs) |
| 2 | What was acknowledged survives the loss of all the owner's devices, all relays and any two guardians. | "lost", "recovery" | restored | `a_fault_at_each_write_in_turn_loses_nothing_and_stops_nobody` |
| 3 | Replicas that hold the same facts show the same state, and only what somebody saved. | "replicas differ", "phantom", "listing" | views | [node/convergence.rs](../crates/kinfold-core/tests/node/convergence.rs) |
| 4 | No settled value, history, epoch, roster, chain or phase goes back. | "view went back", "epoch went back", "chain went back", "draft again", "active after removal" | owed | [node/phases.rs](../crates/kinfold-core/tests/node/phases.rs) |
| 5 | Each prior state has at most one commit, and a refused operation is never applied. | "two commits", "operation changed", "honest phones accused" | commits | [agreement/main.rs](../crates/kinfold-core/tests/agreement/main.rs) |
| 6 | Of two rival recoveries, with just a quorum online, at most one wins. The loser is told the winner. | "two recoveries won", "refusal" | lost_recoveries | [node/agreement.rs](../crates/kinfold-core/tests/node/agreement.rs) |
| 7 | A quorum of guardians restores all acknowledged data. | "recovery" | recoveries | `every_three_guardians_restore_everything_and_no_two_restore_anything` |
| 8 | With fewer, no read works and no fact is released. | "partial recovery" | too_few_yeses | The same |
| 9 | Memory stays bounded: under 64 MiB on these phones, and 256 on these relays. | "memory" | phone_mib | `a_hundred_times_the_history_takes_a_guardian_no_more_memory` |
| 10 | An overloaded relay answers `busy`, and a returning crowd loses nothing and is not told too soon that it has caught up. | "caught up in a rush", "acknowledged by too few", "not tried" | slow | [node/overload.rs](../crates/kinfold-core/tests/node/overload.rs) |
| 11 | A guardian's replay state does not pile up over contexts and epochs. | | | [node/years.rs](../crates/kinfold-core/tests/node/years.rs) |
| 12 | 200,000 phones return within five minutes, and the peak is 5 million facts an hour. | | | not checked: it takes many machines |

### Whatever fails

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 13 | A kill, pause, cut, restart, wipe, old copy or wrong clock costs time only. Once the faults end, every save is acknowledged and every operation ends. | "stall", "hang", "saves past the quota" | calms | [hostile.rs](../crates/kinfold-fleet/tests/hostile.rs) |
| 14 | No phone or relay crashes, and no call fails without a cause. | "crash", "failed with no fault", "failed in a calm", "busy in a calm" | faults | The same |
| 15 | A save that has returned is durable on its phone, and shows there. | "own save", "own save is an orphan after replace-key" | put | [disk/crash.rs](../crates/kinfold/tests/disk/crash.rs) |
| 16 | A save that fails leaves no part, and one that is refused never shows. | "refused save shows" | put | [cli/saving.rs](../crates/kinfold-cli/tests/cli/saving.rs) |
| 17 | What a phone or relay has confirmed outlasts a power loss. | | | [disk/depot_crash.rs](../crates/kinfold/tests/disk/depot_crash.rs), tools/check_power_loss.py |
| 18 | A phone whose data folder is lost, damaged or old fetches it again, keeps its seats, and reports its lost pending saves. | "seat lost", "unreported loss", "logs spent too soon" | data | [node/repairs.rs](../crates/kinfold-core/tests/node/repairs.rs) |
| 19 | A vault that is put back from a copy signs nothing, and its owners are told. | "not told", "two commits" | home | [disk/vault.rs](../crates/kinfold/tests/disk/vault.rs) |
| 20 | A small pending save survives one damaged block, and a scrub finds rot within 25 days. | | | [node/repairs/second_copies.rs](../crates/kinfold-core/tests/node/repairs/second_copies.rs), [node/upkeep.rs](../crates/kinfold-core/tests/node/upkeep.rs) |
| 21 | No two phones need be online together. One wake of each acknowledges a save. | "one wake each" | turns | [node/turns.rs](../crates/kinfold-core/tests/node/turns.rs) |
| 22 | With no relay, phones that listen find each other. | "stall with no relay", "stall that outlasts a week", "sync with no relay never ends" | listen | [node/addresses.rs](../crates/kinfold-core/tests/node/addresses.rs) |
| 23 | A new device shows nothing, or all that was acknowledged before it. | "new device lacks data" | devices | [node/behind.rs](../crates/kinfold-core/tests/node/behind.rs) |

### Saving and reading

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 24 | A value shows only whole, with its exact bytes. | "wrong bytes", "listed value is unreadable" | get | [cli/data.rs](../crates/kinfold-cli/tests/cli/data.rs) |
| 25 | Concurrent puts both stay, a put survives a concurrent delete, and a replaced value does not show. | "replaced value shows", "lost", "value hidden", "order of values" | owed | [node/edits.rs](../crates/kinfold-core/tests/node/edits.rs) |
| 26 | `--settled` hides pending saves. | "settled" | views | [cli/data.rs](../crates/kinfold-cli/tests/cli/data.rs) |
| 27 | `--replaces`, `--new` and `--expect` save nothing if the key has changed, and succeed if it has not. | "conflict" | put | [node/edits.rs](../crates/kinfold-core/tests/node/edits.rs) |
| 28 | A batch shows, is acknowledged and is recovered whole or not at all. | "batch in part" | batch_views | [node/batches.rs](../crates/kinfold-core/tests/node/batches.rs) |
| 29 | `rename` leaves a value under exactly one name, also if a device saves under the old one meanwhile. | "under neither name", "replaced value shows", "view went back" | moved_values | `a_fault_at_each_write_leaves_exactly_one_name` |
| 30 | `changes` names every key whose values or states may differ since its token, or says to read all, also after a repair or an old folder. | "changes" | changed_keys | [node/changes.rs](../crates/kinfold-core/tests/node/changes.rs) |
| 31 | `list --pending` names the keys that are not acknowledged, and no others. | "pending keys" | pending_keys | `pages_of_pending_keys_show_what_is_saved_and_acknowledged_between_them` |
| 32 | `wait` succeeds only once the phone's saves are acknowledged. | "wait" | wait | [cli/saving.rs](../crates/kinfold-cli/tests/cli/saving.rs) |
| 33 | The history keeps a replaced value for 90 days, or 30 after `compact` with yeses. | "lost", "view went back" | compacted | [node/space.rs](../crates/kinfold-core/tests/node/space.rs) |
| 34 | No save is made again unasked, but by a phone with a new seat. Orphans stay until they are kept or discarded. | "saved again" | orphans | [node/orphans.rs](../crates/kinfold-core/tests/node/orphans.rs) |
| 35 | `export` writes exactly what the phone lists. | "export", "wrong bytes" | exported | [destination/tests.rs](../crates/kinfold-cli/src/destination/tests.rs) |
| 36 | `import` resumes, skips what is unchanged, and saves no file that changes meanwhile. | | | [cli/data.rs](../crates/kinfold-cli/tests/cli/data.rs) |
| 37 | A journal answers `full` only at its quota, whose last 1/32 is kept for small values. | "full too soon" | quota | [node/space/nearly_full.rs](../crates/kinfold-core/tests/node/space/nearly_full.rs) |
| 38 | Deletes fit a full journal, and space comes back after a compaction. | | | [node/space/full.rs](../crates/kinfold-core/tests/node/space/full.rs) |
| 39 | No small save waits for a large value, even one that it replaces. | | | `no_note_waits_for_a_film_that_the_guardians_have_no_room_for` |
| 40 | On a metered link large values wait, and reads say so until they have come. | "outdated in a calm" | metered | [node/outdated.rs](../crates/kinfold-core/tests/node/outdated.rs) |
| 41 | Short wakes keep what they have moved. | | | [node/windows/progress.rs](../crates/kinfold-core/tests/node/windows/progress.rs) |
| 42 | Each limit of limits.md gives its answer. | | | In part: [node/bounds.rs](../crates/kinfold-core/tests/node/bounds.rs), [cli/bounds.rs](../crates/kinfold-cli/tests/cli/bounds.rs) |
| 43 | A draft's backup has each key's value as of one moment. A killed backup or restore leaves no mix. | "draft's backup" | drafts | [node/drafts.rs](../crates/kinfold-core/tests/node/drafts.rs) |
| 44 | A backup never replaces one with saves that the phone lacks. | | | `a_backup_replaces_only_one_whose_saves_the_phone_holds` |

### What a wake claims

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 45 | `sync` succeeds only if it has caught up: never while cut off, and never without what a mailbox that it is level with had confirmed. | "sync", "caught up" | handed_over | [node/wakes.rs](../crates/kinfold-core/tests/node/wakes.rs) |
| 46 | A device that is complete as of a time holds all that was acknowledged before, whatever relays lack. `sync --complete` waits for that. | "not complete" | complete | [node/wakes/completeness.rs](../crates/kinfold-core/tests/node/wakes/completeness.rs) |
| 47 | A wiped or restored mailbox lets nobody catch up until phones have vouched for it. | | | [node/wakes/refills.rs](../crates/kinfold-core/tests/node/wakes/refills.rs), [node/wakes/generations.rs](../crates/kinfold-core/tests/node/wakes/generations.rs) |
| 48 | One dead, frozen or cut-off relay or site fails no wake that has time, even amid a move. | "stall with one site away" | wakes_with_a_site_away | `each_site_dies_in_turn` |
| 49 | `health` says recoverable only on a quorum's proofs of the last 3 days, and does say it when all is well. | "health" | health | [node/health.rs](../crates/kinfold-core/tests/node/health.rs) |
| 50 | `status` names each guardian's trouble, and none without a cause. | "wrong trouble", "not told" | status | [node/health.rs](../crates/kinfold-core/tests/node/health.rs) |
| 51 | Exit codes and errors are as cli.md says. | "exit code", "error format" | calls | [cli/local.rs](../crates/kinfold-cli/tests/cli/local.rs) |

### Operations and waits

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 52 | A yes counts only for the code that was typed, and not across a rival commit. | "yeses", "consent" | approve | [agreement/approvals.rs](../crates/kinfold-core/tests/agreement/approvals.rs) |
| 53 | Operations survive restarts, and a loser proposes again unless that would undo a removal or a guardian change. | | | [node/agreement.rs](../crates/kinfold-core/tests/node/agreement.rs) |
| 54 | A guardian change keeps all acknowledged data, waits for its newcomers, and ends by its deadline. | "lost", "stall" | guardians | [node/agreement/changes.rs](../crates/kinfold-core/tests/node/agreement/changes.rs) |
| 55 | `waits_for` names the people, the step and the deadline that hold an operation up. | | | [node/holdups.rs](../crates/kinfold-core/tests/node/holdups.rs) |
| 56 | Setting a clock changes no wait. A recovery's wait counts only while a mailbox shows the request. | | | [node/waits.rs](../crates/kinfold-core/tests/node/waits.rs), [node/consent/waiting_period.rs](../crates/kinfold-core/tests/node/consent/waiting_period.rs) |
| 57 | `--restored` reads show nothing until a recovery is whole, and then all of it. | | | [node/whole.rs](../crates/kinfold-core/tests/node/whole.rs) |
| 58 | A deletion takes a quorum's yeses and 30 days, and a cancel stops it. No copy then shows a value again. | "deletion", "deleted early", "deleted value shows" | regret | [node/deletion.rs](../crates/kinfold-core/tests/node/deletion.rs) |
| 59 | Nothing is destroyed without every device's consent or a second yes. | | | [node/consent.rs](../crates/kinfold-core/tests/node/consent.rs), [node/cancels.rs](../crates/kinfold-core/tests/node/cancels.rs) |
| 60 | A move keeps the identity, its saves and its seats, through kills and cancels, and only one phone signs. | "R19 move" | moves | [node/moving.rs](../crates/kinfold-core/tests/node/moving.rs) |
| 61 | A successor gets every value as a value or an orphan, and copies no other device's pending write. The record judges the first half. | "successor lacks a value" | successors | [node/successors_copies/firm.rs](../crates/kinfold-core/tests/node/successors_copies/firm.rs) |
| 62 | An acceptance gives only the offered role, for 30 days. | | | [node/seats/roles.rs](../crates/kinfold-core/tests/node/seats/roles.rs) |
| 63 | `same_person` tells a friend's new phone from a stranger's. | | | [node/pins.rs](../crates/kinfold-core/tests/node/pins.rs) |

### Theft and privacy

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 64 | A removed device gets no save acknowledged, and reads nothing that is saved after a recovery. | "removed device" | acknowledged_at_once | [node/removals.rs](../crates/kinfold-core/tests/node/removals.rs) |
| 65 | A device whose removal is proposed gets no more saves, and every removal ends in a commit. | | | [node/removals/leaving.rs](../crates/kinfold-core/tests/node/removals/leaving.rs), [agreement/bars.rs](../crates/kinfold-core/tests/agreement/bars.rs) |
| 66 | Removing a phone revokes its seats as a guardian. | "not revoked" | devices | [node/revocations.rs](../crates/kinfold-core/tests/node/revocations.rs) |
| 67 | A thief cannot stop a recovery by rotating or removing. | "stall", "recovery" | recover | [journal/tests/thefts.rs](../crates/kinfold-core/src/journal/tests/thefts.rs) |
| 68 | Nor by filling the journal, but for the known issues. | | | [journal/tests/models/room.rs](../crates/kinfold-core/src/journal/tests/models/room.rs) |
| 69 | A thief who dealt the shares reads nothing after his removal, and false keys lose no data. | | | [node/fuzzing/story/dealers.rs](../crates/kinfold-core/src/node/fuzzing/story/dealers.rs), [node/fuzzing/story/wraps.rs](../crates/kinfold-core/src/node/fuzzing/story/wraps.rs) |
| 70 | Relays, friends, strangers and a data folder's backup show no key, value or name, and can forge nothing. | | | [node/fuzzing/secrets.rs](../crates/kinfold-core/src/node/fuzzing/secrets.rs), [node/wakes/bad_relays.rs](../crates/kinfold-core/tests/node/wakes/bad_relays.rs) |
| 71 | A guardian who signs both sides is named, and replicas that see two commits stop. | | | [journal/tests/liars.rs](../crates/kinfold-core/src/journal/tests/liars.rs) |

### Signing in

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 72 | A look-up gives the keys of the devices of a real epoch. | "wrong keys" | look_ups | [node/sign_in.rs](../crates/kinfold-core/tests/node/sign_in.rs) |
| 73 | No later commit existed before its `as_of`. | "as_of" | look_ups | [node/sign_in/words.rs](../crates/kinfold-core/tests/node/sign_in/words.rs) |
| 74 | With its state, a look-up never goes back, even if all relays do. | "keys went back" | look_ups | [node/sign_in.rs](../crates/kinfold-core/tests/node/sign_in.rs) |
| 75 | Only an active device signs, and a JOSE library checks its token. | | | [sockets/sign_in.rs](../crates/kinfold/tests/sockets/sign_in.rs) |

### Cells

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 76 | One site alone confirms nothing, and lets nobody catch up. | "one site confirmed" | wakes_with_one_site | `with_two_sites_lost_the_third_confirms_nothing` |
| 77 | An answer has all that was confirmed before its question, whichever sites are killed, frozen, cut off one way or both, emptied or put back. | "answer lacks a confirmed save" | confirmed | [relay/twins/tests/certainty.rs](../crates/kinfold-core/src/relay/twins/tests/certainty.rs) |
| 78 | An empty or old site becomes whole with no operator. | "stall" | made_whole | `an_empty_disk_is_refilled_by_its_twins` |
| 79 | Phones upload nothing again for that. | "uploaded again" | wakes_that_give_nothing | `each_relay_is_replaced_in_turn` |
| 80 | A move of partitions loses nothing, whichever site fails, and its command can be killed and run again. | "answer lacks a confirmed save", "stall" | partition_moves | [service/layouts.rs](../crates/kinfold-cli/tests/service/layouts.rs) |
| 81 | A move that would not fit is withdrawn. | | | `a_move_that_would_take_a_relay_past_its_limit_is_withdrawn` |
| 82 | Relays and two lost sites can be replaced, and a replaced relay stops. | | | [sockets/cells/layouts.rs](../crates/kinfold/tests/sockets/cells/layouts.rs) |
| 83 | After a restore of the service, nobody catches up without a later save. | "answer lacks a confirmed save", "stall" | service_restores | [service/backups.rs](../crates/kinfold-cli/tests/service/backups.rs) |
| 84 | A backup has all that was confirmed before it. A restore lifts no ban, and brings back no deleted identity. | | | [relay/twins/tests/backups.rs](../crates/kinfold-core/src/relay/twins/tests/backups.rs) |
| 85 | One cell that hangs holds up no other. | | | `while_one_cell_hangs_the_same_links_serve_the_other` |
| 86 | An import loses no mail, can be killed, and lets no wake succeed too early. | | | [cli/imports/backups.rs](../crates/kinfold-cli/tests/cli/imports/backups.rs), [cli/imports/relays.rs](../crates/kinfold-cli/tests/cli/imports/relays.rs) |
| 87 | Six cells carry 20 million people, at the stated cost. | | | not checked: it takes many machines |

### Relays, buckets and pushes

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 88 | A journal needs a pass, and a ban drops its mailbox until it is lifted. | | | [sockets/passes.rs](../crates/kinfold/tests/sockets/passes.rs) |
| 89 | Only a signed, newer list moves a journal. | | | [sockets/relays.rs](../crates/kinfold/tests/sockets/relays.rs) |
| 90 | A relay forgets only as relays.md says, and members refill it. | | | [node/forgetting.rs](../crates/kinfold-core/tests/node/forgetting.rs) |
| 91 | While the bucket fails, notes and votes go on. | | | [service/bucket.rs](../crates/kinfold-cli/tests/service/bucket.rs) |
| 92 | A lost or wrong object is never served, and is refilled. | "wrong bytes", "stall", "caught up" | spoiled_objects | [node/wakes/objects.rs](../crates/kinfold-core/tests/node/wakes/objects.rs) |
| 93 | A condemned object goes only after 7 days, and never if a store that needs it looks once in 6. | | | [node/wakes/warrants.rs](../crates/kinfold-core/tests/node/wakes/warrants.rs), [agreement/warrants.rs](../crates/kinfold-core/tests/agreement/warrants.rs) |
| 94 | A deleted identity's objects go at once. | | | `a_cell_outlasts_the_loss_of_all_objects_and_erases_those_of_a_deleted_identity` |
| 95 | A phone gets at most two silent pushes an hour, whichever sites fail. | | | `two_cells_push_each_phone_once_and_within_its_budget_though_sites_die` |
| 96 | A thief cannot flood a friend with questions, or hide another's. | | | [relay/push/tests/visible.rs](../crates/kinfold-core/src/relay/push/tests/visible.rs) |
| 97 | Only a phone sets its own token, and no push names anyone. | | | [relay/push/tests.rs](../crates/kinfold-core/src/relay/push/tests.rs) |
| 98 | Apple, Google and Web Push servers take the pushes. | | | not checked: only local stand-ins, in [cli/pushes.rs](../crates/kinfold-cli/tests/cli/pushes.rs) |
| 99 | `/health`, the metrics and the alerts show each fault. | | | [sockets/monitoring.rs](../crates/kinfold/tests/sockets/monitoring.rs), packaging/monitoring/check |

### Upgrades and apps

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 100 | An earlier release's phones and relays carry on after the update, with their saves and open work. | "upgrade" | upgrade | [formats/carry_on.rs](../crates/kinfold/tests/formats/carry_on.rs) |
| 101 | Phones of 0.9.0 go on syncing with newer phones and relays. | | | tools/cases/upgrades |
| 102 | A phone dials through its proxy alone, and finds a live address among dead ones. | | | [net/dial.rs](../crates/kinfold/src/net/dial.rs), [net/proxy.rs](../crates/kinfold/src/net/proxy.rs) |
| 103 | `suspend` lets go of the home, and `resume` takes it back. | | | [sockets/suspension.rs](../crates/kinfold/tests/sockets/suspension.rs) |
| 104 | An app's own vault and a `vault_key` work as embedding.md says. | | | [sockets/app_vault.rs](../crates/kinfold/tests/sockets/app_vault.rs) |
| 105 | The bindings have the manual's calls, and its examples run. | | | bindings/check |
| 106 | The packages run on Android and iOS. | | | not checked: bindings/check-phones only links them |

### Hot keys

The scenes `hot_keys`, `successor` and `kept_batch` try these. [Their page](changed-checks/hot-keys.md) says what they leave out.

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 107 | A value that a batch has deleted or moved shows beside a later save only in a view that lacks the batch, and only after that save. | "replaced value shows", "view went back" | spared | [agreement/ending.rs](../crates/kinfold-core/tests/agreement/ending.rs) |
| 108 | `--history` gives the current values, and then each replaced one before those that it replaced. | "order of the history" | looks | [node/edits.rs](../crates/kinfold-core/tests/node/edits.rs) |
| 109 | Once all devices have joined a successor, it shows each value once, and none that one of them had replaced or deleted. | "successor shows a replaced value", "successor has a surplus value", "replicas differ" | successors | [node/successors_copies/firm.rs](../crates/kinfold-core/tests/node/successors_copies/firm.rs) |
| 110 | To keep one orphan of a batch keeps all of that batch, and nothing else. | "batch in part", "saved again" | kept_batch | [node/batches.rs](../crates/kinfold-core/tests/node/batches.rs) |

### More on saving and removing

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 111 | No save descends from another device's pending one, so an edit settles none of a thief's later writes. That holds once all devices have upgraded. | | | `a_sleepers_edit_of_a_thiefs_value_settles_none_of_his_writes` |
| 112 | A `put_many` or `put_all` that is refused has saved nothing. | | | `values_that_are_saved_all_or_none_take_no_other_save_with_them`, and `test_a_refused_put_many_saves_nothing` in Python |
| 113 | A new seat repeats a batch whole, or leaves all of it as orphans. | | | [node/carrying.rs](../crates/kinfold-core/tests/node/carrying.rs) |
| 114 | A removed device's batch is completed if an edit by 0.9.0 has settled a part, and a moved value keeps a name meanwhile. | | | [node/ending.rs](../crates/kinfold-core/tests/node/ending.rs) |
| 115 | A save beside such batches reads no history of its own keys. | | | `a_batch_reads_no_history_of_its_own_keys_to_look_for_moves` |
| 116 | A device that has slept through a compaction shows a renamed value under a name, or answers `busy`. | | | `a_sleeper_that_has_only_half_of_a_rename_says_that_it_is_catching_up` |
| 117 | A phone's full disk fails no read, and gives no receipt. | | | [node/disks.rs](../crates/kinfold-core/tests/node/disks.rs) |
| 118 | A draft with saves has not caught up. | | | `a_draft_with_saves_has_not_caught_up` |
| 119 | Replicas of a draft that was founded twice take nothing from each other. | | | [node/foundings.rs](../crates/kinfold-core/tests/node/foundings.rs) |
| 120 | A guardian from a snapshot of its whole disk gives up all its seats once a peer shows what it has forgotten. | | | [node/seats/snapshots.rs](../crates/kinfold-core/tests/node/seats/snapshots.rs) |
| 121 | No other device's addition outlives a removal of the same phone. | | | [node/removals.rs](../crates/kinfold-core/tests/node/removals.rs) |
| 122 | `review` lists a removed device's write that settled late. | | | `a_thiefs_write_that_a_late_closing_settles_is_listed_for_review` |
| 123 | A revocation that reaches no mailbox can be passed by hand. | | | `a_revocation_that_reaches_no_mailbox_of_its_ward_can_be_passed_by_hand` |
| 124 | `health` asks for a deal once the dealer has been removed. | | | [cli/care.rs](../crates/kinfold-cli/tests/cli/care.rs) |
| 125 | After two lost waits a guardian is asked again, and its second yes needs no relay. | | | `guardians_attest_no_wait_to_each_other_but_a_second_yes_needs_no_relay` |
| 126 | A look-up doubts the keys until a removal or a new key has ended. | | | [node/sign_in/removals.rs](../crates/kinfold-core/tests/node/sign_in/removals.rs) |
| 127 | A phone notices a mailbox that lacks a commit or a pending save that it had shown or confirmed. | | | [node/wakes/generations.rs](../crates/kinfold-core/tests/node/wakes/generations.rs) |
| 128 | Once all devices have upgraded, a phone of an earlier release is not added, and gets a recovery's keys only after its upgrade. | | | [node/space/lists.rs](../crates/kinfold-core/tests/node/space/lists.rs) |

### More on cells and relays

| | Promise | Checks of the record | Tried by | Tests |
| --- | --- | --- | --- | --- |
| 129 | A cell forgets a mailbox only after 90 days without use, and none while a site is away. | | | [relay/twins/tests/lapses.rs](../crates/kinfold-core/src/relay/twins/tests/lapses.rs) |
| 130 | An overloaded cell answers `busy` at its door, and still takes uploads. | | | [relay/twins/tests/overload.rs](../crates/kinfold-core/src/relay/twins/tests/overload.rs) |
| 131 | A relay that stays late makes way for a twin that is in time. | | | [relay/twins/tests/lateness.rs](../crates/kinfold-core/src/relay/twins/tests/lateness.rs) |
| 132 | A cell is not `whole` while a relay is full, hung or too slow. | | | [relay/twins/tests/wholeness.rs](../crates/kinfold-core/src/relay/twins/tests/wholeness.rs) |
| 133 | No burst or restore overfills a cell, and one at its limit takes deletes. | | | [relay/twins/tests/room.rs](../crates/kinfold-core/src/relay/twins/tests/room.rs) |
| 134 | A cell mends rot from its twins, and keeps all that is signed of a damaged mailbox. | | | [relay/twins/tests/mending.rs](../crates/kinfold-core/src/relay/twins/tests/mending.rs) |
| 135 | Twins keep to one of two machines with the same key, and a relay refuses another cell's or signer's folder. | | | [sockets/cells/layouts.rs](../crates/kinfold/tests/sockets/cells/layouts.rs), [sockets/cells/files.rs](../crates/kinfold/tests/sockets/cells/files.rs) |
| 136 | No import makes a mailbox current, and a relay does not start after its final import. | | | [relay/twins/tests/imports.rs](../crates/kinfold-core/src/relay/twins/tests/imports.rs), `a_relay_does_not_start_after_its_import` |
| 137 | A cell of commit 1f96463d is upgraded one site at a time. | | | In part: `a_cell_starts_on_its_folders_and_serves_the_journal`, `in_a_rolling_upgrade_new_goods_hear_busy_until_two_twins_know_them` |
| 138 | All that links make a relay hold counts against one budget. | | | [relay/twins/tests/floods.rs](../crates/kinfold-core/src/relay/twins/tests/floods.rs) |
| 139 | A relay notices synced records that are damaged or missing, and relies on nothing that a failed sync has left. | | | [disk/depot_losses.rs](../crates/kinfold/tests/disk/depot_losses.rs) |
| 140 | After a panic a relay opens its disk again, and refuses only the journal that caused it. | | | `a_relay_opens_its_disk_again_after_a_panic`, `no_sync_counts_after_a_panic_and_only_its_journal_is_refused_afterwards` |
| 141 | Relays that share `banned_file` lose no ban. | | | `relays_that_share_a_list_by_any_name_take_turns_at_it` |
| 142 | A value leaves the store only once its object has been read back. Only the bucket's own 404, or wrong bytes, count as a loss. | | | [bucket/tests/s3.rs](../crates/kinfold/src/bucket/tests/s3.rs) |
| 143 | A bucket that keeps versions gets no value, and no other user can read a `folder`. | | | `a_bucket_that_keeps_versions_is_given_no_value`, `no_other_user_can_enter_a_relays_part_of_a_folder` |
| 144 | A phone hears that its provider has refused its token. | | | `a_phone_hears_that_its_token_is_rejected_until_it_has_a_new_one` |
| 145 | Safari gets no silent push. | | | `safari_gets_only_visible_pushes` |
| 146 | A relay's CPU, writes and rounds for each save are as the changelog says. | | | not checked: no run here measures them |

## What the record can catch

`--doctor` plants a lie for each new check, and each was caught. Three of the planted bugs of cells were also built into the program, and the scenes played on one cell:

| Planted bug | With readers that dial any site | With readers held to the stale site, and mostly asleep |
| --- | --- | --- |
| `answer-without-the-twins-goods` | No wrong answer seen | "answer lacks a confirmed save", 36 times |
| `an-old-disk-is-trusted` | Missed | The same, 6 times |
| `confirm-before-a-twin-has-it` | Missed | Missed |
| None | | Held |

The first scenes were too kind. A twin catches up within milliseconds of its return, and a reader that has seen a later save can itself tell that a mailbox lacks it.
The third bug needs a kill within one pull, so it is left to the simulator's audit, which sees the disks.

Disks here are in memory and no power is cut, so the record cannot tell a synced write from one that is not. A cut between relays holds bytes back in a proxy, so it does not fire the kernel's timers.

A model read the rules for one that could never fail, and found none. These judge less than their rows say. It tried the first two by changing a record, and only read the others.

| Row | What passes |
| --- | --- |
| 72 | A look-up with an invented epoch and invented keys. "wrong keys" compares only the epochs that some `status` has shown. |
| 43 | A restore whose exports fail with 3 to 7, if the draft's own fail too. Nothing demands that they succeed. In the one record that was read for this, all 34 did. |
| 1, 8 | Three guardians where the threshold is four. "acknowledged early" and "partial recovery" always ask for three, and the first also counts former guardians. |
| 37 | A large value that takes the quota's last 1/32. The rule judges only a `full` that comes too soon. |
| 40 | A large value that crosses a metered link, or a read that does not say that one waits. The rule judges only that no read says so in a calm. |
| 14 | A relay or phone that exits without a panic, if its disk has been full since the last calm. |

For the rows 10, 18, 19, 21, 22, 37, 40, 43, 58, 60, 100 and 110, a try is a run that has the feature. So a run with a quota counts for row 37 even if no journal has filled.

## Findings

| Finding | Cause | State |
| --- | --- | --- |
| With a bucket and `window_bytes` of 256 KiB, an idle service told a lone new device `busy` in every wake. 27 MB took over 150 s (seed 84413519). No answer was wrong. | Each read from the bucket counts as 512 KiB or more, and those that a transfer had kept counted against its next. The default is 256 MiB. | Fixed: it drops its own before it is refused. Leaving them out of the count would have loosened the bound. Two guardians' first wakes on a cell, for 40 values of 0.2 to 1.2 MB, took 13 s each before, and 0.2 and 0.3 s after. The long scenes with a bucket may draw `narrow` again. Both held with it, once each, and the first also did on the old program. |
| A reader uploaded 1.6 MB to an emptied site, whose twin had just been killed too. | The check was too wide: the manual promises no upload only while both twins can refill it. | It now passes over a lost disk whose twin fails too ([the checks](changed-checks/record-check.md#two-checks-of-0100)). |
| A cell answered `full` with its disks 3% used (seeds 865234161 and 66788457). | A relay of a cell reads the size of its disk only at its start, and takes half of that as its limit. | Open at 062c1dbe. Restart a relay after its disk has grown. See [below](#a-disk-that-has-grown). |

## The runs at 062c1dbe

A model ran the suite once on the release build, with the new seeds 865234141 to 865234165. It took 10 minutes, 10 runs at a time, on 32 cores with a load of up to 200.
Twelve runs were on cells and thirteen on separate relays, of which two began on 0.9.0. They made 293,690 calls amid 7,147 faults.
The faults were kills, pauses, cuts, wrong clocks, full disks, rot, lost objects, and wiped or old folders, of phones, relays and whole sites.

**23 runs held, and 2 failed.** No run lost an acknowledged save, showed a wrong value or two commits, crashed or stalled. No run was repeated, and no rule or limit was changed.

| Verdict | Promises | Rows |
| --- | --- | --- |
| Held in the record | 62 | Every row that has a rule, but 45 |
| Broken | 1 | 45, whose rule "sync" also forbids `full` where no limit is set. No `sync` succeeded wrongly. |
| Left to tests, which were not run for this page | 78 | The other rows with no rule |
| Not checked | 5 | 12, 87, 98, 106 and 146 |

The model also played one run of its own on a cell, to get a record in which to plant lies. That had the seed 66788457, 5,607 calls and 46 faults, and failed too.

| Seed | What failed | Cause |
| --- | --- | --- |
| 865234161 | "sync": 50 wakes in 15 s heard `full` from the cell. | A new bug of the program: [a disk that has grown](#a-disk-that-has-grown). A relay started on a shrunken disk, which got its size back 0.2 s later. The answers ended when the relays next restarted. |
| 66788457 | "sync": 114 calls in 26 s heard `full`. | The same. The answers ended when that relay restarted. |
| 865234163 | No rule was broken, and 52 of 53 lies were caught. The lie for "order of values" could not be planted. | A mistake of the tool. It takes the first pair of settled values, and looks for the same pair again with the same `may_be_outdated`. That mark differed in the first pair alone. The rule caught a swap of a later pair in this record, and the tool's own lie in that of 865234161. |

The suite leaves the last of these out of its own totals, and so printed 283,306 calls and 6,996 faults.
Its upgrades switch all phones at once. So no run had a device of 0.9.0 beside an upgraded one, which is the case that 062c1dbe itself changes. Only tests judge that (rows 101, 114 and 115).

### A disk that has grown

The manual says that a relay of a cell answers `full` at half its disk, and tells the operator of a filling cell to add disk. It does not say that the relay must then restart.
The tool meets this because it fills a disk by shrinking it. The model also showed it without the tool, on a cell from `kinfold up`, by saving eight values of 3 MB:

| The relays' disks | Result |
| --- | --- |
| 24 MB at the start, and then grown to 600 MB | In both tries the saves stayed pending for 40 s, and `sync` exited with 6. After a restart all were acknowledged. |
| 600 MB, one of them filled by a file at the start, which is then deleted | All were acknowledged. |
| 600 MB | The same |

Meanwhile `service status` showed each relay as 100% full, but called the cell whole without saying that it refuses saves. It says that only once a relay has reached its limit to the byte.

## Earlier runs

These ran on release builds from the day of the release, 7 and 10 at a time, on 32 cores with a load of 60 to 100. No run showed a wrong answer or a stall of the program.

| First seed | Runs | Held | The others |
| --- | --- | --- | --- |
| 84413518 | 21 | 18 | Two upgrades met a mistake in the scene, and one lie found no call to change. |
| 700835887 | 23, with 160,548 calls and 2,921 faults | 22 | The checker crashed on a token that the record had cut short. |

Those three mistakes of the tool are mended. The seeds 84413537 and 700835893 then held, as did four more storms whose buckets lost 405 objects. The longest run of the second set took 428 s.

At 7bd23392 the suite ran once, from seed 605321755, with two runs that begin on 0.9.0: 211,208 calls amid 4,988 faults. No rule was broken.
One of the 25 runs still counts as failed: the lie for "order of values" could not be planted there either.

## The testers' cases

The 280 scripts in which earlier testers wrote down their finds ran on a release build from the day of the release, 10 at a time. **None showed a regression or an open bug.**

| Kind | Passed | Kind | Passed | Kind | Passed |
| --- | --- | --- | --- | --- | --- |
| agreement | 17 of 17 | moves | 9 of 9 | service | 1 of 3 |
| apps | 6 of 6 | networks | 22 of 22 | silence | 8 of 8 |
| buckets | 9 of 9 | operator | 2 of 8 | sizes | 3 of 3 |
| clients | 25 of 25 | people | 5 of 5 | space | 19 of 19 |
| consent | 1 of 1 | phones | 4 of 4 | theft | 8 of 8 |
| data | 6 of 7 | pushes | 4 of 4 | vaults | 3 of 3 |
| disks | 23 of 23 | record | 2 of 2 | views | 30 of 30 |
| large | 4 of 4 | relays | 23 of 23 | | |
| links | 18 of 18 | seats | 19 of 19 | **All** | **271 of 280** |

Two of those first failed to set up, for want of `hpack` and `ntfs-3g`. On a later build of that day, all that pass did so again, but for `file-vault-never-resumes`, which compiles the library and ran once.
The 34 on thefts, data, buckets, pushes, sizes and the other bugs of 0.9.0 passed three times in a row over the two builds. These nine do not pass:

| Case | Why | What checks its promise |
| --- | --- | --- |
| `renamed-photo-is-in-neither-place` | It renames by a put and a delete. | With `apply` it passes, three times. So does the case of that name in `tools/cases/batches/`. |
| `import-gap-closes-too-early`, `import-ignores-copy-earlier`, `repeated-import-bans-again` | They need PostgreSQL. | The cases of those names in `tools/cases/imports/` |
| `init-after-killed-move-fails-syncs`, `killed-move-keeps-lifted-ban` | The same. No case had these stories on cells. | Now `init-amid-killed-move-fails-syncs` and `killed-move-keeps-lifted-ban` in `tools/cases/cells/`, which kill a move at each of its three stages. They passed from the start, so neither has been seen to fail. |
| `bad-database-page-blocks-journal` | It needs PostgreSQL. | `a_damaged_mailbox_counts_for_nothing_until_both_twins_have_refilled_it`, which is simulated |
| `renew-skips-unlisted-cell` | `service renew` is gone. | Nothing needs to. |
| `rotten-s3-object-never-refilled` | It lacks `--bucket`, and allows less than [the new rule's quarter of an hour](changed-checks/errors-of-one-object.md). | With both changed, on a cell and SeaweedFS, the photo was acknowledged after 18 minutes. That ran once. |

Of 271 controls, 268 pass. The others were changed for a rule, and their copies in `tools/cases/` pass:
[`accept-after-request-blocks-move`](changed-checks/moves.md), [`unseated-phone-cannot-drop-copy`](changed-checks/invites.md) and [`housekeeping-cancels-deletion`](changed-checks/upgrades-and-controls.md).

At 062c1dbe, all 278 cases of earlier rounds passed, and 275 controls. Those three controls fail on 1f96463d too.
Of the 87 that were found on 1f96463d, 85 passed, and 86 controls. `edit-of-pending-edit-leaves-first-value` failed. `first-init-ignores-lost` could not set up, since no import makes a mailbox current. Its copy in `tools/cases/` passes.
