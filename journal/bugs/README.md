# What the fixes since 1f96463d cost

Each file here has one bug, with its own cost. These are the largest.

## Speed

Release builds, three runs each in turns on 32 idle cores, with no warm-up. The benchmarks `life` and `relay` were f82ad153's for both, with each commit's own program as the relays.
No run had a violation or a wrong answer.

| | 1f96463d | f82ad153 | Ratio of medians |
| --- | --- | --- | --- |
| **`fleet bench`:** acknowledged facts for each CPU second | 167.0, 148.0, 156.6 | 152.9, 156.1, 151.5 | 0.98 |
| Saves on time, % | 99.45, 99.28, 99.44 | 99.37, 99.44, 99.41 | |
| The relays' CPU seconds | 28.3, 32.3, 30.4 | 30.9, 30.5, 31.4 | 1.01 |
| The phones' CPU seconds | 79.4, 89.2, 84.4 | 86.8, 84.8, 87.4 | 1.03 |
| The largest process, MiB | 209, 207, 202 | 212, 214, 208 | 1.02 |
| **With `--cells 1`:** acknowledged facts for each CPU second | 135.0, 135.4, 126.5 | 125.2, 131.3, 136.4 | 0.97 |
| Saves on time, % | 96.96, 96.85, 96.48 | 98.18, 97.63, 97.49 | |
| The relays' CPU seconds | 49.4, 49.4, 53.1 | 49.2, 47.5, 45.9 | 0.96 |
| The phones' CPU seconds | 74.9, 74.4, 79.6 | 84.5, 80.2, 77.0 | 1.07 |
| The largest process, MiB | 197, 197, 196 | 203, 201, 200 | 1.02 |
| **`life`,** at 57, 65 and 73 days: a lone relay's CPU for a person's day, ms | 20.95, 23.48, 24.32 | 18.58, 22.72, 20.92 | 0.89 |
| Written, MB | 0.270, 0.194, 0.384 | 0.263, 0.282, 0.361 | 1.04 |
| A returning guardian, ms | 14.06, 20.63, 19.49 | 15.75, 19.75, 16.34 | 0.84 |
| Phones' CPU for a day, ms. Both have the phones of f82ad153. | 126.3, 134.3, 133.8 | 124.0, 137.7, 132.6 | 0.99 |
| **`relay -- ceiling PROGRAM cores=4`,** with a site killed: saves a second | 5,545, 5,246, 6,074 | 6,720, 7,387, 7,682 | 1.33 |

The main job's medians are 2 to 3% lower, inside the range of 1f96463d's runs, so three runs can neither show nor rule out a cost of that size.
With a cell, the phones' median is 7% higher and just outside that range, which was not traced. The largest process has 2% more. A cell's ceiling and its saves on time are better in every run.

### Earlier runs

`kinfold fleet bench --cells 1`, in the same way, with the fixes up to 273799b3:

| | 1f96463d | 273799b3 |
| --- | --- | --- |
| Acknowledged facts for each CPU second | 118.7, 130.4, 131.2 | 123.4, 136.3, 130.2 |
| Saves on time, % | 96.4, 96.5, 97.9 | 97.0, 96.6, 97.0 |
| The relays' CPU seconds | 56.3, 52.2, 50.0 | 55.4, 49.7, 52.6 |
| The largest process, MiB | 202, 198, 202 | 196, 204, 198 |

No difference shows. That load is far below a cell's ceiling, which was not measured. These would show there first:

- A relay writes a few bytes after each sync, and syncs once more each second.
- A relay of a cell reads 4 MiB a second to find rot.
- Every frame counts against one budget.
- A relay that pushes makes one more small commit for each save, and a phone one more sync in a wake that uploads one.

The later fixes, with `benches/disk_use/run PROGRAM --cells 1` and `relay -- ceiling PROGRAM cores=4`, in turns on an otherwise idle machine. The host disturbed the run with a star.

| | ffa99de1 | 19530284 |
| --- | --- | --- |
| Acknowledged facts for each CPU second | 133.3, 130.0, 128.6 | 124.1, 127.7, 94.2* |
| Saves on time, % | 97.5, 97.2, 97.5 | 97.3, 97.4, 92.7* |
| The relays' CPU seconds | 46.2, 47.4, 48.0 | 49.8, 48.2, 60.8* |
| A cell's ceiling, saves a second | 7,171, 5,976, 7,670 | 7,161, 7,121, 7,634 |
| Saves done at ten times that load | 3,253, 11,108, 3,414 | 4,063, 3,059, 2,197 |
| Back in time after a burst, s | 5, 4, 5 | 8, 6, 5 |

They cost the main job about 4%, which was not traced. **At ten times its ceiling, a cell did 29 to 57% of that in five of six runs, on both commits.** The target is 80%, and [earlier runs](../ceiling-of-a-cell.md) had met it.
The one good run was offered 60,000 saves a second, and the others over 70,000. [The benchmark was at fault](../ten-times-the-ceiling.md): it sent no more than that.

## Availability and room

| Fix | Cost |
| --- | --- |
| No import makes a mailbox current. | Each journal's wakes fail until a quorum of its guardians has woken. Saves go through. |
| [A share and a proof](../a-share-and-a-proof.md) | One identity can take 37 GiB of a relay, where it took 3.25, and [13 GiB of a guardian](named-orphans-fill-a-guardians-phone.md). Past one share, a recovery needs an upgraded relay with room for a whole fork. |
| [One rule for values](../one-rule-for-values.md) | A metered device that holds half of a batch answers `busy`. |
| [Carrying writes over](../carrying-writes-over.md) | Keeping an orphan can need a decision on others first. |
| Twins notice two machines with one key. | After a crash that closed no connection, a relay waits up to 7 s for its twins. |
| [A removal lasts](../leaving.md) until it has ended. | Two devices that remove each other get no news until one is gone. |
| A wiped phone takes a few [tails](../tails.md). | After each loss of its data, it can hold 2.25 quotas more of a thief's facts. |
| A stolen device attests no wait. | With no relay and one device out of reach, a recovery needs the second yes. |
| [A slow cell](../a-slow-cell.md) keeps its phones waiting. | A stuck mailbox says `busy` after up to 10 s, where it took 2. A phone that reaches only a relay 1 s from its twins is not served. |
| The second mailbox shows a question at once. | A question can come twice, and a thief with altered software can double the bounds on visible pushes. |
| [One proof of a snapshot](known-snapshot-keeps-other-wards-seats.md) costs every seat. | That phone needs a new seat from each ward, and a recovery if it is its owner's only device. |
| A take-over passes [16 tails](../tails.md#a-take-over-with-no-bypass) with no bypass. | A thief can leave 0.56 quotas more on each guardian. |
| A phone is [not added again](sleeping-remover-starves-readded-tablet.md) while a device asks for its removal. | It waits until that device has woken, or is removed. |
| A full relay keeps a damaged mailbox. | That mailbox answers `busy`, and frees no room, until the disk has 5 MiB. |
| An overloaded relay [sends guardians off](../ten-times-the-ceiling.md). | Past about 4,700, they stay away for 30 to 90 s, even if the overload ends sooner. |
| Replicas [name their genesis](../two-geneses.md). | 10 bytes in each answer or push that may bring facts |
| A refused `put_many` saves nothing. | It reopens the phone, which ends its links and uploads. |

## Formats

A depot has version 4, and a new file, `synced`. Relays greet each other with a [revision](../revisions-between-relays.md). Phones and relays have new hints and a new letter, which earlier releases skip.
A cell's disk note has [milestones](../milestones.md), so 1f96463d takes a disk that is given back to it for a new one. The copy of the bans has checksums.
