# A restart made a relay "skip" lists that it had been given

**Found by** the tester of the operator's tools (a model), on the real programs.

**How it showed.** After two further versions of the list and a rolling restart, every journal that had slept through both was out of date.

**Cause.** The lists that a relay had seen were only in memory, and a slip notes one only when a phone asks.

**Fix.** A relay of a cell keeps its last 64 lists in its data folder, and goes through them at its start.

**Later,** relays came to [pass them on](move-forgets-list-versions.md), which a new disk or a new cell needs.

**The case then failed once,** on a busy machine. A relay wrote its lists only as it tended, and so left out one that the next had replaced by then. It now writes each as it takes it.
The case holds up the tending of all three relays meanwhile, and so fails every time without that.

**Tests.** `a_relay_keeps_the_newest_lists_of_its_operator`, and the case of this name.
