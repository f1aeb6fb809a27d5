# A very small relay passed the checker's limit

**Found by** the hostile simulator: `--cells --kind renames --seeds 34000108`, at 7bd23392. Relay 1 held 426,883 bytes, where the checker allowed 344,064.

**The trace.** The limit is 256 KiB, which is four of that seed's large values. There is no bucket.

| Second | What happens | Large values on the relays |
| --- | --- | --- |
| 30 | The cell reaches its limit. | Three of the first device, one of the second |
| 53 | All three disks are lost or replaced. Phones fill the cell to its limit again, in another order. | One of the first, three of the second |
| 67 | One site's old disk is put back. Relay 1 pulls the two values that it lacks. | Three of each |

No relay took a byte from a phone past its bound. Each filling was confirmed.

**Verdict.** The relay keeps its rule, which [the manual states](../../docs/limits.md#disk): it passes 5/4 only with what its twins have taken. The checker demanded more, and [now checks that rule](../changed-checks/two-fillings.md).

| Other rule | Why not |
| --- | --- |
| Refuse a twin's facts past the reserve | The old disk may have the last copy of a confirmed save. Two twins that each refuse the other's facts are never level, so the journal hears `busy` whenever the third is away, with room on both disks. `a_confirmed_save_crosses_to_a_twin_that_takes_no_more_from_phones` demands the opposite. |
| Drop one filling | Nothing shows which of them the phones still have. |

The disk itself stays the bound: a full one takes only agreements and deletes from twins.
