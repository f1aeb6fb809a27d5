# A relay's threads

**Decision:** each connection is one task, which reads a frame, works on it and writes the answer on one thread. Only
work that may wait for the disk changes threads.

## The problem

In 0.5.0 a frame went from the socket's task to the node's thread, and its answer back to the socket's task. That one
thread did all the work, so eight cores served 155 returning guardians a second where one served 142. Whenever it
waited for the disk, everyone waited.

## Options

These were weighed and not built, except the last.

| Option | Why not |
| --- | --- |
| Shards by journal, each with a thread | A guardian's frame names 30 journals, so it would fan out to every shard and be gathered again. |
| A thread for each connection | 16,384 stacks, and no way to let a save pass a backlog. |
| Do all work on the blocking pool | Two thread switches for each frame, also on one core. |
| **A task for each connection, and a lock for each journal** | |

## How it works

A visit first works without blocking, also on [what the kernel has cached](a-returning-guardian.md). If it meets a mailbox that needs the disk or is locked, or a message that
needs a pairing, it moves to a blocking thread and goes on there. Saves, votes and receipts have half of those threads
to themselves. Two semaphores do that, with no queue of priorities.

How many links are worked for at once is the core's decision: see [the-line.md](the-line.md). At first the gate went by how late a sleeping
task ran. That told it of an overload only once every frame was late, and the relay collapsed.

## A connection's writes

Whoever has a frame writes it. A phone's node thread writes up to 16 KiB to the socket itself, and wakes the
connection's task only if the socket is full or a timer has to move. Reading stays with the task. A node thread that
owned its sockets would save one more switch, but could not answer a ping while it waited for a slow disk, and its
peers would drop it after 10 s.

A side that closes a connection keeps reading until its peer hangs up. Closing a socket that has unread bytes resets
it, and a phone that was being turned away could lose the `busy` that said when to return.

## What a connection costs

Both ends ran on one thread over loopback, and the figure is that thread's CPU time. Each is the best of 280 rounds
on a busy machine, with one change at a time.

| Change | A connection with one frame each way | One MiB in frames of 128 KiB | Kept |
| --- | --- | --- | --- |
| None | 521 µs | 1.39 ms | |
| Check the handshake's signature with ed25519-dalek, as facts are, and not with ring | **483 µs** | 1.38 ms | Yes |
| Build the dialler's TLS settings once | 520 µs | 1.41 ms | No |
| Read 64 KiB ahead while bytes keep coming, where rustls asks for 4 KiB | 523 µs | **1.30 ms** | Yes |

In one profile of `fleet bench`, the tasks of the phones' connections took 9.8% of all samples. The handshakes' curve
arithmetic was 1.7 points of that, and waiting in `epoll` 0.4. So moving the sockets to the node's thread could gain
a few percent at most.
