# A note waits behind a film that an earlier note replaced

**Found by** the runs in [order-of-photos.md](../order-of-photos.md#what-is-left).

**How it shows.** A note replaces or deletes a film. A phone that lacks the film gets the journal's later notes only after it. Nothing is lost, and the wait ends with the film. If the guardians have no room for it, that is never.

**Cause.** A write descends from what it replaces, and each later note from that write (R1).

**Fix.** [The write lists the film's hash](../lists-of-hashes.md), once every device reads that. In 0.9.0 it stayed open, since each of two cures traded this delay for something worse.

| Cure | Harm |
| --- | --- |
| The write dismisses the film, and does not descend from it. | In 0.8.0 a list counts only for a log that has ended (`follows_end_of_log`). Such a device would show the deleted film again, and object to its compaction. Its next write of that key would drop the entry. A phone of 0.8.0 can join or recover at any later time, so this needs a wire that shuts 0.8.0 out. |
| The write goes into the bulk lane, or a log that later notes do not name. | A later delete is then acknowledged without it. An app that moves a value to that key and deletes the old one would lose both with its phone. |

The first was built, in five lines: `place_write` lists a bulk write and leaves it out of the parents, and `dismisses` heeds such a list. The test then passed, and a second device showed one value.
With today's rule for reading, which 0.8.0 has too, that device showed two settled values: the note, and the film that it had replaced. A wrong answer is worse than a delay, so it was dropped.

**Test.** `a_note_after_one_that_replaces_a_film_passes_that_film`, and `no_note_waits_for_a_film_that_the_guardians_have_no_room_for`.
