# A move handed over to a cell that could not finish it

**Found by** the tester of public reports (a model), on the real programs.

**How it showed.** Two cells reached each other only within each site. The move handed over, and then neither served those partitions until the network was mended.

**Cause.** The copy needs one former relay, and the arrival two. Nothing asked for two before the handover.

**Fix.** A new relay is `Unlinked` in every stage unless it has links to two former relays. A move that is late in leaving then goes back to copying.

**Tests.** `a_new_relay_is_unlinked_until_it_reaches_two_former_ones`, and the case of this name.
