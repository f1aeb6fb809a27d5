# In a quiet service, one lost cell stopped the journals of sound cells

**Found by** the tester of cells (a model), on the real programs.

**How it showed.** Guardians with a ward in a cell that had long been down heard `Elsewhere` at each relay, so a save in a sound cell stayed pending.

**Cause.** The 5 s after which a cell counts as lost ran from a phone's first try at that relay.

**Fix.** Each tending notes the cells that are out of reach. That costs one look at each cell's trunks a second.

**Tests.** `a_cell_counts_as_lost_though_no_phone_has_asked_for_it`, and the case of this name.
