# A relay runs out of open files as its store grows

**Found by** the tester of limits (a model).

**How it showed.** Under a limit of 128 files, a relay served nobody from 190 MB on, and could not start again.

**Cause.** Each segment of the log stayed open, and nothing counted them.

**Fix.** Only the segments that were opened last stay open, up to a sixteenth of the limit. So do those that are in use, or written and not yet synced, since a later opening may not hear of a failed write.
Answering `full` in time was the other choice, but a store that had passed the limit would still not have opened.

**Tests.** `only_the_latest_files_stay_open_and_those_that_are_unsynced_or_deleted`, and the case `relay-runs-out-of-files-as-its-store-grows`.

**Cost.** A lock for each read or write of a file. Past that share, a cold read opens its file first.
