# A slow path to the bucket collapses once enough phones read: none of them gets a chunk

Open. **Found by** the tester of clients and connectors (a model). The case of this name shows it.

**Trigger.** The relay's path to its bucket is slow, and never stands still. Nine holders wake together over 1 Mbit/s. With `OWNERS=10` it is 90 over 10 Mbit/s, the path of journal/bugs/buckets-as-they-behave.md.
It takes a share of under about 17 KB/s for each reader. With wakes of 20 s, one reader at 20 KB/s was enough: seven wakes in a row got nothing.

**Expected.** All have the photo after about 45 s, or some hear `busy` while the others finish. The control takes 44 s on the same path, with a third of them at a time.

**What came.** After 150 s, none of the 9 (or of the 90) has one chunk. The path has carried 3.5 times what all of them need, and the relay has thrown it away. Each reader's first 512 KiB is asked for again every 30 s.

**Cause.** `write_page` reads at least 512 KiB (crates/kinfold-core/src/relay/objects/reading.rs:16 and 28), and sends nothing until all of that has come. The phone hears no sign of progress, and hangs up after 30 s (sync/session.rs:29).
The read belongs to that link's transfer, so its bytes go with it. Yet it is not cancelled (crates/kinfold/src/bucket/mod.rs:491), so it slows the next link's read, which begins at the same byte.
Only `window_bytes` bounds how many reads share the path.

**Repeats.** Every time.

**Cure to try.** Hand over each row as it arrives, or tell the phone that the answer is moving. Cancel a read whose transfer has gone. Let in only as many reads as the bucket has lately ended in some seconds.
