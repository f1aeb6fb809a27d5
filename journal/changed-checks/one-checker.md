# Changed checks: one checker of the real programs

`tools/promise_check` and `tools/record_check` each had their own phones, relays, wires, load and checks, and CI ran neither.
The record check had more faults and stricter checks, so it stays. The promise check is at eadd0294.

## What moved

| From the promise check | Now | Planted lies |
| --- | --- | --- |
| `--upgrade-from`, and `upgrade.py` with its open work and three half moves | `--upgrade-from OLD` does both, at one update | A phone shows less after the update. A value is not restored. |
| `--slow`: five slow relays, a crowd of 24 and three rushes | `--with slow` | A wake catches up early. Too few hold an acknowledged fact. A phone of the crowd swells. |
| Archives | `archive`, in 3 seeds of 10. Each key is now followed, where the old check counted batches. | A key is not restored. Keys are out of order, or outside the prefix. An export lacks one. |
| Copies of each phase | `--with phases` | A history or chain goes back. A phone is a draft again, or active after its removal. A phase is not tried. |
| A rival recovery with too few yeses | Each recovery of a scene | Its refusal does not name the winner. |
| Yeses across a rival commit | `--with consent`. The count of yeses is checked in every run. | Yeses are carried over. The deal ends early. |
| One wake of each phone acknowledges a save | `--with turns` | A save stays pending. |
| A deletion that is cancelled, and copies from before an end | `--with regret` | An identity goes early. A value shows after the end. |
| Cancelled moves, and what a move keeps | Every move | A seat is lost. A forbidden call is not refused. |

The checks of the record check apply to the scenes' calls too. A scene's own expectations are recorded as what it got and what it wanted.
So the five lies about those (the update's two, the refusal, the early deal and the pending save) show only that a difference fails the run.

## What is weaker, or gone

- Scenes other than `slow` are played in a calm, and only when asked for. The promise check played `phases` and `regret` beside a storm whose relays failed, and `turns` on the phones that had been through it.
- A rush has load, but no guardian changes and no killed phones. The storms before it have both.
- A wire no longer looks up which process has called it. A phone that dials another phone's wire gets round its own cut, as it always could in the record check.
- Each guardian in turn had to restore wiped devices alone. `purge` leaves one holder, drawn at random.
- No fault cuts all but two guardians off for 3 s, or silences a relay for every phone at once. Each acknowledgement is checked against who was online, and relays are paused.
- A run with `narrow` need not show a `busy`. One with `slow` must.
- Before the update, an earlier release meets no harm to a disk, as before. It now meets no recovery and no killed relay either.

## False alarms

| Alarm | Cause | Change |
| --- | --- | --- |
| A release counted yeses that nobody had typed, in 2 of 8 runs. | Guardians approve a release or an end by themselves (R17, R18). The promise check's compactions never got that far in a storm. | The count leaves out those two subjects. |
| A put after a move gave 5, and not 4. | `put` refuses a pipe if a `get` failed since the pipe was made. Days pass for the program but not for the kernel, so each pipe seemed days old. That had also been refusing up to 521 of a run's ordinary puts, unnoticed. I first blamed the value being empty, which was wrong. | Values come from a file, so this check no longer tries pipes. |
| A refused import's error had no JSON. | The record kept its last 600 characters, and an archive's path is longer. | It keeps 4,000. |
| `full` came too soon, three times in seed 11. | The check did not know that the quota's last 1/32 takes no value of over 64 KiB (docs/limits.md). All three reached into it. | Such a value must fit in the rest. The check of smaller ones is unchanged. |
| 0.5.0 has no `put --new`, and its `sync` can exit with 0 and say that it has not caught up. | The record check had never run it. | It is not asked for the first, or held to the second. Every later program is. |

The old lie "replicas differ" was missed when its owner had one device in that calm. It now picks an owner with two.

## In CI

The stage `record` plays one storm of seed 2 on a cell, then the recoveries. On a development build and a busy machine it passed 9 times in a row, in 30 to 43 s.
A seed fixes the draws and not the timing, so a rare failure is a find: its record is kept in `$TMPDIR`.

## The second reader

Someone who wrote neither checker compared the two, check by check. The five false alarms are judged rightly, but the exemption for a release or an end was too wide.
It now applies only from day 30, before which no wait can have ended.

| What had got weaker | Listed above | Now |
| --- | --- | --- |
| A phone could use 96 MiB, where the promise check allowed 64. | No | 64 |
| A recovery with too few yeses had to hold no fact. Only its reads were still checked. | No | Each recovery's `status` is recorded and checked. |
| A removed device had to get no save acknowledged. That was checked only after a recovery. | No | After every removal |
| A seat's logs had to last for 16 harms. | No | Restored |
| A loser had to be told the winner in storms too. | In part | In every run |
| A recovered phone was held to all acknowledged data only in reads that ended within 2 s, so a busy machine skipped some. | No | Its first reads always are. |
| An acknowledgement was checked only if it came within 3 s, and a guardian that was cut off counted as online. No fault left just two in reach. | In part | All are checked against who was in reach, and `two_left` is that fault. |
| A phone could dial another's wire, round its own cut. | Yes | A wire looks its caller up again. |
| `phases` and `regret` were played in a calm. | Yes | Relays are killed, frozen and wiped meanwhile. |
| `turns` was played on new phones. | Yes | Also on those that have been through the storms |
| A rush had no guardian changes or killed phones. | Yes | It has both. |
| No relay fell silent for all phones at once. | Yes | `sites` cuts relays off, also one way. |
| Every run ended by planting the lies. | No | One run of the suite does. |

These stay weaker. `purge` draws its one holder, where each guardian had its turn. A `narrow` run need not show a `busy`. An earlier release meets no recovery before its update.
The scenes meet no rotten relay.

One old check was also made stricter. What one device has synced must reach the next, and any fault of any relay used to excuse that.
Now only harm to the disk of the mailbox that both were level with does, or a leap of days.

The lie "epoch went back" was missed when the last status was a deleted identity's. It now repeats an active one.
