# A move copies first

**Decision:** the old phone keeps a key back until the new one has the whole parcel on its disk. Before it shows that key it can cancel.
[R19](../docs/protocol/moving.md) has the steps.

## The problem

In [the first design](moving-a-phone.md) the old phone erased its keys before a byte had been copied. A new phone that was lost or reset in that
window took the old one along, with its seats and pending saves. The case `move-loses-both-phones` showed it.

That design said that no undo could be safe, because the old phone cannot tell "lost before it arrived" from "arrived and signed". That was wrong: it
can, if the new phone cannot sign without a key that has not left yet.

## Options

These were argued, and the last was built.

| Option | Verdict |
| --- | --- |
| The old phone keeps only the keys that read | It saves the pending values, but not the seats. A phone that is sold would still have keys. |
| Undo after a wait | Silence would allow a step, and the new phone may be signing out of reach. |
| Copy while the old phone works on, and hand over afterwards | Saves in between need a second copy, and the receipt would stand for an older store. |
| Freeze with a flag beside the live keys | Every place that signs or dials must check the flag. |
| **Freeze by locking the vault's contents inside an otherwise blank vault** | No code that signs can find a key. A cancel opens the lock just as the new phone does. |

It costs two more codes to pass, of 74 and 73 characters, and two more readings of the new phone's store.

## What attacking the rule added

| Attack | Answer |
| --- | --- |
| The new phone's data folder is wiped or rots between its last page and its receipt. | A row names the parcel that the store has whole. The receipt needs that row, and reads every other. |
| The same, between the receipt and the key. | `unlock` checks again, and the old phone can still give the parcel after `finish`. The price is that a phone which then loses its data and the parcel cannot use the key. |
| The receipt or the parcel is from before a cancel. | The receipt is the hash of the parcel's own key, so both phones notice. |
| The new phone cancels, or takes another parcel, after the old one has finished. | It keeps the secrets of its earlier requests through every step. |
| A new phone that was put back shows a receipt, and the seats are lost for nothing. | The receipt says so while a cancel can still help. |
| A frozen phone has no journals, so `sync` would say that it has caught up. | The runtime refuses in one place all calls but a move's, and ends those that wait. A test found that `wait_caught_up` hung without that. |
| `move out` wrote each journal's mailboxes into the vault, which a cancel would have kept. | They travel beside the locked contents, so a cancel gives back just what there was. |
| An app of 0.7.0 deletes the old home once `move_in` returns true. | It returns true only when the new phone is in use. Returning the receipt instead would have looked true in Python. |

One defence was designed and left out: a row by which the old store would notice a frozen vault that comes back unnoticed after `finish` or `cancel`. Such a
vault is outside R15 anyway, and a snapshot of the whole disk would bring the row back too.

## The model check

`tests/agreement/moves.rs` has three phones, two requests, two parcels, one statement, and one copy or loss: 450,780 states. Each of 14 wrong ways fails.

| Put in | What fails |
| --- | --- |
| No lock; the key is shown before the erasing; a copy of a frozen phone keeps the key | Two phones sign. |
| Two parcels share a key; the parcel leaves before the freeze; the new phone keeps its secret | A phone signs that has forgotten a statement. |
| Any receipt will do; the receipt comes before the rows | The keys are erased for a parcel that nobody has. |
| No cancel; the key is only in memory; each request has a new secret | The move cannot end. |
| A copy does not mark its request, or loses the mark; a copy that the vault cannot notice | Two phones sign. |

## On the real code

The simulator's first run failed 7 of 30 seeds with "the new phone forgot its request". A phone that took a parcel for an earlier request made that one its open request again.
The old phone would have refused it, so `move out` could not be repeated. A locked vault now holds its open request and the one that was answered apart.
