# A rename was refused while another device had 65 pending renames from that name

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** The error said to sync that device, which did not help while the guardians slept.

**Cause.** A batch's delete spared every value that it left to another batch, and a list has room for 64.

**Fix.** It must spare only the earlier versions of what it moves: those that a put which it ends has ended, without following their batch.
Whoever holds any other such value without its batch shows it, and so may end it.

The model agrees. With no optional spares, `a_rename_must_spare_the_earlier_versions_of_its_value_and_no_others` finds nothing under this rule, and a lost name if a rename spares only as a put does.

**Tests.** `a_rename_needs_no_spares_for_values_that_only_another_device_has_moved`, and the case of this name.

**Cost.** None. A write is still refused if over 64 acknowledged values wait for another device's batches.
