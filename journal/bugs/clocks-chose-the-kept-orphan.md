# Clocks chose which orphan was kept

Known bug K58, found by reading (a model).

**How it showed.** A key had two parked orphans, and the phone's clock had been set back between them. `orphans --keep` kept the earlier, which ended both.
It needs no earlier release: a conditional save does not list a parked one either.

**Cause.** Where no sound run or list ordered two orphans, their times did.

**Fix.** One phone uses its seats and streams in order, so those decide. If several orphans are still last, `--keep` leaves the key and exits with 7, as `--discard` does for several values (`Node::last_orphan`).

**Tests.** `no_clock_decides_which_of_two_parked_orphans_is_kept` and `a_parked_write_replaces_none_in_another_fork`.

**Cost.** If two removed devices left concurrent orphans of one key, the owner picks one with `get --nth` and `put`.

**The other half.** A save that a repair of 0.7.0 copied twice counts twice against the quota. Both copies are stored, so that count is right. Writing the key frees both.
