# A storm on one cell

**Decision:** any copy sends leaves and slabs, no commit waits for another, and a relay reads little for a guardian that it may refuse.
**Both targets are missed.** A returning guardian costs the servers 25 to 29 ms and not 15. On machines that send 350 MB/s, the 667 guardians a second take two cells and not one.

## The problem

[On real machines](service-at-scale.md) one cell served 120 guardians a second. The primary's network was full, while the standbys and the relays' cores were mostly idle.

## The limits

The copies' bytes for one guardian of 30 wards and 5,400 facts, from the rows that real phones left:

| | KB |
| --- | --- |
| Ciphertext, 305 B a fact | 1,650 |
| Each fact's hash, and each run's signature and key | About 280 |
| The rest of 30 heads: proofs 5.1 KB, key shares 3.4, the summary 2.8, the genesis 2.3, other statements 2.4 | 480 |
| The log, sent twice | 50 to 150 |

**The ciphertext alone is 1,100 MB/s, and three such machines send 1,050.** Five guardians want the same bytes, but a real storm spreads them over five minutes and 100 GB, so caches help little.
All of it is 1,700 MB/s, or 4.5 Gbit/s for each copy.

In CPU, a bare PostgreSQL takes 3.9 to 4.3 ms to send 1.9 MB over TLS, and libpq 3.4 to 3.7 ms to take it. Thirty receipts cost the three copies about 4 ms. That leaves 3 of the 15 ms for work that costs a relay on a folder about 6.

## What each change gains

`tools/slow_copies.sh` with `cell-storm.toml` and 280 Mbit/s is a tenth of the storm on a tenth of that network: 720 real phones in 11 s, on cold servers, beside other people's saves.
Each row adds to the one above, and is one run unless it has two figures. The machine was busy, the files were in memory, and unrelated changes came in between.

| | Within 10 s | Longest, s | The copies sent, MB | Saves confirmed within 10 s |
| --- | --- | --- | --- | --- |
| Leaves come from any copy, and only once the link may send them | 68% | 23 | 1,918 | 72% |
| A head's older layers are slabs, and a commit returns the heads that it refuses | 71%, 75% | 31, 18 | 2,067 | 49%, 47% |
| Two heads for a first look, slabs stay with their mailbox, large commits return none, and no swap waits | 96% | 18 | 1,676 | 67% |
| A second try goes ahead, and so does a link whose heads are read | 99.0% | 13 | 1,607 | 74% |
| The same at 1,000 Mbit/s | 100% | 2.9 | 1,611 | 85% |

So short a storm fits in 10 s although the links carry only 70% of its rate, and caches hit more often than they would in life. Saves whose wake ends first count as not confirmed.
The third row's four changes were not measured apart.

- **Any copy.** A read takes the first free place: at the standby in the relay's site, at the other, and last at the primary. With full links the three sent within 3% of each other, and with room to spare the primary sent 12%.
  It costs traffic between sites, since the relays in the primary's site now read elsewhere.
- **Two heads.** A wake that was refused used to cost 30 heads, a quarter of a whole guardian, at each try.
- **Slabs stay.** A storm turns the cache of leaves over each second. A lost swap then brought its slabs back on the one connection that all saves wait for. Commits took up to 2 s, and now under 0.3 s.
- **No swap waits.** Only real machines showed this. With hundreds of swaps in each commit, any two shared a head, and a lock lasts until a standby has answered. So seven or eight of nine relays waited at every moment, commits took 1.8 s, and the primary was mostly idle.
  A swap now loses if another commit has its head, which is safe because a lost swap changes nothing. At 324 guardians a second, 44% had caught up within 10 s. In the next run, which had other changes too, 96% did.
- **The second try.** A phone keeps its rank, so a slight overload kept the same few out until it ended. That serves separate relays, which must agree, but a phone needs only one relay of a service.
  In a long overload, most of those who are served will have been refused once. That was not measured.

The benchmark's CPU fell from 34 to 42 ms to 25 to 29. Most of the databases' part of that is the slabs: a receipt used to overflow a tail that an upload had filled, and so rewrote 16 KB.
A guardian logs 24 KB where it logged 260.

## What failed

One PostgreSQL sent 1.9 MB to libpq, 600 times, from a table of 2.5 times its buffers:

| | Server's ms, two runs |
| --- | --- |
| 90 values of 21 KB, stored in pieces of 2 KB, as built | 4.3, 3.9 |
| Rows of 7 KB, stored whole | 4.0, 4.2 |
| 30 values of 63 KB | 3.1, 3.1 |
| All joined into one value | 9.9, 9.7 |
| The client is woken only after 1.5 MB | 4.5, 4.0 |
| No TLS, one run | 3.5 |

So the pieces of 2 KB were a wrong guess. Larger leaves would gain 1 ms, and need each fact to be written once more.

| Also tried | Result |
| --- | --- |
| Reading a long answer once a millisecond, in place of a wake for each piece: [napping-socket.patch](napping-socket.patch) | 26.7, 27.2 and 23.9 ms against 28.6, 27.0 and 25.3. The patch also has a bug: a request during the pause misses its wake, which is probably why the benchmark's uploads took twice as long. |
| Letting a link whose mailboxes are read go ahead on separate relays too | The relays then disagree. 296 of 400 guardians finished at three times the capacity, where [353 do](the-line.md). |

| Not built | Why not |
| --- | --- |
| More places in the line for a slow cell | 32 places carry 111 guardians a second at up to 290 ms each. Reads take longer only once a link is full, and more places would only lengthen that queue. |
| Storing no hash with each fact | It saves 7% of the bytes, but the relay would have to hash runs again. |
| Moving the genesis and the key shares out of the head | It saves 7%, but each mailbox would have a leaf, and so need a thread that may wait. |
| Relays that fetch leaves from each other | It could spare the copies four fifths, but not in a cold storm's first seconds, and relays would depend on each other. |

## What is left

- The log and a standby's answers queue behind leaves on a full link. On real machines, commits took 80 to 130 ms in the storm, and 13 ms without.
- What a lagging standby lacks is asked of the primary, and not of the other standby.
- The trials' guardians leave after 2 s. Those who stay for five minutes have their relays read each head again for the later guardians' receipts. By estimate that is up to 1.3 MB more for each.
