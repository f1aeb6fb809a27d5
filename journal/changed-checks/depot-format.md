# The depot's format is 3

`what_0_7_0_wrote_gets_versions_that_it_refuses` expected an upgraded depot to have format 2. The index now keeps each mailbox's digest, so the format is 3, and the test expects exactly that.

**A second reading** found it as strict: both versions are still compared exactly, before and after the upgrade.

**A third reading,** after moves were added, found it as strict: the test compares `(1, 3)` before and `(3, 4)` after.
