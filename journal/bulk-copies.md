# What a byte of a large value costs

**Decision:** a relay commits a fast upload 1 MiB at a time, and neither store copies a large row more than it must. Frames, signatures and buffered writes stay as they are.
The aims of 150 MB for each CPU second for an upload, and 400 for a guardian's copy, are missed: see `docs/figures.md` of 0.9.0.

## What a byte meets

| Hop | Hashes and ciphers | Copies outside TLS and the kernel | Reads, writes and syncs |
| --- | --- | --- | --- |
| A device sends | XXH3, AES | One, into the frame | One read. There were two: a run looked at the next row to see whether it could join. |
| A relay takes | AES, BLAKE3, XXH3, and a signature for each 128 KiB | Five: read ahead, decoded, row, leaf, record. The head and its growth made more. | One write. A commit for each MiB, and not for each 128 KiB. |
| A relay sends | XXH3, AES | One, into the frame | One read |
| A guardian takes | As a relay | Four: read ahead, decoded, row, page. The map of recent changes made a fifth. | One write, and a checkpoint four times a second |

Each hash left has a job of its own: BLAKE3 and the signature prove the author, and XXH3 finds a bad disk.

## What each change gained

From profiles of `cargo bench -p kinfold --bench network -- bulk` on a busy machine, in ms of CPU for 50 MB. An upload began at about 800, and a copy at about 205. One profile each, so they are rough.

| Change | Upload | Copy |
| --- | --- | --- |
| One commit for each MiB: fewer writes and syncs | 75 | |
| With it, the list of a mailbox's leaves is written an eighth as often, and its keys as bytes | 50 | |
| A phone writes a large row at once. Its buffers had grown and shrunk the heap for each half MiB. | | 25 |
| Two writes to the socket for a frame and not three, longer reads, and fewer confirmations | 15 | 8 |
| No read of the row after a full run | 12 | |
| A relay makes a large row a leaf at once | 10 less in copies, but 15 more in page faults: no gain shown | |

## What failed, or was left

| Option | Verdict |
| --- | --- |
| Two or four runs in a frame on a fast link | No gain beyond the noise in three runs each, and a phone would hold more. |
| Longer runs, for fewer signatures | Not built. Signatures are 6 to 8%, and a slow phone would lose more with each wake's last frame. |
| Writes past the kernel's cache | Not built. Writing and syncing are 15%, but the next reader would find nothing cached. |
| TLS without its own buffers | Not built. It would spare two copies, about 5%. |

What remains is flat. Sockets and waking other threads take a quarter, and hashes, ciphers and signatures a fifth.

A relay waits 40 ms at most for more chunks, so a phone under about 30 Mbit/s still gets a commit for each frame. Each commit still lists all of the mailbox's leaves.

At first it also waited for a phone whose own `window_bytes` was full, and which was waiting for the relay. With 128 KiB, that held an upload to 3 MB/s.
It now stops waiting if the phone urges a confirmation of under 256 KiB. With the limits of `promise_check --narrow`, on a busy machine, 40 MB then reached
six phones in 7, 9 and 17 s, against 17, 15 and 17 s before, and 12, 16 and 13 s for 0.7.0.

The aims were set beside a figure of 34 and 130 for 0.7.0, from a busy machine. On an idle one 0.7.0 gives 86 and 227, so the busy machine had overstated both the cost and what these changes gain.
