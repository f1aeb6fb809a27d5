# A relay stepped over a damaged record at its start, and told nobody

**Found by** the tester of cells (a model), on the real programs.

**How it showed.** With one site away, a bit flipped in each of the other two logs. After a restart the cell was whole, and `sync` succeeded without an acknowledged note.

**Cause.** A replay could not tell damage from a write that a crash had torn, and took both for the second. The mailbox went back to an earlier commit, like an old disk.

**Fix.** The depot notes [how far its log is synced](../the-synced-end.md). Whatever is not whole before that is a loss.

| Lost | In a cell | On a lone relay |
| --- | --- | --- |
| A piece behind a sound header | That mailbox is damaged. It keeps its earlier commits, and twins refill it or it gets a gap. | That mailbox gets a `Lost` gap. |
| A header, a sector, the end of a file, a whole file, or the relay's own note | The disk is new. | All mailboxes get one, as in a copied folder. |

At first a full disk could keep the folder's new number from being stored, and the next start knew nothing of the loss. The tester of the fixes (a model) showed that. The old number is now erased first, which takes no room.

**Tests.** `tests/disk/depot_losses.rs`, `a_mailbox_that_has_gone_back_keeps_its_facts_and_alone_counts_as_lost_from_then_on`, and the case of this name.

**Cost.** One small write after each sync, and one more sync each second, for which no confirmation waits.
