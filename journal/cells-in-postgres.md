# Mailboxes in PostgreSQL

**Decision:** one row for each mailbox's head, one function call for each group commit, and a confirmation that does not trust the commit's result.
**Missed:** a returning guardian costs the three databases 10 to 12 ms, of the 15 ms that were allowed for them and the relay together.

## The problem

With 4 of 12 separate relays dead, 8% of journals had no mailbox. A prototype on PostgreSQL survived that, but cost 33 ms for a guardian. It also showed two traps: a commit
whose wait is cancelled reports success with one copy, and a primary that has been replaced goes on answering reads.

## The design

The folder and the database share one layout, `OpenBin`, and differ only in a `Shelf` that keeps its pieces. A head's row has a *base*, which is stored apart, and a *tail* of up to 3,500 bytes
in the row. A small commit adds to the tail. A tail that no longer fits, even with its layers joined, goes into a new base.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How is a commit confirmed? | A second request follows it at once, and reads how far the primary and the standbys in other sites have flushed. | The commit's result. With that, the test that cancels waits sees a write confirmed on one copy. |
| What does the barrier write? | The relay's own row: its commit's number, and the bytes and mailboxes that it has added. | A message in the log. The row also gives a cell's size with no scan, and shows a relay that a cell has gone back. |
| What does a swap compare? | A random tag, and the partition's generation. | A count, which a failover or a forgotten mailbox can repeat. |
| How does news travel? | `NOTIFY` on another connection, after the commit. A relay waits 8 ms between two for each relay that there is. | `NOTIFY` in the commit. PostgreSQL commits one such transaction at a time, and each would wait for another site. |
| When does a relay try a failed cell again? | It writes only once a standby has caught up. | Writing at each try. A commit that waits for a standby keeps its connection after the relay has left, so tries would use up `max_connections`. |
| What is the lease? | An advisory lock, which the server frees after 5 s of silence. A relay takes no more than its share of the cells. | The first to come, which was built first. One relay then had the duties of every cell. |
| Who drives a socket? | The thread that waits for the answer. | A pool library, with a task for each connection. Each answer would cross threads, and a connection past its deadline must be closed and never used again. |

The confirmation and the news [have changed since](a-commits-waits.md).

## Measured

The puppets of the `relay` benchmark: a guardian fetches 30 journals with 5,400 facts and gives 30 receipts, at a relay that has none of them cached. Six relays, and one cell under Patroni, with TLS on loopback.
Each run had 300 guardians, or 400 in the first row, 16 at a time. The machine's 32 cores had a load of 20 to 45. **The relays were a dev build,** so only the databases' times are those of a release.

| CPU ms for a guardian | Primary | Both standbys | Relay | Log written |
| --- | --- | --- | --- | --- |
| At first, one run | 10.2 | 2.1 | 14.1 | 163 KB |
| The tail's newest layer first, and leaves from the nearest copy | 5.7, 6.8, 5.8 | 6.4, 7.2, 6.6 | 14.7, 17.1, 16.4 | 127 KB |
| The same with `shared_buffers` at 1 GB in place of 128 MB | 6.0, 7.2, 5.4 | 4.2, 5.1, 4.7 | 15.3, 15.6, 13.2 | 128 KB |

- **The newest layer first** accounts for the smaller log: 22% less for a guardian. PostgreSQL does not log the end of a row again if that is unchanged. With layers appended, both ends changed.
- **The nearest copy** saves no CPU in all. It takes two thirds of the leaves' bytes off the primary, and off the links between sites.
- **A save and its five receipts,** 30 journals to a call, cost the databases 0.9 to 1.2 ms and the relay 1.4 to 1.5 ms, and wrote 22 KB of log.
- **The worse runs:** one run of the last row took 17 s where the others took 1.4 s. In a run that is not in the table, no standby flushed for 2 s while the journals were filled, so the relay dropped the cell for 0.4 s, and the load
  generator gave no result. All copies shared one busy disk.

## What is left

A profile shows no peak. A mailbox's base averaged 14 KB, since facts stay in it until one log has 16 KiB. A leaf averaged 24 KB, where 60 KB or more reads faster.
Moving facts out of the base sooner would write less and read more leaves. That was not tried, and nor was a cell at full size.
