# A joiner looks through its keys in steps

**Decision:** a wake first finds, in stored steps, a cut of the former journal within which every key is accounted for. The pass that a joiner owes then plans only the keys beyond it.

## The problem

A laptop with one pending note joined a successor with 400,000 keys. Its pass, its review of the copies and its audit each read every key within one flush. A wake of 1 s took 13 to 18 s.
Killed after 3 s of CPU, 19 or 20 of 20 wakes began again from nothing, and the note never arrived.

| Option | Why not |
| --- | --- |
| Store the pass itself after each step. | It holds the replaced saves, the waiting keys and the orphans, with no bound. Its mark must name the heads from before its first step, and the audit would still need steps of its own. |
| Trust the founder's mark, and plan only what it does not cover. | A mark names positions. Only a hash accounts for a value, and a mark may have passed over writes. |
| **Store a look that writes nothing.** | Chosen. It is two cuts and a place, and serves the audit too. |

A key that is not accounted for lowers the cut to below one of its writes. That is usually near the end of a log. With over 32,768 keys beyond the cut, the pass plans all in one flush as before, though it commits what it copies.
New saves and receipts in the former journal only add keys beyond the cut, so a thief who goes on saving cannot make the look start again. A commit or a repair in either journal does.
`succeed` and `abandon --former` still look at every key afresh. The review of the copies already had a stored place, and now takes one page in each flush.

## Measured

One run of that case, on a development build and a busy machine: no wake was killed, the note arrived after 14 wakes of 1 s, and a further wake took 1.0 s.
A wake whose look is unfinished can succeed. `status` counts the device's saves as pending until they are copied.

## A large value

The same pass held each copied chunk as news until its step ended, so a value of 120 MiB aborted a wake under a cap of 96 MiB. It now sheds that news after each chunk, as a save does.
The case is `successor-holds-whole-value`.
