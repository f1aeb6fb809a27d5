# On a phone's full disk, `sync` blamed a limit

**Found by** the record checker. **Promise.** P94.

**How it showed.** `sync` exited with 6 and the cause `full`, though no limit was near. An app would advise a compaction, where the user has to free some room.

**Cause.** A phone turns facts away below a floor of free room, and reported that just as it does its limit.

**Fix.** The cause is `DiskFull` with no peer, and `sync` exits with 1. The phone also sends `DiskFull` to a phone that gives it facts, as a relay does, so that one's `sync` blames no limit either.

**Test.** `a_wake_blames_a_full_disk_and_no_limit`.

**Cost.** None.
