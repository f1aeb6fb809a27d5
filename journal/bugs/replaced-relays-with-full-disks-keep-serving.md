# Replaced relays with full disks went on serving

**Found by** the tester of the operator's tools (a model), on the real programs.

**How it showed.** Two relays with full disks were replaced with `--lost`. The third showed them the new layout, and they went on as a sure pair. A tablet caught up through them without an acknowledged save.

**Cause.** A relay acted on a layout only after saving it, and forgot one that it could not save.

**Fix.** It remembers the highest layout that it has met, before it tries to save that. Until it has, it has no link to a twin, so no round ends, also while the save hangs. It tries again each second.
If that layout lacks the relay, it stops, saved or not. It writes `layout.toml` even if the data folder is full, so it does not start again.

**Rejected.** Working under the unsaved layout. All three relays of a cell could hand partitions over, crash, and confirm for them again under the former one.

**Cost.** Two relays that cannot save a layout no longer serve as a pair under the old one.

**Tests.** `replaced_relays_stop_though_they_cannot_save_the_layout`, `relays_that_cannot_save_a_later_layout_end_no_round_until_they_can`, and the case of this name.
