# One slow disk failed wakes, though two sites were sound

**Found by** the tester of cells (a model), on the real programs.

**How it showed.** With syncs of 3 s at one relay, its phones heard `busy` for 4 to over 20 s, and 15% of all wakes of 10 s failed.

**Cause.** A round waits for the relay's own sync, and a relay stopped serving only once a sync had run for 10 s.

**Fix.** A relay that is late makes way for a twin that is not. [Who serves](../who-serves.md) has the rule and its cost.

**Tests.** `a_relay_with_a_slow_disk_costs_a_phone_a_second_and_takes_phones_back_by_degrees`, and the case of this name.
