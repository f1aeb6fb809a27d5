# An import calls a sound old relay damaged

Open. **Found by** the tester of the operator's latest fixes (a model). The case of this name shows it.

**How it shows.** A relay of 0.8.0, 0.9.0 or 1f96463d was once killed amid an upload. Its import exits with 4 and leaves the wait on, until the operator adds `--refill`. Nothing is lost. That happened in 7 of 8 runs.

**Cause.** An import now names what rot in the log has cost. Those releases did not note how far their log was synced, so a torn record looks like a rotten one (`depot/replay.rs`).

**Why that stays.** Without it, an import says nothing of real rot.

**Cure to try.** Take a record for torn if the file ends within it, or a later record begins there.

The same tester found that importing the journal's other relay never ends this refusal, though the error and the manual said so. Both now say that a damaged log needs `--refill`. The import could instead ask the cells whether they hold more.
