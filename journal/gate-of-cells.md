# The gate of cells: what fresh seeds found

**Result:** the gate is not met yet. It asks for 1,000 fresh seeds of each kind of `hostile --cells`, and for 98% on time on four cells. The runs below found no lost upload and no wrong answer of a cell.
They are all from before layouts could change in a trial.

## Runs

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
