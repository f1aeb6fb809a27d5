# A batch is one run

**Decision:** `apply` saves several puts and deletes as one run. A write descends from the end of a run, and a batch's delete is never repeated alone.

## The problem

A photo was renamed on a metered link, by a put and then a delete. The put waited in the bulk lane, and the delete was acknowledged. Another device and a recovery then had it under neither name.

## Options

The design's trial played 200 random stories with metered links, cuts, edits, a removal and a recovery.

| | Showed part of a batch | Showed the delete without the puts |
| --- | --- | --- |
| Separate calls | 98 | 98 |
| One run | 6 | 0 |
| **One run, and later writes descend from its end** | 0 | 0 |

Only a run's last fact is signed, so no replica can store a part of one. That needs no new format, and replicas of 0.9.0 keep to it. Those stories are not yet part of the hostile simulator.

## A delete that is repeated

A delete is made again in two places: in the spare log if the journal is overfilled, and under a new seat if it is an orphan. Either would part it from its put.
The design had each plain delete begin a new run after a put, so that a delete behind a put is always of a batch. That costs a signature for each such pair, and takes the runs of 0.9.0 for batches.
Instead, a batch's delete lists the hash of the fact before it. That fact is of another key, so the entry replaces nothing. Such a delete is not repeated in the spare log, and under a new seat it follows the puts in their lane.
The saves under a new seat are no batch any more, so both names can show for a while. A batch of deletes alone can be repeated key by key, which frees room and loses nothing.

## Left

[Testing](testing-riders-and-batches.md) found two more ways to part a delete from its put, [which have been closed](batches-that-stay-whole.md).
`apply` takes whole values, and no stream. A rename uploads the value again.
