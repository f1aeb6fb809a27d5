# Leftover chunks stayed in a successor that was full to the brim

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** Notes had used the last bytes of the quota, and nothing became reclaimable after the upgrade.

**Cause.** [Freeing the chunks](old-copy-keeps-its-chunks.md) takes two small writes.

**Fix.** Those take the room for deletes.

**Test.** The case in tools/cases/succession/.
