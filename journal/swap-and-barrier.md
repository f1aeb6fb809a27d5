# Many relays on one mailbox: the swap and the barrier

## The problem

A relay of 0.7.0 was the only writer of its mailboxes. It wrote each answer straight into the link's next frame, put news into other links' inboxes at once, and held all
of a link's frames until one sync had ended. On a store that relays share, none of that works:

- A commit can be refused. What was said on the strength of it must then be taken back, and a frame cannot be.
- The cache can be old, so even a question needs the store's word.
- One cell can hang while the others commit.

service.md has the rules. This says why they are those.

## Choices

Only the chosen designs were built. The others lost on argument.

| Question | Chosen | Other ways |
| --- | --- | --- |
| When is a frame handled? | At once, on the cached head, with its answer set aside. The commit then checks the head. A warm mailbox costs one round trip, and a cold one two. | Read first, then handle: two round trips always. |
| What does a lost swap cost the phone? | Nothing. The relay keeps the messages and handles them again. | `Busy` costs 100 ms or more, and a second upload. Five guardians lose four swaps or more for each save. |
| Where are the lists of seats? | In the journal's cell, written with its swap. | A bin for each phone, as on a folder, is in another cell. After a crash between the two commits, the repeat brings no news, so the seat is never listed. |
| What does a listener on another relay hear? | `Changed`, and it asks. | Pushing the difference of two heads saves a round trip, and needs both heads in memory. |
| Who encodes a changed mailbox? | The visit that changed it. In a shared store the committing thread takes no mailbox's lock. | The committing thread, as before. One visit that waits for a leaf would stop its whole cell. |

On a folder, a small frame for a warm mailbox is still encoded by the sync, since a write to the log may wait for the disk.

## What the first design got wrong

- **A reader could starve.** If each answer needs a check of the version, a steady writer on another relay fails every check. So a head that was read after the frame
  came needs only the barrier. The model shows that this holds only if both were on the same run of the same server.
- **A writer could starve.** Each lost swap means that another has won, so there is no livelock. But a relay with a steady stream builds each swap on its last, and
  never reads, so it always wins. In the simulator a save on a second relay was still out after 500 ms. Now a mailbox rests for four commits' time after 16 swaps.
- **An errand was lost.** A phone that hands in a revocation hangs up at once. The link's messages went with it, so nobody took them again after a lost swap.
- **A count is no version.** A commit can be read on a primary, and be dropped by the failover. The next primary then makes another head with the same count.
- **`Changed` can pass for an answer.** A phone that was told `Busy` is level again once it hears its own digest. So a relay says no `Changed` until it has asked again.
- **`Outdated` lives in memory until the genesis comes.** A lost swap or a `Busy` between the two would have founded an old journal's mailbox as current.

## Figures

In the simulator, a cold relay serves a guardian of 7 wards, with 80 new facts each, in one round trip for heads, one for leaves and at most three commits.

`fleet sim` on `scenarios/site-lost.toml` with 12 relays and one cell has a site dead for an hour, and another cut off for an hour. All notes were on time, in both faults, and 98.3% of the photos.
On three separate relays, all of both were.

In one `fleet run` on PostgreSQL, with 6 relays and 2 cells on a busy machine, 12 phones made 10 saves a second while a primary's site was cut off for 35 s.
All 600 were acknowledged, the slowest after 28.9 s.
