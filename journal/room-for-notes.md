# Room for notes in a journal full of photos

**Problem.** Photos filled the quota, and no note could be saved. Deleting them did not help, since space comes back only after 90 days and each delete takes some more.

| Option | Verdict |
| --- | --- |
| Let small values pass the quota | It would also help a journal that is full already. But it takes the eighth that holders keep for devices which save at the same time. |
| Let each value leave free some multiple of its own size | It covers thumbnails too. But deleting many small values takes more than they leave, and nobody can tell what will fit. |
| **A new value of over 64 KiB leaves 1/32 of the quota free** | Built. That is 8 MiB. A delete with the longest name takes about 1/50 of the smallest such value, so some is left after deleting them all. |

Only new saves leave it free. An orphan that is kept, a successor's copy and a restore may use it, since their values were accepted before.
Holders do not know of the rule, so no format changes. After a recovery, large values leave the same amount of its room.

**Not covered.** Values of up to 64 KiB can still fill the quota. So can a device of 0.9.0, or two devices that have not heard of each other.

Every fraction of the quota that devices use is now in `journal/room/shares.rs`, which alone reads `journal_bytes_max`. `sync/quota.rs` still works out a holder's reserve from those.
