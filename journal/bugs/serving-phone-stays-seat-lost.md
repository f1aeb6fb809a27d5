# serving-phone-stays-seat-lost

**Promise.** P44, and an earlier fix for 0.9.0 ("let any sound vault answer its copy's report").

**Trigger.** A device runs `serve`. A backup of its home syncs, and is then thrown away.

**Expected.** The device shows as sound. **Came.** `seat_lost` and `needs_seat` on the other device and the guardians, also after `sync` through that `serve`, while its saves are acknowledged.

**Cause.** `answer_report` (node/trouble.rs:73) answers once for each `upkeep.answered`, which only `set_upkeep` clears (node/upkeep.rs:89). The copy is still online when the answer comes, so it has the last word.

**Repeats.** Deterministic. The control starts `serve` after the copy has gone, and passes.

**Cure to try.** Keep the time of the last answer, and answer again with a back-off and a timer.

Found by the tester of people and their phones (a model).

**Fix.** The original answers again on a timer, after 5 s and then twice as long each time, up to 10 minutes.

**Test.** `an_original_that_stays_online_has_the_last_word_once_its_copy_is_gone`.

**Cost.** A letter and a report every 10 minutes, while both stay online.
