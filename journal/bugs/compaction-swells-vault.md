# A vote on a compaction took up to 130 KB of a guardian's vault

Cases: compaction-swells-vault and vault-grows-with-data. Found by the testers of months and years and of the library and bindings (models).

**How it showed.** After many scattered edits, guardians whose apps gave the vault the promised 6 KB failed every sync.

**Cause.** A guardian keeps the proposal that it votes for in its vault, and a compaction had up to 32,768 spans of 4 bytes.

**Fix.** The vault holds the spans as distances, deflated. A device names no more than pack into 3,500 bytes, large values first, and proposes the next compaction as soon as
such a crowded one has passed its check. Proposals are sent and signed as before.

**Tests.** `scattered_edits_take_little_of_a_vault_and_all_go_in_time` and `any_spans_come_back_as_they_were`.

**Cost.** The `miniz_oxide` crate, and a field in the vault's contents. Edits with no pattern take a commit for every few thousand stretches. One `compact` then hurries only the
first of those, and the rest go by themselves. A thief's altered program can still propose a large one.

**Given up.** Leaving the proposal out of the vault: a guardian that had accepted it and lost its data folder could then block its epoch, and so a recovery.
