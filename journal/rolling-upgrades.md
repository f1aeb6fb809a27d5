# Rolling upgrades, and the operator's files

## Stopping a relay

A relay that was told to stop cut all its connections. That lost nothing confirmed, but to a phone it was a crash, with its last frames unanswered.

| Option | Why, or why not |
| --- | --- |
| Fail `/health`, and wait for phones to leave | A phone may stay for minutes, and without a load balancer nothing reads `/health`. Not built. |
| Refuse handshakes as busy | A phone takes that as a reason to wait. Not built. |
| Say `Elsewhere` at once | A save whose swap is then lost has to be sent again. The test in `tests/node/operator.rs` fails with this. |
| **Close the port, finish the frames in hand, and then say `Elsewhere`** | It needs no new message. |

Under the drill's 20 steps a second, on a busy machine, no phone had to be cut off. The slowest note of two runs waited:

| When | Seconds | In the second run |
| --- | --- | --- |
| Each of four relays stops | 0.3, 0.3, 0.5, 1.2 | 0.2, 0.2, 0.4, 0.5 |
| Three programs run a migration of 3 s at once | 0.2 | 0.2 |
| `patronictl switchover` | 5.0 | 5.6 |

A relay that is killed costs about as little on loopback, where a reset always arrives. So we have measured no gain in waits. Separate relays still just stop, since their phones have nowhere else to go.

## A second migration

There is only one so far. The test gives a second and a third to the real code, as a later release would. Preparing it found:

| Fault | Cure |
| --- | --- |
| A migration had a request's deadline of 2 s. A longer one was begun again for ever. | It has 120 s. |
| After a column was added, no earlier backup could be restored: "row field count is 6, expected 7". | Backups and moves name their columns. |
| A backup had the schema's version, so any migration would have refused all earlier ones. | It has a version of its own. |
| All relays would queue behind a migration that waits for a table. We found this by reading, and it has no test. | It gives way after 100 ms, and tries again. |

The older relays in that test are this release. No two releases have run side by side.

## Passes and old keys

Both worked at their first run with phones on a service. One thing surprised us. After a lifted ban, guardians refilled the mailbox, and it was current. The owner then
brought a stamp from before the ban, which made it lost again, so the guardians had to wake once more. That costs only time, and follows from the rule on generations.

## The operator's files

Of 74 ways to save the settings, a password, keys, credentials and a certificate, 62 worked and 12 were refused. None was misread. Mistakes that we made on purpose found more:

| Mistake | Before | Now |
| --- | --- | --- |
| A secret under a wrong name, or a connection string in the wrong table | The error quoted it. | It gives only the line's number. |
| `site = "A"` for `a` | The relay started. It would take its own site's copy for another's, and so never notice that it was cut off. | Refused |
| One address for two sites | The relay started. | Refused |

We also followed the guide on loopback with the packaged `patroni.yml`, one etcd and less memory, up to a `reinit` of a copy that had missed too much. Its systemd steps have not been run.
