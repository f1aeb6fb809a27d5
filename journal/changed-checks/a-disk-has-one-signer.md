# A disk has one signer

`a_cell_starts_on_its_folders_and_serves_the_journal` gave a release's data folders to a service that `init` had made anew. [That loses saves](../bugs/old-disks-under-new-layout-key-skip-handover.md), and is now refused.
It now keeps the release's own keys too, and signs the new addresses with that release's `layout.key`. It demands the same of the cell, which no longer gets the mark of a new one.

**A second reading,** by the diff and by a model that did not write the change: as strict. Each relay must still have kept the operator's layout, and the cell must serve the journal as before.
