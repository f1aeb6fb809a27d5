# Open bugs that have an argument, and no attempt


One more has a test and an argument:

- **A repair's copy survives a delete of its pending original.** The deleting device never saw the copy, so R5 keeps it as a concurrent put. The copy dismisses
  its original, but so does a user's new put after a loss, which must survive that delete. A cure needs a mark in the fact and a change to R5.

These have no case yet:

- A draft whose vault was copied back fails each `sync` until it is abandoned.
- Parked rows that a repair could not make again outlive a compaction.
- A removed device's cancel of a compaction is lost if a guardian change wins before any device has carried it out.
- A base that was taken back, and that a guardian brings again just before it is lost, counts as pending until the full journal has room. Saves are acknowledged meanwhile.
