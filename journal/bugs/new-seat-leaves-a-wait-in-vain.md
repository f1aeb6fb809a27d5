# Replaced values stayed for good after a device was added again

- **Found by:** the hostile simulator: `--cells --kind months --seeds 35000106`, at 6ebbfb12. Later commits draw another story, and so pass.
- **Shows:** six replaced notes were still held after 130 days, while two later compactions had been released. No answer was wrong.
- **Cause:** an unasked compaction named them, and during its wait one device gave another a new seat. By R17 that wait then needs a second yes, for which no device asks until the journal is three fifths full.
  No unasked compaction names what a waiting one does. After a removal or a recovery the wait starts again, but a new seat is neither.
- **Wrong guess:** that [a sleeping leaver](replaced-value-is-never-dropped.md) was the cause again. No guardian left during this wait.
- **Fix:** a device cancels the waits if a lost seat is all that keeps an unasked one from consent, and the journal is under a third full. The next compaction names those values again.
  R17 is unchanged: any device may cancel, which destroys nothing, and the new wait needs the same consents as any other.
- **Test:** `a_wait_starts_again_if_a_third_device_gets_a_new_seat_during_it`.
- **Cost:** one commit. As after a removal, the cancel ends every wait, also one that has yeses, whose `compact` must then be repeated.
- **Left:** in a journal between a third and three fifths full, such a wait stays until the owner runs `compact`, as it does after a removal.
