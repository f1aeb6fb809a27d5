# The case of a killed old relay tears a record in each run

| Check | Was | Is |
| --- | --- | --- |
| The case `killed-old-relay-is-called-damaged` | Five kills amid uploads, which [harmed the log in 7 of 8 runs](../bugs/killed-old-relay-is-called-damaged.md). | A limit on the file's size stops one write, and the set-up fails unless it has. What it demands of the import is unchanged. The hole that a kill can leave has a unit test. |

**Second reader** (a model): as strict about the import, and surer of its one torn record, but narrower. It no longer plays several kills in one log, or the hole that a real 0.9.0 leaves. The unit test makes its hole by hand, in a log that today's code wrote.
A torn header, or two large writes at once, [still needs `--refill`](../bugs/killed-old-relay-is-called-damaged.md). The old case could meet those and the new one cannot. The manual of 6ebbfb12 had them under a known issue, whose row has gone.
To mend it, tear two records in the case, and keep a row and an expected failure for the kills that are left.

**Mended.** The case tears two records of one log, with a restart between them. A torn header and two large writes at once each have an expected failure, and share a row of the known issues.

**Still narrower.** No case plays the hole that a real 0.9.0 leaves. The expected failures make their traces by hand too.

## After the fix was undone

It gave [a wrong answer](../bugs/cut-old-log-passes-for-a-kill.md). The case is unchanged, and is an expected failure again.

| Check | Was | Is |
| --- | --- | --- |
| `a_record_that_a_kill_has_torn_is_no_loss_once_its_relay_has_gone_on` | No loss, unless a rotten record hides behind it. | `a_record_that_is_cut_short_is_a_loss_even_once_its_relay_has_gone_on` demands a loss for the same bytes. |
| `a_record_that_was_never_written_is_no_loss_but_a_zeroed_sector_or_rot_is` | A record of zeros is no loss. | `zeros_or_rot_in_a_record_are_a_loss` demands a loss there too, and none for a sound log. |

**Second reader** (a model): the two unit tests are stricter about a loss. The dropped check of rot behind a torn record is covered, since the torn record alone is now a loss.
The suite is looser about availability: no passing test demands that a relay which was killed amid an upload can be imported. That follows the undone fix, and the known issues say so. The case tears two records where 33531462 tore one, and demands the same of the import.
