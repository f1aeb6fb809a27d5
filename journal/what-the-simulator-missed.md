# What the simulator missed

21,000 fresh hostile seeds were clean on 6a26ea1, which failed about 200 cases on the real programs. A model added what follows.
[simulator.md](../crates/kinfold-fleet/simulator.md) describes it as it is now.

| It lacked | It now has | Planted bugs that show it |
| --- | --- | --- |
| Any view of pending saves, deletes and orphans | `check/seen.rs`, the edits on one seed in four, and the kind `edits` | `orphan-comes-back`, `discard-drops-a-value` |
| Narrow excuses | The rows below, rot on every guardian that is left, and a delete in a full journal | `repair-drops-the-rest`, `full-journal-refuses-deletes` |
| Wakes while months pass | The kind `months` | `metered-device-never-checks` |
| People who say no or change roles | The kind `people`, and a way out for each phone after every calm | `objection-ends-with-its-question`, `declined-recovery-traps-phone` |

The model of edits knows nothing of ancestors, since a copy of the reducer would share its mistakes. It notes what each device showed just before it wrote.
A phone makes some writes again by itself, and no call returns those. So once a phone has had rot or a new seat, the model lets its writes replace
what they replaced on any device, and the orphans of their keys.

## The checks that had been loosened

| Check | Was | Is |
| --- | --- | --- |
| `durable.rs`, "has ever held" | A guardian counted for a fact that it had held at any time. | No sync may take a fact from a disk, unless a fault has struck it or the phone leaves, which `waits` checks. "Holds it now" would be wrong after a fault: a guardian can be wiped while its receipt is on its way. |
| `durable.rs`, unnoticed rot | Ignored. | Still ignored there. The row was sound when it was synced, and a phone cannot know of rot in a row that it has not read. But rot may cost no small edit outside its own row, and rot on all guardians no recovery. |
| `deletion.rs` | Up to 8 months. | 3 months, in which no phone is switched off. The first check was wrong to count a month that ended in a reboot (P70). Reboots still strike in the month before. |
| `trial.rs`, read errors | Counted as "no view". | A value that is listed must read. |
| `trial.rs`, pending saves | Any fault excused all of a phone's. | A save is excused only if no sound, active phone holds it. An edit that is gone must be reported as lost. |
| `tests/node/convergence.rs` | Left out a guardian whenever the owner saw `DataLost`. | A fact that it held when it was wiped must be on no phone. |

## Faults of the new checks

| Seeds | What happened |
| --- | --- |
| `people` 9, 13 | A removed device with orphans refused a guardian's seat until its user abandoned them. That is right, and the story now does so. |
| `people` 3, 23 | A revoked guardian left after 30 days, as if it had resigned. `waits` now counts its notice from the recovery that revokes it. |
| `people` 15 | The only device cancelled a deletion in one wake with a relay, and slept. That relay had a rotten row, and forgot the mailbox before any guardian woke. The cancel was never shown as done, and no phone could have known of it. If every mailbox can have rot, guardians now share that wake. It is a [known issue](destroy-only-on-consent.md). |
| `edits` 10443 | `wakes` asked that a peer have a large save that had become an orphan in that wake. Such a save stays on its phone, which had sent its copy. |
| `edits` 10750 | A new device took back a base that fitted nowhere (R16). `durable` lets just that go: one base, in a full journal, that no quorum has held. |
| `edits` 10954, 11056 | A full guardian had caught up without orphans that did not fit, as [orphans-fill-the-quota.md](bugs/orphans-fill-the-quota.md) has it. `wakes` lets a fact pass only if the phone has answered `full`, its seat has ended and no quorum holds it. |

They also found two bugs in the product: [metered-compaction-puts-off-photos.md](bugs/metered-compaction-puts-off-photos.md), and a
[delete that stayed pending](bugs/full-journal-refuses-deletes.md#a-delete-that-was-first-in-its-log).

## A seed that failed for longer

In `edits` 7310190, a full guardian caught up without five orphans that four others held, so the allowance above did not apply. Such a phone
[now takes them](bugs/orphans-fill-the-quota.md#a-full-phone-caught-up-without-orphans), and the allowance is narrower.

## Not done

A thief still neither compacts nor takes another's seat. Nobody declines a guardian change. The stories of `people` begin in the calm, so
they meet what the storm has left, and no new faults. The disks are still in memory.

**Honest seed 771193** was the story's fault. `rot_all` means to leave each fact a sound copy, but hit the only one that was left of a fact that its guardian had given
a receipt for. With the device, the relay and two guardians gone, that guardian cannot tell this from the loss of an acknowledged fact, so it is a third failure and the
recovery rightly waits (R14). The story now hits only facts that another survivor holds. No check has changed.
