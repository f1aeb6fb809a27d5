# Open bugs that have had no attempt yet

K23 has a test and only an argument: a device keeps at most 32 logs so that a thief cannot use them up, and `replace-key` is the way out. The case
uploaded-orphans-keep-their-room shows what is left after the fix in [orphans-fill-the-quota.md](orphans-fill-the-quota.md).
A member with no room, and a metered guardian that has lost its copy, have their tests and arguments in [small-relay-and-metered-member.md](small-relay-and-metered-member.md).

Two more have a test and an argument:

- **A repair's copy survives a delete of its pending original.** The deleting device never saw the copy, so R5 keeps it as a concurrent put. The copy dismisses
  its original, but so does a user's new put after a loss, which must survive that delete. A cure needs a mark in the fact and a change to R5.
- **A survey holds a piece for each replaced write.** Its finds come in the order of keys, and are checked by position. Dropping some would make a device object
  to a sound compaction, and merging them would hide which are released. A cure sorts them on the disk. The quota bounds their number.

These have no case yet:

- A thief's guardian change that was committed under 0.6.0 has no handovers, so its false wrap is mended only by a device with the true keys.
