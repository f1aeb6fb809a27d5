# A new seat repeated a rename's delete after its new name had been discarded

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it showed.** A wake ended between two steps of the repeats. The user discarded the new name, which showed as an orphan beside the old one. The next wake deleted the old name.

**Cause.** Any write of the new seat under the new name passed for its repeat.

**Fix.** Under a name to which a value has moved, only a live write with the contents of the old seat's last word does. Otherwise the batch stays orphans.

**Tests.** `a_new_seat_repeats_no_delete_whose_new_name_was_discarded_between_two_steps`.

**Cost.** Such a value is read twice more, if it was repeated ahead of its delete.
