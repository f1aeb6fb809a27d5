# An export links a file by its handle

`export-names-only-synced-files` reads a trace of system calls. It found the file of each `linkat` by the number in `/proc/self/fd/N`, which [a link by handle](../export-in-batches.md#three-more-cuts) does not have.
It would then have found no file, and passed whatever the order.

It now reads both forms. It is stricter: a link of a file that it has not seen written also counts as too early.
It passes with both forms. With the syncs before the first link cut out of the trace, it fails for 3 of 3 files and for 167 of 400.

**A second reading** of the diff agrees that it is stricter. As before, it would pass on a trace with no link at all.
