# Gap in 1eeb8020: a removal that commits after `succeed` revokes nothing

**Promise.** P65

**Trigger.** a asks to remove the stolen b, which guards w. Three guardians are away, so a succeeds and founds. They return and commit the removal, while a still keeps the former journal.

**Expected, and what came.** w shows b as revoked. Instead it never does, `has_uncopied` is false, and `abandon --former` goes through.

**Cause.** `node/succession.rs:227` stops once the device works in the successor. Only a pass copies the notes, and is_all_copied looks only at facts, not at removals.

**Repeats.** 3 of 3. The control passes.

**Cure to try.** Deliver from the former journal as long as it is kept, and count uninherited notes as uncopied. That also covers successors of 0.8.0, which nothing tells to run `succeed`.

Found by the tester of successors (a model).

**Fix.** A device copies such notes unasked, and `abandon --former` waits until they are acknowledged. It leaves out those of a phone that is now a device of the successor alone, or a thief in the former identity could end that phone's seats. [The design and its costs](../accounting-by-hash.md).

**Test.** `a_successor_goes_on_revoking_the_seats_of_a_removed_device`. The case is in tools/cases/succession/.
