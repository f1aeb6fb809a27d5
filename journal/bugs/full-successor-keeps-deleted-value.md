# A joining device's delete did not fit in a full successor

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** The deleted value showed on every device, and `wait` and `abandon --former` were stuck until a compaction.

**Cause.** A pass needed room within the quota for every fact.

**Fix.** Only copies do. Ends, lists, tallies and marks take the room for deletes.

**Test.** `a_joining_devices_delete_fits_in_a_full_successor`, and the case in tools/cases/succession/.
