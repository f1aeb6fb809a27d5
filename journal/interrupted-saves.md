# An interrupted save leaves nothing behind

**Decision:** the chunks of a streamed value wait in a spool in the store, and become facts in the one flush that
finishes the value.

## The problem

In 0.5.0 each chunk was a fact at once. An import of one 100 MiB file that was stopped twice near its end left about 190 MiB
of chunks with no value. They counted against the quota, went to every guardian, and the third try was refused as `full`.

## Options

| Option | Why not |
| --- | --- |
| Resume: use a left-over chunk again if its bytes match | It helps only when the same bytes come again. A file that changed, or a pipe that ran past the limit, still fills the journal. |
| Let compaction free them | That takes 90 days, and a draft has no compactions. |
| Write the facts, but hide and cut off the log's tail | Tips, the vault and every comparison would have to know of hidden facts, and two uploads at once share one log. |
| **Spool** | Chosen, and the only one built. |

The spool is encrypted under a key that is never stored, so what a crash leaves is unreadable, and goes at the next opening.
An open save now also outlasts a change of the device's key, which used to fail it.

## What it costs

`kinfold import` of one file into a draft, three runs each, on a machine with a load of 70 on 32 cores. Both programs used
the SQLite store, and the new one was built without link-time optimisation.

| File | 0.5.0 | With the spool |
| --- | --- | --- |
| 3 MiB | 0.06 to 0.08 s | 0.07 to 0.08 s |
| 100 MiB | 0.49 to 0.51 s, 104 MiB on disk | 0.93 to 1.05 s, 206 MiB on disk until the store gives the spool's room back |

The library gathers 8 MiB before it calls the node, and hands over the last of them with the finish. So a photo never touches
the spool. A larger value starts to travel only once it is whole, and the phone does nothing else while it becomes facts.

A device that is lost while it sends a whole value can still leave chunks at its guardians. Once it is removed, a compaction
names those, as it does the ones that 0.5.0 left in the log that a device still writes.
