# A copy that did not fit filled the quota

**Found by** the tester of people's stories (a model), on the real programs.

**How it showed.** A joining device's film did not fit. Its chunks took all the room that was left, and no compaction freed them.

**Cause.** A copy wrote its chunks without first checking the whole, and compactions find chunks only through the write that names them.

**Fix.** A copy first checks that it fits, and that each chunk of its original can be read.

**Left.** Chunks that 0.8.0 had left in this way stayed, until [a later fix](old-copy-keeps-its-chunks.md).

**Cost.** A pass decrypts each large value twice.

**Test.** `a_copy_that_does_not_fit_takes_no_room`, which fails on 0.8.0.
