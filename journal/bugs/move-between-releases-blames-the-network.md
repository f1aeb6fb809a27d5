# A move between releases blamed the network

**Found by** the tester of the operator's tools (a model).

**How it showed.** A cell of 0.10.0 was added to a service of 1f96463d. `balance` waited until its time-out, and said that a relay "does not reach the former cell". Saves went on.

**Cause.** A new relay makes no link to a former one of an earlier revision, on purpose. Its report had words only for a link that the network breaks.

**Fix.** The report names both causes, and the upgrade's steps say that no move runs meanwhile. It does not say which of the two it is: the relay's log does.

**Test.** `a_new_relay_names_the_release_if_the_former_ones_are_not_upgraded`.
