# A parked value took another value's chunks

A wrong answer, found by `fleet hostile --kind repairs`, seed 21132534 at c375689f.

**How it showed.** A device was put back from a snapshot of its whole disk, and saved a large value at positions that it had used before. The run with its first chunks rotted,
so the rest was parked. Peers then brought the earlier fork. The value showed as an orphan, and began with the chunks of another key's value.

**Cause.** A parked value looked for its chunks by log and position alone, and counted as whole if any fork had those.

**Fix.** It follows each run's hash of the fact before it, back to its first chunk or to a fact that is held. If a run on that way is lost, the value is not shown.

**Test.** `a_parked_value_takes_no_chunk_from_another_fork_of_its_log`.

**Cost.** Listing or reading a parked value reads its runs once more. Of two uploads that took turns, a lost run of one now costs the other too, since nothing else ties its chunks together.
Neither was acknowledged, or a peer would have that run.

**Left open,** until [a later fix](position-taken-for-hash.md). `status` counts no lost fact here, probably because it too goes by positions: `a_lost_save_is_counted_though_a_fork_has_its_positions`.
