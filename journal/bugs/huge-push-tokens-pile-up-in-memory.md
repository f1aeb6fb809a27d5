# Oversized push tokens pile up in memory while a disk hangs
- **Found by:** the tester of connectors (a model).
- **Showed:** a stranger sent tokens of 1 MB while a sync hung. The relay kept each, and passed 1,300 MiB in 10 s.
- **Cause:** a token was checked only when its note was planned, and notes were bounded by their count.
- **Fix:** a `Register` of over 2,560 bytes is malformed. Each note of a shorter one has a share of [the budget](../a-budget-for-links.md) until it is stored.
- **Test:** `push_tokens_that_wait_for_the_disk_count_too`, and the case of this name.
- **Cost:** with three quarters of the budget taken, a token gets no answer, and its phone gives it again in its next wake.
