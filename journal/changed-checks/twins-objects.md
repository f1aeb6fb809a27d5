# Each twin is a store of its own in `hostile --kind buckets --cells`

The checker took the relays that share a bucket for one store, as on PostgreSQL. A twin has notes of its own, and deletes only what it has written, as with a real bucket.
For separate relays and for PostgreSQL nothing has changed. In a cell:

| Check | Before | Now |
| --- | --- | --- |
| No named object is deleted | For each relay | The same |
| No named object is condemned | For each relay | For each relay's own objects. A twin may condemn one of its own that another still names, and that one then objects. |
| Each stray is condemned, and gone in a week | A stray is not named by this relay | A stray is written by this relay, and named by none of the three |

**A second reading** found the first and last as strict about the new rule, and nothing changed for other relays. The second is looser: that the naming twin objects is checked only by its result, that the object is not deleted.

**A third reading** agrees that only the second is looser. None of the three says who condemns a stray that a former cell wrote before a move.

## Strays of a second journal

The checker stands in for a relay's listing of the whole bucket. It named each stray as one of the owner's journal, also if it was the neighbour's, so no relay could condemn it (seed 31000321).
It now names each with its own journal, as the real listing does. What it demands is the same. A second reading agrees: the same strays are chosen, and each must still be condemned.
