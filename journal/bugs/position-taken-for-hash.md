# A position in a log was taken for the fact there

Known bug K7. The other rows were found by reading for the same mistake (a model).

**How it showed.** A device is put back from a snapshot of its whole disk, and saves at positions that it has used before. If a repair or an old data folder then moves it to new logs before it wakes,
it keeps its seat when peers bring the earlier fork.

| It took the other fork's position for | So |
| --- | --- |
| Holding its own tip | `status` counted no loss. A delete did not dismiss the lost save, which came back. |
| Having shown its own saves | It forgot their sittings, and after `replace-key` their tip. A phone that was behind called a pending save acknowledged. |
| Its own runs being settled | It dropped their second copies, so one flipped bit lost a save. |
| A later parked write of a key | The other fork's parked write was never listed, and `export-stale` left out a held one. |

**Fix.** `Journal::ancestry` compares hashes, and answers yes, no or unknown. Only a yes lets a phone forget or drop anything. `parked/ancestry.rs` extends it through parked runs.
There a gap often leaves it unknown, and positions then count unless two facts are known to share one. Positions still give the size of a loss, which is at least one if a hash is lacking.
Before parked rows may go, the vault notes the hash of the lost fact below them.

**Tests.** The last six in `tests/node/repairs/snapshots.rs`.

**Cost.** With a fork, `lost_facts` can be lower than the true number. A phone that is behind answers `busy` for a save that it cannot prove to be below its last view.
