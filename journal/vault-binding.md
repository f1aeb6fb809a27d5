# Keeping the store and the vault in step

**Decision:** every change to the vault is first written into the store's own commit, under a stamp.
There is one way to handle a disk error: drop the node and open it again.
[vault-sync.md](vault-sync.md) has what the vault's write costs.

## The problem

R13 orders the writes: data, then vault, then network. That leaves an instant in which the store has
a signed vote and the vault does not. After a crash there, the store would serve that vote to the
first peer that asked, and the phone would not remember it.

## Options

These were argued, not built side by side.

| Option | Why not |
| --- | --- |
| Vault first | After a crash the vault names facts that the store lacks. Every crash then looks like a lost data folder, and the phone cannot vote until it has refetched. |
| Keep own statements out of the store until the vault is written | A third sync on every wake. |
| On opening, search the store for own statements newer than the vault | Reads every journal at each start, and a start is every wake. |
| **Put the vault's change in the store's commit** | One more row in a commit that happens anyway. Opening reads that one row. |

The row holds the stamps before and after, and the records that changed. Equal stamps: in step. The
store one ahead: finish the write. The store further ahead: the vault is stale. Otherwise the data
folder is old. Secrets never go in the store, so a new key is written to the vault first.

## What went wrong

Reading the code again found a case that the tests had not. Take a backup in that very instant, lose
the data folder, carry on, then restore the backup. The store is now merely old, but it holds a vote
that never left, under a version that the phone has since used for another. A tie between the two
could have spread the one that the phone did not remember.

Now a phone skips 65,536 versions whenever it loses a data folder and remembers where. A statement of
its own in a skipped range is dropped from the store, with any commit that may rest on it. The same
test, on statements from peers, is the proof of a stale vault in R15.

That test looked only at the seats that a phone still had. If the whole home came back from such a
backup, the phone first gave up its seats and then served the vote. The hostile simulator found this
as a second closing, once in 9,000 seeds. A guardian's lost seats are now tested too.

## Crash-only

Nothing undoes a half-made change in memory. The alternative was to roll back each structure after
each failed write, and those paths would run only when disks fail. Opening costs three rows and the
vault, and runs on every wake, so it is the best-tested path there is. Repair works the same way: a
damaged journal is fed its own surviving rows as if they came from a peer, signatures and all.
