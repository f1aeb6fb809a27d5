# Open bugs that have an argument, and no attempt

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
- An upgrade from a data folder whose last change, under an earlier release, closed an epoch, committed and fetched a fact and then crashed, can let a take-over
  miss an acknowledged fact. [later-rules-checked.md](../later-rules-checked.md) has the history, which the model of R13 exempts.
- A handover that was stored and never recorded in the vault could leave the phone, if the store's last change is damaged too. It is for a deal that has won.
- Outside a recovery, a guardian whose wakes last under a second leaves the refilling of a wiped relay to the devices.
- A draft whose vault was copied back fails each `sync` until it is abandoned.
- Parked rows that a repair could not make again outlive a compaction.
