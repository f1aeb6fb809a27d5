# A move or a new machine "skipped" lists that every relay had been given

- **Found by:** the tester of the operator's tools (a model).
- **Showed:** after two further versions of the list and a move, every journal that had slept through both was out of date. So it was after each machine had been replaced.
- **Cause:** [each relay kept its past lists](restart-forgets-list-versions.md), but none passed them on.
- **Fix:** twins, and the two cells of a move, exchange them before anything else on each connection. They are signed.
- **Tests:** the case of this name, and `a_relay_keeps_the_newest_lists_of_its_operator`.
- **Cost:** one more frame each way as such a connection begins, of 128 KiB at most.
