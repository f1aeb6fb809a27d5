# The gate of cells

**Result:** each failure that the design lists is a test on real processes, and a relay that is held to 512 MB refills 200,000 mailboxes under load.
The gate also asks for 1,000 fresh seeds of each kind of `hostile --cells`, and for 98% on time on four cells. Those are [not shown](#runs).

## Which test is which failure

The tests are in `kinfold-cli/tests/service/`. Each runs under the load of 84 phones, checks their whole history, and has a reader that tries each "caught up". The last column has the exceptions.

| Failure | Tests | Not shown |
| --- | --- | --- |
| A site dies, freezes or is cut off | `each_site_dies_in_turn`, `a_site_freezes_and_wakes`, `a_site_that_is_cut_off_never_says_caught_up` | No test has a time limit. The benchmark `pauses` [measures that](auditing-cells.md#figures). |
| A twin is slow | `a_twin_is_slow` | The same |
| A link between twins fails one way | `twins_whose_link_fails_one_way_go_on_through_the_third` | A save or a vote [can take two minutes](#a-failed-link-costs-a-minute-each-way). |
| A site is away, and another relay restarts | `with_a_site_away_and_another_restarted_saves_go_on_and_wakes_need_guardians` | |
| All three restart, or a disk is put back | `all_three_restart`, `an_old_disk_and_a_twin_that_was_away_never_say_caught_up` | |
| A site returns after two weeks | `a_site_that_returns_catches_up_and_brings_no_banned_journal_back`, and the case `site-returns-after-weeks` | Only the case has the weeks and a deleted identity, and it has no load. |
| A disk is empty | `an_empty_disk_is_refilled_by_its_twins`, `with_a_site_away_and_another_empty_saves_go_on`, `a_cell_that_restarts_with_an_empty_disk_needs_only_its_guardians` | The last has no load. |
| Two sites are lost | `with_two_sites_lost_the_third_confirms_nothing`, `two_sites_are_lost_for_good` | |
| A site is lost amid a move | `a_site_is_lost_and_the_command_is_killed_at_each_layout_of_a_move` | |
| A 128 MiB upload | `notes_and_votes_go_on_beside_an_upload_of_128_mib` | How long that journal's own notes wait |
| All members save at once | `all_members_save_and_wake_at_once` | It counts no comparisons. An answer [may wait for a further round](rounds.md). |
| A rolling upgrade | `a_rolling_restart_keeps_nobody_waiting`, `in_a_rolling_upgrade_new_goods_hear_busy_until_two_twins_know_them` | The later release is today's program behind a translator. |
| Bad goods get into one relay | `bad_goods_in_one_relay_reach_no_twin` | Only a spoilt run. That relay keeps it. |

An unknown kind of message between twins ends their link. The cell goes on while only one relay sends it, so a later release must not send one to an older twin.

The last two tests were tried on a program that takes a twin's runs unchecked, and says that it holds unknown goods. The upgrade's test failed, but the other passed, since its reader still got the true value.
It now looks for the spoilt bytes on each disk, and fails on that program.

## A failed link costs a minute each way

This has [since been fixed](bugs/third-twin-misses-offer-of-dead-site.md).

The test of a failed link mostly takes 5 s, and sometimes minutes. Those runs wait for tours, as the design allows: "News may take a minute." All of these 62 runs passed, several at once on a debug build.

| Runs | Took | Tours waited for |
| --- | --- | --- |
| 36 | 5 to 11 s | 0 |
| 8 | 22 s, of twelve that started together beside a build | 0 |
| 4 | 62 to 64 s | 1 |
| 7 | 121 to 122 s | 2 |
| 7 | 181 to 182 s | 3 |

The relays first meet as a run starts, and tour every 60 s from then, so each slow run ends just after a tour. The waits are the crowd's, for "notes and votes" and "every save".
In the three slow runs whose logs were read, only the lanes between the two parted relays were down.

Say that A and B are parted. A confirms a save with C, but C begins no round for a twin's goods. So a phone that waits at B hears of it by B's next tour of C, unless some other round brings it first.
The guardians' receipts come back the same way. These are simulated seconds, with the owner at A and no other traffic, in 8 placements of the guardians.

| Guardians | A save | A rotation | Two, asked for together | Three |
| --- | --- | --- | --- | --- |
| Any at C, or three at A | Up to 1 | Up to 1 | Up to 1 | Up to 1 |
| None at C, and three or more at B | 105 | 105 | 225 | 345 |

`with_guardians_behind_a_failed_link_a_save_and_a_vote_take_a_minute_each_way` holds a save and a rotation to 120 s.

**The test can still run out of patience.** Each of its waits may take 240 s, and the longest here took 119.7 s. But the crowd rotates at random, and rotations take turns.
If an identity of the last row has three left when the crowd stops, the wait for "every save" fails. Two barely fit. No run had either.

A cure to try: C begins a round of its own for the goods of a twin that reports no sure third, while C reaches that third. More frequent tours would do too, at the cost of comparing sums that load keeps changing. Neither was built.

## Refilling and restarting

`cargo bench -p kinfold --bench relay -- cell` fills two relays, and starts the third on an empty disk with `RLIMIT_DATA` at 512 MB and a quarter of that as its cache. The files' pages are evicted each second.
Meanwhile 12 phones save about 100 times a second in all, and 4 guardians keep returning. All ran on four cores of a busy machine, in an optimised build without LTO. Each refill was run once.

| Mailboxes | Trial | Seconds until it has confirmed a save as a sure relay | Peak MiB | Others' saves: p99 and longest, in ms |
| --- | --- | --- | --- | --- |
| 200,010, with 4.1 GB | Refill | 274 | 333 | 152 and 878 |
| | Three restarts | 2.2, 2.4 and 2.2 | 128 | 29 and 35 |
| 650,010, with 2.6 GB | Refill | **It ran out of memory** with about 540,000 | | |

After the first, that relay served every fact of 14,310 mailboxes, and had to pull none.

Three copies of a million mailboxes take 16 GB, and the disk had no room for that. So one of **two** relays with 1,000,470 mailboxes was started three times by hand, with that cap and no load.
It was open after 3.9, 5.4 and 5.2 s, had caught up with its twin after 4.5, 5.8 and 5.3 s, and took 265 MiB. The target is 30 s.

So memory is not bounded by the settings alone. By those restarts it grows by about 180 bytes for each mailbox, probably for the depot's index.
The rest was [the cache, which the refill filled](what-a-refill-and-a-move-take.md#a-refill-filled-three-caches).

## Runs

The runs below found no lost upload and no wrong answer of a cell. They are all from before layouts could change in a trial.

The first column is from before [the checks were mended](changed-checks/gate-of-cells.md), and the second from after all but `bounded`. Both have the cures of [new disks](new-disks.md) and doubts.

| Kind | Failed, of seeds from 92000000 | From 93000000 | CPU s for a seed |
| --- | --- | --- | --- |
| `honest` | 0 of 150 | 0 of 1,000 | 1.3 |
| `liars` | 2 of 150 | 1 of 1,000 | 2.0 |
| `narrow`, `disks`, `deletes`, `edits`, `repairs`, `snapshots` | 0 of 150 each | | 1.0 to 3.1 |
| `releases`, `moves` | 1 of 150 each | | 1.4, 1.7 |
| `people`, `consent` | 0 of 150 each | | 3.7, 4.4 |
| `months` | | 1 of 100 | 15 |
| `months --service` | | 1 of 300 | 10 |

So 1,000 of each take 14 hours of CPU.

## Why it is slow

`people`, `consent`, `releases` and `months` had never finished on cells, and a timer that polls in virtual time was the guess. There is none: the machine had been crowded. A seed of `people` takes 2.5 s of CPU on cells, and 1.1 s on separate relays.

| Share of a seed of `consent` | |
| --- | --- |
| Phones' flushes | 26% |
| The audit | 18% |
| Twins' frames | 9% |

About half of all the time is signatures. Remembering the verified ones across the simulated hosts would be a path round the cryptography that only tests take, so it was not done.
Sharing the audit's verdicts among disks with equal digests would save about a tenth, and would trust the digests that it is there to check.

## What failed

| Seed | What it showed | Cause |
| --- | --- | --- |
| `disks` 91000043 | A guardian never found its seat again | The cell: [a new disk left it in doubt for good](new-disks.md). Cured. That was also why `buckets` kept condemned objects. |
| `liars` 77200147, 92000125 | A receipt that no disk has was shown, or missed | [The audit](changed-checks/gate-of-cells.md). The second came from the first change to it. |
| `releases` 92000088 | A digest of goods on one disk | The audit |
| `honest` 91000017, `liars` 92000056 | A word with too late a date | The checker of `as_of` |
| `liars` 93000806 | A relay past its limit | The checker lacked the rule that twins take all |
| `moves` 92000110 | A device's own acknowledged save was gone | Probably the ledger: a write had replaced it through two others, of which one had listed it by hash. Not confirmed. |
| `months` 93000029 | A replaced value stayed for 130 days | **Open.** [A write that lists another waits for that one's release](#two-waits-in-a-row). Neither the cell nor the recovery has a part in it. |
| `moves` 55002, on b0b79c89 | A relay held 60,927 bytes, with 57,344 allowed | The cell: [a move's copy heeded no limit](what-a-refill-and-a-move-take.md#a-move-heeded-no-limit). Cured. Seeds 55000 to 55039 of `honest`, `liars` and `buckets` passed there. |
| `months --service` 93000183 | A service on PostgreSQL held 101,127 bytes, with 98,304 allowed | **Open.** Guardians were refilling two cells. |

## Two waits in a row

Seed 93000029 of `months` ends with `e2590a52` still held. Its trace shows these writes of one key, all made while the earlier ones were pending.

| Write | Its device holds | So it |
| --- | --- | --- |
| `797cb033`, 142 KB | | |
| `e2590a52`, 32 bytes, on the same device | The large value, in its other log | Lists that by hash |
| `33c9174e`, a delete on another device | The small value, but not the large one | Lists the small one, and descends from neither |

Only the small value's list then hides the large one. So `take_needed_lists` in `survey/steps.rs` keeps it until `needs_hiding` finds the large one *released*. Being named in the same compaction is not enough.

| Day | What happens |
| --- | --- |
| 3 | The asked compaction commits, without the small value. |
| 33 | It is released. Only now can the small value go. |
| 66 | The device has found it at a weekly look, has gathered for 21 days, and compacts again. |
| 156 | That wait would end. The trial ends on day 130. |

The writes, what each device showed and the days are from the replay. The trace shows no lists, so that step is from reading the code, whose timers fit the days. The first guess, that the recovery had hidden the value, has nothing for it.

Nothing is lost, but each link of such a chain costs a whole further wait, and a small value stays readable for that long. The checker is right, and must stay.
A cure to try: let a listing write go in the compaction that names all that it hides. Both the plan and each device's check must then see to it that a crowded compaction never names the one without the other.
[That was built](one-wait-for-a-list.md).

## Months on a service

On 0.9.0, seed 78100159 of `months --service` ends with seven replaced values still held. Later builds draw another story from that seed.

| Day | What happens |
| --- | --- |
| −24 | A compaction commits. Seconds later four new guardians are seated. Of those who leave, one is lost, and one has had its vault put back. |
| 0, 36 | Two more compactions commit. |
| 66 | The first wait is over, and a device proposes the release. Only the guardian who stayed votes. The owner's app shows the code. |
| 105 | The second compaction is released, after giving way to that open question for 14 days. |
| 126 | The third wait is over, and gives way too. The trial ends on day 130. |

That is R17 as written: a new guardian needs a yes until each leaver has said that it said no to nothing, and those two never can. Nobody in the story answered the code. Now they do, if a guardian that has failed has left.

## Four cells on real processes

`faults.toml` ran with `--relays 15 --cells 4 --speed 10`, with site 0 down from day 0.3 to 1.3, site 1 from 1.8 to 2.4, and no vault put back.
It had no violation. With 10 script seconds of slack, 95.8% of 3,828 due saves were on time, at a load of about 60 on 32 cores. [One cell](auditing-cells.md#figures) had 95.7% at a load of 30 to 140, and 98.2% at 25.

## A guardian that only listens

It probed a quiet link every 15 s, so it took up to 16 s to leave a frozen site.

| Option | Verdict |
| --- | --- |
| Probe every 3 s | Five times the probes of every idle phone. |
| **Probe 3 s after the last news, and double the wait up to 15 s** | Chosen. It costs three probes for each burst of news. A guardian that has had no news for 15 s leaves as late as before. |

## Fresh seeds after the deletion

`kinfold fleet hostile --cells --kind KIND --seeds SEED`, at eef7eb83, with 300 to 400 seeds from 31000000 of each of the 16 kinds. Eight failed. A later commit may draw another story from the same seed.

| Seed | Kinds | What the checker said |
| --- | --- | --- |
| 31000040 | `moves` | A relay has shown a run that only its own site had synced (rule 3). [The audit was wrong](bugs/audit-faults-whole-answers.md), here and in the next three rows. |
| 31000114 | `edits`, `repairs`, `snapshots`, `batches` | The same |
| 31000253 | `liars` | An answer lacks a receipt that two sites had synced before the question (rule 4). |
| 31000234 | `people`, `consent` | An answer lacks a run that all three sites had synced. |
| 31000055, 31000186 | `buckets` | A relay has 531,069 or 413,182 bytes, and its limit is 344,064. [Fixed](objects-in-cells.md#a-twin-that-hauls-late). |
| 31000284 | `pushes` | The hosts never stop sending. [Fixed](pushes-in-a-cell.md#twins-that-never-stopped-writing). |
| 31000069 | `batches` | A successor lacks the orphan of a value that is not firm. Fixed: a removed seat's orphaned delete had hidden its own pending edit. |

Six more failed at that commit. `narrow` 31000410 and `deletes` 31000465 were the audit too, and `buckets` 31000320 was a relay past its limit.
`edits` 31000466 and 31000477, and `batches` 31000464, failed with the words of 31000069. The first two have its cause, and pass now. The third had drawn another story by 1f96463d.

### Further seeds

The 16 kinds then took turns on cells, with 3,720 seeds from 41000000 at 1f96463d, and 2,874 at 262d347a. Seven failed, about one in 940. So did one of 1,200 on separate relays, in the last row.

| Seed | Cause | State |
| --- | --- | --- |
| `edits` 41001160, `pushes` 41002865 | The audit | They pass the [mended one](changed-checks/audit-after-a-loss.md). |
| `buckets` 41001385, 41004745 | A relay past its limit, like 31000055 | Not traced. They pass since that fix, perhaps with another story. |
| `buckets` 41004270 | [A successor shows a replaced film, and no orphan](bugs/film-returns-behind-a-deleted-note.md) | **Open,** with an expected failure |
| `months` 41005611 | [The model of what users see](changed-checks/unseen-values.md) | Mended |
| `repairs` 41005774 | [A replaced save returns as an orphan](bugs/replaced-save-returns-as-an-orphan.md) | Fixed |
| `edits` 33000276 | [A late closing names too little](bugs/late-closing-relies-on-a-base-that-it-leaves-out.md) | Fixed |

Later builds ran 10,440 more on cells, and 480 on separate relays. Of those on cells, the last 2,328 were at f7466e0d, and none of them failed.

| Seed | Cause | State |
| --- | --- | --- |
| `releases` 41009641 | [A compaction restarts a deal's week](bugs/compaction-restarts-a-deals-week.md) | **Open,** with an expected failure |
| `repairs` 41011707 | [The audit](bugs/audit-reads-the-wrong-disk.md) | Mended |
| `liars` 41017209, on separate relays | [A late closing drops a base](bugs/late-closing-drops-a-receipted-base.md) | **Open,** with an expected failure |

Five of all these were new finds in the code of phones, so further seeds will probably find more. The gate's 1,000 seeds of each kind on one commit are not shown.

## Later gates

The gate of 1,000 seeds of each kind on one commit is still not met.

| Commit | Seeds | Failed |
| --- | --- | --- |
| ffa99de1 | 100 of each of the 17 kinds from 33000000, and 500 more of the first 12 | 5: [two](bugs/twins-hand-back-a-foreign-mailbox.md), [one of the simulator's own](changed-checks/a-simulated-index-cannot-rot.md), [one](bugs/replaced-note-of-a-wiped-device-stays.md), and `batches` 33000313, where phones kept sending to a full mailbox |
| 7bd23392 | 150 of each kind from 34000000 | 2: [a relay's limit](bugs/small-relay-passes-its-limit.md), which was the checker's, and [a replaced value](bugs/replaced-value-is-never-dropped.md) |
| 062c1dbe | 1,000 of each of the 17 kinds from 36000000 | 7, in the table below |

None of those seven is fixed, so the gate is not met.

| Seed | Cause |
| --- | --- |
| `disks` 36000577 | The product: [a relay joins four deletes](bugs/relay-joins-deletes-that-fit-only-one-by-one.md), and no guardian has room for that run. |
| `renames` 36000515 | The product, partly traced: [devices cancel their own compaction](bugs/compaction-fails-its-last-check.md), so space comes back late. |
| `disks` 36000736 | The checker of wakes. It demands all that is on the dialled relay's disk. The two facts were on no other relay's and were never confirmed, so the cell rightly did not show them. It fails at 6ebbfb12 too. |
| `snapshots` 36000889 | The simulator's `StoreDepot`. With rot in two mailboxes, forgetting one empties the whole store, while the other stays in the relay's cache. That one then adds rows to a mailbox which no longer opens. The depot on real disks forgets one bin at a time. |
| `renames` 36000429 | The audit. A receipt was held in a move's former cell, and refused in the new one, at the same digest. All disks were then wiped, and the answer admitted its `Lost` gap. The audit counts no step from refused to lacking as a loss, and so excused nothing. |
| `releases` 36000042 | Not traced. A relay keeps a mailbox of another cell. It is an expected failure. |
| `pushes` 36000598 | Not traced. 830 frames are sent with nothing left to do. It is an expected failure. |
