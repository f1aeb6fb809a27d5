# A joiner ended a renamed film before its new name was acknowledged

**Found by** the tester of the carry-over (a model), on the real programs.

**How it showed.** The founder had saved a note under the old name of a tablet's pending rename. The tablet joined while the guardians were on metered links. A recovery then had the film under neither name.

**Cause.** The note replaces the rename's delete, so the founder's list named that. The tablet took a listed delete for one whose batch had crossed, and ended the film's copy in the main lane.

**Fix.** A listed write still vacates its key while it has moved a copy that shows and that no settled list has.
Listing only firm deletes would not do: a put can vacate too, and a replaced put must be listed.

**Test.** `a_joiners_rename_keeps_one_name_though_the_founder_has_saved_under_the_old_one`, and the case of this name.

**Cost.** A search among the key's vacating writes for each outdated copy, if one of them is listed.

**Left.** The rule looks only at copies that the joiner holds. It has not been tried with a copy that a third device is making at that moment.
