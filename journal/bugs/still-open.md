# Open bugs that have an argument, and no attempt


One more has a test and an argument:

- **A repair's copy survives a delete of its pending original.** The deleting device never saw the copy, so R5 keeps it as a concurrent put. The copy dismisses
  its original, but so does a user's new put after a loss, which must survive that delete. A cure needs a mark in the fact and a change to R5.

These have no case yet:

- A thief's guardian change that was committed under 0.6.0 has no handovers, so its false wrap is mended only by a device with the true keys.
- An upgrade from a data folder whose last change, under an earlier release, closed an epoch, committed and fetched a fact and then crashed, can let a take-over
  miss an acknowledged fact. [later-rules-checked.md](../later-rules-checked.md) has the history, which the model of R13 exempts.
- A handover that was stored and never recorded in the vault could leave the phone, if the store's last change is damaged too. It is for a deal that has won.
- A draft whose vault was copied back fails each `sync` until it is abandoned.
- Parked rows that a repair could not make again outlive a compaction.
- A removed device's cancel of a compaction is lost if a guardian change wins before any device has carried it out.
