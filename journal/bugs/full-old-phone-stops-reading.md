# A phone of 0.6.0 with a full disk answered no read after the upgrade

**Found by** the tester of upgrades (a model). **Promise.** P308.

**How it showed.** `get`, `list` and `export` failed with "the disk is full", though 0.6.0 had just shown those values there.

**Cause.** The first read checks the keys of a folder from before 0.7.0, and stored the mark that it had.

**Fix.** On a full disk, a check that finds nothing wrong stores no mark.

**Test.** `tools/cases/disks/full-old-phone-stops-reading.sh`.

**Cost.** Each opening checks again, until there is room.
