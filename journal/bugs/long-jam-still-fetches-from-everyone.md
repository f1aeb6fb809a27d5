# After a longer jam a phone still fetches from everyone

**Found by** the tester of refills (a model). **Open.** Its case is `known-issues/cases/refills/long-jam-still-fetches-from-everyone.sh`.

Minor: only bytes and time. It is what 94ec3a63 leaves of K26.

**Trigger.** The relays are down and four guardians listen. The phone's own path, 3 MB/s shared by all links, jams for 11 s amid a film of 15.7 MB.

**Expected.** About one copy. **Came.** 55, 56 and 69 MB by the phone's own count. 283a4fe1 took 68 MB. With `JAM=7` it is 30 MB, and with no jam 15.8.

**Cause.** Not confirmed. `repeating_link` (node/net/pace.rs) apparently ends no link here: there are 8 connections, as with 283a4fe1. The proxy delays only reads of over 8,000 bytes, and serves the links in turn.

**Repeats.** 3 of 3. The control passes.
