# Special stretches, and the index

[formats.md](../../docs/formats.md#facts) has the layout of a fact. These are the values in it that have a further meaning.

## In any journal

- A stretch from 0 to 0 [lists a write](saving.md#listing-a-hash) by its head. A bare one from n to 0 marks the nth last write of a batch with puts.
- A batch's delete **spares** each value that it replaces, so that the value shows in any view that lacks the batch. That is a stretch from 1 to 0 with the value's head, and then one from 2 to 0 with the head before the delete.
- A value in `kinfold:pins` lists holders' seats, each with the journal, identity and device that it has signed for.
- A [rider](saving.md#listing-a-hash) is a delete in `kinfold:riders`, named by a head in hex.

## In a successor

[succession.md](succession.md) explains lists, tallies and marks. The **grounds** of one are the pending facts of other devices that it rests on.

- A copy that must stand beside another value goes into a **side stream**, which bits 27 to 30 of a log's stream number name.
- A copy ends with its original's position, and 8 bytes of the hash of that and of each save that it ends. Then come 8 bytes of 1 and its rank, and in a copy of a copy 8 zeros and the first original's hash.
- A list of replaced saves is a value with up to 8,191 such hashes. Its tally has the heads of some copies and their hashes. A list or a mark may end with the heads of its grounds.
- The orphan of a write that is not firm names that hash with each bit inverted. Its only end is a digest of what its key showed. The save that keeps it is a copy that ends the inverted hash, or else no copy, and ends the true one.

## A device's index

The index is made from the facts, and again after a repair. It is two sorted maps in numbered pages of about 2 KiB, encrypted under a key in the vault. A directory gives each page's number by its last key.
The first maps context, name and branch to the last write: its position, hash, data key, length, chunks, time, sitting, what it dismisses and its original. The second adds the inverted position to the key, and has the replaced writes.
