# Reads that need a write fail on a full disk
**Found by** the tester of the clients' record (a model), but for the last row, which was a known issue.

**Rule.** A wake stores what a read will need. A read does without whatever else it would write, and does not fail with the writes of others.

| Case | The write | Fix | Test |
| --- | --- | --- | --- |
| waiting-compaction-fails-reads-on-full-disk | The note that the device is in use | A full disk does without it. | `a_full_disk_fails_no_read_while_a_compaction_waits` |
| friends-commit-fails-status-on-full-disk | The vault's count of commits | Each holder's wake stores it. If none has, `status` on a full disk shows no roster. | `a_friend_with_a_full_disk_shows_the_roster_that_its_last_wake_brought` |
| long-list-fails-on-full-disk | The listing's spool | What the disk does not take stays in memory. Printing as it goes would keep the phone from whoever reads the listing. | `it_gives_back_all_whether_or_not_the_disk_takes_any` |
| A disk that fills amid a wake | That of the wake, or of a save in the same flush | The library opens the node again at once, and repeats the read alone, as on a full disk. | `a_read_does_not_fail_with_a_write_that_finds_the_disk_full` |

The last fix also serves a phone that has not noticed that its disk is full, and one that waits to open its node again.

**Cost.** A friend writes its vault once for each commit. Reads on a full disk do not count as use, which can delay a release. There, a long listing takes memory in proportion.
