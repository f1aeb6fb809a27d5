# A slow path to the bucket collapses once enough phones read: none of them gets a chunk

**Found by** the tester of clients and connectors (a model). The case of this name shows it.

**Trigger.** The relay's path to its bucket is slow, and never stands still. Nine holders wake together over 1 Mbit/s. With `OWNERS=10` it is 90 over 10 Mbit/s, the path of journal/bugs/buckets-as-they-behave.md.
It takes a share of under about 17 KB/s for each reader. With wakes of 20 s, one reader at 20 KB/s was enough: seven wakes in a row got nothing.

**Expected.** All have the photo after about 45 s, or some hear `busy` while the others finish. The control takes 44 s on the same path, with a third of them at a time.

**What came.** After 150 s, none of the 9 (or of the 90) has one chunk. The path has carried 3.5 times what all of them need, and the relay has thrown it away. Each reader's first 512 KiB is asked for again every 30 s.

**Cause.** `write_page` reads at least 512 KiB (crates/kinfold-core/src/relay/objects/reading.rs:16 and 28), and sends nothing until all of that has come. The phone hears no sign of progress, and hangs up after 30 s (sync/session.rs:29).
The read belongs to that link's transfer, so its bytes go with it. Yet it is not cancelled (crates/kinfold/src/bucket/mod.rs:491), so it slows the next link's read, which begins at the same byte.
Only `window_bytes` bounds how many reads share the path.

**Fix.** A read for a phone knows how many bytes its reader needs first, which is one row, and whether the reader is still there (`bucket/reads.rs`).
After 3 s it ends as soon as it has that row, and at any time once the reader has gone. If it still lacks the row after 10 s, it leaves the path and waits for one of four places.
Only a read's first row can show that an object has lost bytes, so one that has stopped early is no loss.

Now all nine have the photo after 46 s, and the path carries 5.7 MB for their 5.4.

**Not taken.** A limit on reads that follows the bucket's pace: an object that hangs would shrink it for everyone. Telling the phone that the answer is moving: a short wake would still get nothing.

**Tests.** `a_slow_read_hands_over_its_first_bytes`, `a_read_ends_once_its_reader_has_gone`, `a_read_that_crawls_leaves_the_path_until_it_has_a_place` and `a_read_that_has_stopped_early_shows_no_loss`.

**Cost.** A read that stops early loses its connection, so a path under about 170 KB/s for a reader takes a request and a handshake every 3 s.
