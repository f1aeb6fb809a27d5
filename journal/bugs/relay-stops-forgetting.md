# A relay forgot only under conditions that a refill could not meet

Cases: refill-jams-relay, wipe-jams-forgetting-relay, declined-request-stops-forgetting, online-members-stop-forgetting, lost-guardian-blocks-forgetting,
compaction-drops-trimmed-mailbox, second-restart-says-caught-up, sweep-starts-over. Found by the testers of relays, of overload and links, of the review's
suspicions and of the operator's tools (models), on 6a26ea1.

| How it showed | Cause | Fix, in `journal/mailbox.rs` and `relay/sweep.rs` |
| --- | --- | --- |
| A recovery stayed at 7.9 of 10 MB, and the relay answered `full` to everyone. The same after a wipe. | Only settled facts were forgotten. Receipts name the tips, so part of a journal is never settled. | A mailbox also forgets what a quorum of guardians say that they hold. The logs below a base that has yet to come count as held by whoever has that base. |
| A declined request or a cancelled change stopped the forgetting. | Any proposal did. | None does. A phone outside the roster counts as a member once it has asked with full access. |
| A guardian that was silent for 40 days counted for 30 more. | Members were noted only past half full, each as seen just now. | When each last asked is noted at any fill. Past seven eighths the wait is 7 days, and one that has not asked since the mailbox began is not waited for. |
| A member that stayed online stopped the forgetting. | A mailbox learnt what a phone holds only when it asked. | A relay that is short of room asks its listeners to compare, and tells those that heard `full` when room is back. |
| A routine compaction had both mailboxes dropped and refilled. | Dropping bodies read forgotten rows, and took their absence for damage. | It steps over them. |
| After two refills `sync` said caught up without a value that was let go. | The second replaced the list of forgotten heads. | It adds to the list. The facts that wait for a refill stay until it ends, unless it has no room beside them. |
| A relay that was often restarted never swept its last mailboxes. | Each sweep began at the lowest id, at one mailbox a second. | It begins at an id that follows from the time, and looks at 8 a second. |

## Why a refill ends

A mailbox starts again only for a member that lacks something forgotten, and that member counts from then on. All that counted before held more than it
does. So the member that holds least is never passed while it wakes once a week, and each round of wakes moves it on by the relay's free room.
No rule of R1 to R19 changes: a mailbox counts toward no promise.

**Tests.** `tests/node/forgetting.rs`, and the sweep in `relay/tests.rs`.

**Cost.** One write a day for each member, and about 45 bytes for each in a mailbox, at any fill. A nearly full relay lets go of facts that a member
who is away for over a week lacks, and the others then upload the journal again. It asks each listener up to twice after each change.
No format changes.

**Given up.** Counting a guardian's receipts as what it holds: one that has lost its data folder would never get a refill. Forgetting what all awake
members hold, with no quorum: if only the owner is awake, its pending saves would go. Answering `busy` while listeners are being asked: phones that can
reach each other then waited for a slow stream, where `full` sends them to each other.
