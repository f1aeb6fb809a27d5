# A channel's named states

**Decision:** where a `Channel`'s booleans depended on each other, an enum replaces them. Those that do not stay booleans.

## The problem

A `Channel` had 14 booleans. Nothing said which could be true together, so a phone could have a mailbox's gaps, or not be live.

| Enum | It replaces | What can no longer be |
| --- | --- | --- |
| `Counterpart`: `Phone`, `Mailbox` | `is_mailbox`. It holds `owes_change` for a phone, and `is_live`, `is_alias`, the gaps and the wanted word for a mailbox. | A phone with gaps, a phone that is not live, a mailbox that is owed `Changed` |
| `LastAnswer`: `Counts`, `Partial`, `Outdated` | `owes_question`, `is_outdated` | Ending one of the two without the other |
| `Fitness`: `Fit`, `Unfit`, `DiskFull` | `is_unfit`, `is_disk_full` | A full disk that is fit |

`DiskFull` by itself now makes a peer unfit. Every release sends `Full` right after it, which did that before.

## What was not done

- **One enum for all, as in etcd's `Progress`.** `State` is that already. The six booleans that are left beside it each record one thing that was seen, and change at different times.
- **`has_long_been_empty` on the journal.** It would outlive the links, and so a new invitation could find it set.
- **`is_service` on the mailbox.** A relay that is no mailbox of the journal says it too, and a guardian's stance depends on that.

## The check

Before and after, 15 histories of `fleet sim` were the same byte for byte: the eight scripts in `scripts/`, and seven of them with a cell.
So were the traces of 56 hostile seeds, apart from their wall time. Those were seeds 1 to 3, and 4 with cells, of each kind but `months` and `pushes`.
