# Asking what has changed

**Problem.** An app read every key at each launch, and after each `resume`, which always said `Missed`. Reading 100,000 keys took 430 ms even with the store in memory.

## The token

A write changes what its key shows at three stages: indexed, live and settled. The token has the position of each stage in each branch, and the call opens the facts in between.
A page moves those positions only as far as it has read, so paging needs no state on the phone.

| For what changes reads without a fact | Verdict |
| --- | --- |
| A stored random stamp, drawn again wherever that happens | Not built. Each new such place would have to remember it, a read would write, and a folder that is put back brings its old stamp along. |
| "Read everything" after each removal and each release | Simple, but an identity would pay that about once a month. |
| **A digest of the state that reads depend on** | Built. It has the heads, the phone, the journal's local number, the device's stream, the unreadable facts and the parked orphans. The call writes nothing. |

An app reads the keys after it has the token, so it may see a later state, and the phone may then go back to the token's. Two cases do that:

- The folder is put back, and loses a save that the app had read. The heads then match. The stream in the digest does not.
- A removal makes a write an orphan, and a base makes it live again. So after a removal the call lists all that was unsettled at the token.

A fact that a compaction has dropped in between has no key any more, so the app reads everything. A planted bug that passes over such facts was not caught by the seeds
in 100 s: a later write of the same key lists it anyway. Only a device that lacks that later write needs the rule, and no test makes one.

`resume` compares a digest of the vault's stamp and of each journal's summary row with the one from `suspend`. A note that the other process leaves would be lost with a kill.

## Figures

`cargo test --workspace --bench cli -- changes KEYS PYTHON`: the development build, medians of 5 in ms, on 32 cores with a load of 40 to 65. One case varied threefold between runs,
so only the orders of magnitude count. All keys are acknowledged, and then some are saved again. A figure of the program is a whole process.

| Call | Keys | Library | Python | Program, through `serve` | Program, alone |
| --- | --- | --- | --- | --- | --- |
| `changes`, 10 notes | 2,000 | 3.1, 0.8 | 6.2, 2.8 | 16, 12 | 21, 17 |
| | 200,000 | 3.6, 0.5 | 1.5, 1.1 | 36, 10 | 38, 21 |
| `list --pending`, 10 notes | 2,000 | 1.1, 1.3 | 3.2, 2.0 | 12, 12 | 37, 20 |
| | 200,000 | 4.3, 0.4 | 1.1, 0.8 | 28, 28 | 31, 28 |
| `changes`, and a value of 32 MiB | 200,000 | 32, 34 | 92, 67 | 88, 77 | 79, 96 |
| `changes`, and 20,000 notes | 200,000 | 103, 264 | 145, 148 | 467, 300 | 582, 625 |
| `list --pending` of those, before the window | 200,000 | 1,708 | 1,512 | 970 | 918 |
| The same with it | 200,000 | 418 | 404 | 294 | 489 |

Two figures in a cell are two runs.

**The worst gap** was a long listing of pending keys. Each page opened all unsettled facts, and once that cost too much the pages walked the whole index. A listing now keeps a window of
32,768 names between pages, and walks the index only when about half of the journal is pending. Neither call decrypts chunks any more, but both still read their rows.

## What the simulator found

`fleet hostile --kind batches` renames values with their captions, and keeps mirrors. Seeds 0 to 60, 1000 to 1400 and 7000 to 7500 had no wrong mirror, and these failures:

| Seeds | What | Outcome |
| --- | --- | --- |
| 1014, 1136 | Damage hit a chunk of a pending batch. A successor copied the caption as firm. Worse, keeping the orphans would have deleted the old name of a photo whose new copy was lost. | Fixed. Such a batch's deletes are lost with the value, and its other puts are only orphans. Dropping all of it was simpler, but loses sound notes. |
| 1238 | A device's folder was put back, and it replaced its key before its lost saves came back. Those are orphans, and the device lists them, but the calm waits for their acknowledgement. | No batch has a part in it. [The calm was wrong](changed-checks/saves-back-after-a-new-key.md). |
| 7316, 7320, 7396 | A parked put was firm in a stale read, and an orphan in the successor. | They pass since [a parked put has one state](batches-that-stay-whole.md). |
| 7477 | After a device was seated again, a value was pending and its caption acknowledged. | It passes since such a device saves a batch again whole. |
| 7358 | With no relay, phones sent 1,872 frames in 20 s after all had finished. | [Large values were still on their way](testing-changes-and-batches.md#seed-7358). |
