# The fixtures of cells are what 1f96463d wrote

`tests/releases/0.10.0.tar.gz` and `backup-of-cells-1` had been written by 9aaeba79, which was never released and whose slips [no other program reads](../revisions-between-relays.md).
`cells.tar.gz` takes the place of the first. The same script wrote it with the program of 1f96463d. The second is again that commit's file. No assertion has changed.

`what_0_7_0_wrote_gets_versions_that_it_refuses` now expects a depot of version 4.

**A second reading,** by the diff and by a model that did not write the change: as strict. The backup is byte for byte that of 1f96463d. The archive was not written again to compare.
The test of that backup has since changed, with [the imports](imports.md#no-import-vouches).
