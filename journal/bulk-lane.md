# One log for a device, or a lane for bulk

**Decision:** a device has two logs. Values in chunks go in the bulk lane, and all else in the main one.

## The problem

A log is a hash chain, a replica stores a fact only with its ancestors, and a receipt covers a prefix.
So in one log, a note that is saved after a photo cannot be acknowledged before the photo has crossed
two links. If the photo does not fit in a wake, the note waits hours.

## Both, measured

Commit `9a35164` puts chunks in the main lane. Each identity saves 20 MB as one value and then a note
of 300 bytes, in `fleet sim`:

```sh
tools/trial_scripts.py photo --megabytes 20
tools/trial_scripts.py photo --megabytes 20 --wakes 20 --mbit 2 --identities 12
```

| Wait for acknowledgement | One log | **Two lanes** |
| --- | --- | --- |
| Everyone online, 20 Mbit/s: the note | 16.56 s | **0.42 s** |
| The same: the photo | 16.56 s | 16.62 s |
| Wakes of a minute, 2 Mbit/s: the note, median | 3.16 h | **0.89 h**, the floor |
| The same: the photo, median | 3.16 h | 3.16 h |
| The same: notes on time | 0 of 12 | **12 of 12** |

The lane costs the photo nothing that matters, and takes the note to the floor. It is also what lets
a metered phone sync notes while photos wait.

## One mailbox at a time

The photo above took 16.6 s on a link that needs 8 s, because both mailboxes pulled it at once. Real
sockets behind a 20 Mbit/s link showed the same (`cargo bench -p kinfold --bench network -- recovery`):

| Saving 50 MB, which the link carries in 20 s | Until acknowledged | The owner sent |
| --- | --- | --- |
| Both mailboxes at once | 38.4 s | 100.4 MB |
| **One at a time** (`6fd7c57`) | 22.4 s | 50.3 MB |

With everyone online, the guardians had filled the second mailbox before its turn came.

## What it costs

A device has a second tip in summaries and closings once it has used the lane, and a guardian signs a
receipt for each lane that moved. Saves of one device are acknowledged in order only within a lane,
so an app must not take an acknowledged note to mean that the photo before it is safe.

The floor in `check_history.py` takes links to be infinitely fast. A value that needs more than one
wake is therefore late in either design, as all 12 photos were here.
