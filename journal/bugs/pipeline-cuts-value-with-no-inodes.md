# `get | put` saved a cut-off value on a disk with no free inode

Found by the tester of clients (a model).

**How it showed.** The `get` was killed, and `put` saved 65,540 of 468,894 bytes and exited with 0.

**Cause.** A `get` that cannot make its mark reads without one, and `put` took no mark for no failure.

**Fix.** `put` takes a pipe only if it can make a mark itself, and list the folder. A read still works where nothing can be written.

**Test.** `tools/cases/phones/pipeline-cuts-value-with-no-inodes.sh`.

**Cost.** One file that is made and removed, with no sync, for each `put` from a pipe.

**What is left.** An inode that comes free in the moment between the two commands' starts. Only refusing the read would close that.
