# What a refill and a move take

**Result:** a refill no longer fills the caches, and takes 52 MB where it took 410. A move that does not fit into its new cell is withdrawn.

## A move heeded no limit

In seed 55002 of `hostile --cells --kind moves`, a relay with a limit of 32,768 bytes held 60,927.
The first guess was that guardians had given each twin other statements at once, which would have shown the checker to be wrong. A debugger then printed each relay's bytes after each step.

| Relays | Bytes | From |
| --- | --- | --- |
| The former cell | Up to 40,991 | Phones, which then heard `full` |
| Two of the new cell | 35,370, then 54,308 | The copy of that partition, beside 20 KB of their own |
| The third | 20,333, then 60,927 | The same |

So an operator could move any amount into a full cell, until its disks were full.

| Option | Verdict |
| --- | --- |
| The command compares sizes first | The index has no sum of bytes for each partition, and a mailbox can grow during the copy, as it did here. |
| The copy pauses at the limit, and the command waits | The part that was copied keeps the new cell's own phones at `full` for as long. |
| **The copy stops at the limit, and the command withdraws the move** | Chosen. Nothing rests on a copy until the handover, and a move with the wrong bucket already ends so. |

After the handover a relay takes all, since the former cell has confirmed it. That is what phones have given since the copy's last tour, and tours are a minute apart at most.
Three twins can also still pass the limit by [what each has taken at once](../docs/limits.md#disk). No seed has shown either, and `bounded` would report both.

Later commits draw another story from that seed, so `a_move_that_would_take_a_relay_past_its_limit_is_withdrawn` has the order. One check [had to change](changed-checks/layouts-change.md#a-move-may-be-refused).

## A refill filled three caches

A relay that was held to 512 MB [ran out of memory](gate-of-cells.md#refilling-and-restarting) amid a refill. The guess was a list or a queue that grows with the mailboxes. Neither reading nor a count found one.
With a cache of 1,024 mailboxes, `heaptrack` found 22.5 MB at the peak, when about 37,000 mailboxes had come.

| What | Bytes |
| --- | --- |
| The depot's index | 255 for each mailbox, with the entries for phones' seats |
| A mailbox in the cache | About 9,500. `cache_bytes` counts only its rows, which are about half of that. |

Each mailbox that crossed stayed in the cache, on both sides, so all three relays soon had up to 32,768 that nobody wanted. Those and 55 threads' stacks took about 400 MB of the cap, which left the index little.
Now a mailbox leaves memory once it has crossed the bulk lane, unless a phone listens to it.

These are single runs of `kinfold relay` with its defaults, in a development build on a busy machine, with 90,510 mailboxes of 4 KB and no phones. Each figure is the anonymous resident memory in MB.

| | The empty relay, at about 20,000 and 89,000 mailboxes | Its twins, at the end |
| --- | --- | --- |
| Before | 230 and 410 | 547 and 507 |
| After | 29 and 52 | 41 and 40 |

That is 330 bytes for each further mailbox, or 1.1 GB for 3.3 million. The run with 650,000 was not repeated, since it needs 10 GB of disk.
Phones can still fill the cache. So can a [write-off](new-disks.md), which opens a gap in each mailbox: one followed these runs, and added 13 MB a second on each relay. Both stop at the cache's bounds.
