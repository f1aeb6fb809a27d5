# A note under the old name of a pending rename had no second copy

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** One rotten bit lost the note for good.

**Cause.** Such a note went behind the rename in the bulk lane, of which a device keeps no second copy.

**Fix.** By [the one rule](../one-rule-for-values.md) the note spares the photo, and so stays in the main lane.

**Test.** `a_note_under_the_old_name_is_in_the_main_lane_and_so_has_a_second_copy`.

**Cost.** None. A kept orphan's delete still goes behind its large value, with one copy. Losing it loses no value.
