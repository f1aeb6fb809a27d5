# The reducer: state that is read, not applied

**Decision:** a device indexes each fact once, when it arrives, and a read works out what is settled.

## The problem

A device shows two views, settled and latest. Receipts settle thousands of facts at once, hours after
they arrived, and no wake may cost more because the journal is long.

## Options

These were argued, not built side by side. [store-engine.md](store-engine.md) has what an index row
costs.

| Option | Cost | Why not |
| --- | --- | --- |
| Apply facts to a settled table as they settle, with an overlay for the rest | Each fact is decrypted and written twice, in causal order | An acknowledgement then costs as much as the saves did. |
| Each write lists the hashes that it replaces | 33 B or more in every fact | Compaction breaks it. If P3 replaces P2 replaces P1, and P2's body is dropped, a device that was away keeps P1 for ever. |
| One row for each key with all its unsettled writes | A row rewritten at each write | Quadratic for a hot key while offline, which is most of the day. |
| **The last write in each branch, and earlier ones in a second table** | One row for a new key, two for an overwrite | |

A write replaces exactly its ancestors, which each stored run already knows as one position for each
branch. So facts carry nothing for the reducer, and a dropped body cannot bring a value back. Settling
moves a handful of integers. A settled read takes, in each branch, the last write at or below the
settled position: one lookup however many writes are pending. The second table is also the list of
what a compaction may drop.

## The price

- A write replaces a value that reached the device an instant before it, though the app never showed
  it. Any design in which sync runs beside the app has that race.
- The index holds key names in the clear on the owner's own devices, because listing needs their
  order. Values and data keys stay encrypted there.
- A main-lane write does not name bulk heads, except for its own key. So a note can be acknowledged
  before a photo that was saved earlier. An app that needs the order waits for the photo.

## A wrong guess

That an orphan could be shown as just another pending value. A new write may not name it, or it would
settle, so nothing could ever replace or delete it. An orphan now comes last, and goes once the key
is written under a data key from after the removal. That needs no clock and no extra field.
