# After a page of zeros in `writers`, a service erased no object

**Found by** the tester of the stamps (a model). **Case and test:** the one of this name, in tools/cases/operator/.

**Cause.** The lost rows had the counts behind the service's own [stamps](block-copy-deletes-originals-objects.md), so it took those for a copy's.

**Fix.** The recount notes the lost writers, and their stamps count as the service's own.

The case still failed, for a second bug that the same tester found: the search for lost writers could read only the index, since PostgreSQL 18 drops `where ctid is not null`. It now reads the table.

**Cost.** A copy from just then does not notice the later stamps of those runs.
