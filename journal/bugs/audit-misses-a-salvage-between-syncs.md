# The audit of cells misses a salvage that twins make good before the next sync
- **Found by:** the hostile simulator, `fleet hostile --cells --kind renames --seeds 19` at c708ca68.
- **Came:** "its answer lacks what was confirmed or shown before the question", of an answer that said `Refilling` with a `Lost` gap.
- **Method:** a print of each salvage, and of each state that the audit reads from a disk.

The relay was right, and the audit wrong.

1. The first run of a mailbox rots on relay 2. The audit reads disks with their rot undone, and so sees 27 facts there.
2. A guardian asks, at the audit's tick 1231. The relay meets the rot, and salvages the mailbox, which leaves it no facts.
3. It answers from that state, and admits the gap, as it must.
4. Its twins refill it before its next sync. At tick 1234 the disk has 28 facts, and no rot.

The audit excuses an answer that admits a gap if a disk has lost the item. It looked for losses only between synced states, and none of those lacked anything.

**Fix.** The audit notes when a mailbox is rid of its rot. [The changed check](../changed-checks/audit-after-a-salvage.md) has the rule. The product is unchanged.

**Test.** `a_salvage_is_seen_though_its_mailbox_is_whole_again_at_the_next_sync` in cells/copies/tests.rs, and the seed.
