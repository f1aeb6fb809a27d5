# One slow, silent or hung relay failed a wake, though the other was sound

Cases: silent-relay-fails-short-wakes (L13), k20-slow-relay-holds-sync (K20) and hung-relay-disk-fails-every-sync. Found by the testers of the operator's tools, of links and of relays (models).
The last came with [syncing before answers](relay-confirms-before-its-disk.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| With one relay silent or slow, `sync` ran out of time and exited with 5. | No level peer excused one that was still at work. | The wake still waits for it. When time is up it is excused and named, if it has had half a second, has shown no sign of news, and no vote waits for it. |
| Each wake took 30 s while a relay's disk hung. | The relay held its frames for as long as the sync ran. | After 10 s it ends the links that wait, and refuses dials as busy. |
| A copy or upload dripped at 100 KB/s while a fast mailbox waited. | Any progress kept the journal's turn. | A link that moves under 1 MiB/s while the others are idle gives the turn to a mailbox that is untried or twice as fast. |
| A relay's full disk made `sync` exit with 6, which is for limits. Found by the load checker, seeds 883006 and 881404. | It sent the same `Full`. | It sends `DiskFull` first, and `sync` names that and exits with 5. |

**Tests.** `tests/node/wakes/bad_relays.rs`, `a_relay_takes_no_dial_while_its_disk_hangs`, and `tests/cli/relays.rs`, which also covers `/health` on a full disk.
`a_link_that_waits_for_a_hung_disk_is_ended` runs a real phone against a disk that hangs. The relay's overload test has a thin margin, but runs on a virtual clock, and gave the same counts in four runs of four.

**Cost.** If the phone's own path is the slow one, a journal changes mailboxes once, which takes a round trip. A relay whose syncs take over 10 s serves nobody meanwhile.

**Given up.** Ending the wake as soon as one mailbox is level: the other may be the only one with the news, or with a forgotten vote. Fetching from both: that halves a slow path.
Answering `busy` for a full disk: the wake would retry until its time was up.

**What remains.** While a relay is silent, a vote still waits 5 s for it. A shorter wake does not vote, and says that it ran out of time.

## A wake waited for the relay that had lost its turn

Case good-relay-yields-to-crawler, found by the tester of cancels and restores (a model). It came with the fix above. With one relay at 700 KB/s and the other
at 5 KB/s, a wake that had taken 7 s lasted until its limit.

**Cause.** The good relay gave way to the untried one, which queued a window of facts. It lost the turn again, but the wake waited for the end of its answer.

**Fix.** Once another mailbox is level and the phone holds all that the slow one named, it ends that link and dials again. The new link is compared as any other,
so news that only the slow one has is still fetched. Test: `a_wake_does_not_wait_for_the_answer_of_a_mailbox_that_has_been_outrun`.

**Cost.** That wake takes 10.4 s, since the slow relay is still tried. One more dial, and other journals on that link ask again.
Four journals were fetched on five kinds of path, three times each, with and without this fix: shared or not, and with up to 0.6 s for a round trip. On no path was the slowest wake slower with it.

**Given up.** Ending the link as soon as it loses its turn: the new link would be untried, and get the turn again.
