# A save does not descend from doubted facts

**Decision:** a device that has not heard the whole home builds on another device's pending fact only by writing the same key. This changes R1.
0.10.0 has replaced it by [lists of hashes](lists-of-hashes.md).

## The problem

A save descended from all that its device held. So [a device that had missed a removal settled the thief's later writes](bugs/sleeping-device-settles-thiefs-write.md).

## The argument

- **No acknowledged save is lost.** R4 acknowledges a fact by a quorum's receipts, and R9 to R11 keep it by their closings. None of them needs a later save to descend from it, and a base still names all that its closings do.
  A save with fewer parents is the one that its device would have made had those facts come later.
- **No replaced value comes back.** A save still descends from each write of its own key that it replaces.
- **What is given up.** Ann's tablet puts `final`, and her laptop reads that and deletes `draft`. If the tablet is removed before a quorum has the put, the delete can be acknowledged while the put is an orphan.
  The laptop lists it, and Ann can keep it. If the laptop and the relays are lost too, it may be gone like any pending save.
- **No rule can avoid that.** Let the removal go through one relay, and the put through the other. Every phone and mailbox then holds the same whichever came first, and in one order the put is a thief's.

## The model check

`tests/node/removals/model.rs` runs real nodes through every order of six steps: the put, the removal, late receipts, the sleeper's wakes with one relay and with both, and its save.
That save is of the same key or another. Each history ends in a calm, or in a recovery with wiped relays and one of two sets of three guardians.

All properties hold in all 4,320 histories, which takes 8 minutes. In 78, a put from before the removal stays unsettled beside the sleeper's settled save. CI runs 360 histories of five steps.

| Planted mistake | The property that then fails in CI's histories |
| --- | --- |
| The device doubts nothing, as in 0.8.0 | Only an edit settles a thief's put. |
| Its doubt never ends | A save descends from what it did not doubt. |
| An edit passes over a doubted write of its key | A save replaces just what it was shown. |
| Two receipts acknowledge | No acknowledged save is lost. |

The first version missed the second and third. It now reads the save's parents from its frames, and has receipts in the histories with an edit. It found no fault in the rule.
It has one put, one save and one removal, and no large values. The [closings after a removal](closings-after-a-removal.md) have their own models.
