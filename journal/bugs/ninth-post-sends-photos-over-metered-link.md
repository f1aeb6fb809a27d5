# After nine batches that had deleted one key, a note made metered phones fetch all their photos

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** A tablet fetched 4.5 MB for two notes.

**Cause.** A regression: past eight spares a note descended from the settled batches.

**Fix.** It keeps the latest eight, and ends the older values. A quorum has their new names.

**Test.** `a_note_brings_no_settled_renames_over_a_metered_link`.

**Cost.** A metered device lacks those older values until it has their batches. A note still descends from the oldest batches once its list is full of their deletes, which takes about 22.
