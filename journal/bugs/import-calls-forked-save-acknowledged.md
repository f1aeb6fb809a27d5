# `import --wait` said "acknowledged" for a file that no guardian held

**Found by** the tester of clients and connectors (a model).

**How it showed.** A phone was put back from a snapshot of its whole disk, and saved a file. Its log forked, with that save pending on the shorter branch. An import that found all files unchanged said at once that they were acknowledged, and a recovery lacked that one.

**Cause.** A command let the highest save of each log stand for the rest. That holds for the saves that it makes, and not for those that it finds.

**Fix.** It asks about each found save that was not listed as acknowledged. `apply`, `put` and `orphans` report only saves of their own. The library's waiters are ordered in the same way, but each is asked about by itself, so a fork can only delay one.

**Test.** `an_import_finds_a_pending_file_on_the_shorter_branch_of_a_log`.

**Cost.** An import that resumes keeps 80 bytes, and makes one more call, for each unchanged file that is still pending.
