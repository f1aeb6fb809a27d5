# A cell stays full after its disks have grown

Open. **Found by** the last record check (a model), seed 865234161.

**How it shows.** A cell that began on small disks answers `full` at 3% of the grown ones, until its relays restart. Nothing is lost.

**Cause.** A relay of a cell caps `total_bytes_max` at half of its disk, and reads that size only at its start (`relay/mod.rs`).

**No fix was tried.** The limit is fixed for a relay's life, and many rules derive from it. The cure is to read the size with each look at the free space, and raise the limit then.

**Test.** The case `grown-disk-stays-full` is expected to fail.
