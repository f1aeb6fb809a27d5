# A metered device showed a renamed photo under neither name

**Found by** the tester of clients (a model), on the real programs.

**How it showed.** The rename was acknowledged, and a note took the old name. A metered tablet got only the note.

**Cause.** A write stopped sparing once its own device saw the batch settled.

**Fix.** By [the one rule](../one-rule-for-values.md) it spares for as long as it does not descend from the batch.

**Test.** `a_metered_device_shows_a_renamed_photo_until_it_has_the_rename`.

**Cost.** About 90 bytes in later notes of that key, for up to eight values.
