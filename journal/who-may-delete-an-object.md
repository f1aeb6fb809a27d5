# Who may delete an object

**Problem.** A trial restore and a real one look the same from inside: a store with the original's key, old notes and a new generation. Only the operator knows whether the original lives.
In 0.8.0 both [deleted whatever they had no note of](bugs/copy-deletes-originals-objects.md). The options below were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| A copy refuses to start until it is given the bucket | A real restore gains a step at the worst time, and a trial cannot run at all without taking the bucket from the original. |
| A copy only reads | Safe, but a restored or wiped relay then fills its own disk with large values. |
| Each store writes a heartbeat, and nobody deletes while another's is fresh | It needs no operator. But an original that is stopped for long enough, or still runs 0.8.0, loses its objects. |
| The writer's name at the end of each object | One more get for each delete, and a rotten object has no writer. |
| A tag in the name, a list of writers and one owner | Chosen. Both stores work in full, and forgetting the step only keeps garbage. |

The generation serves as the store's name because every documented way of copying already changes it, and a move of a partition does not. So no table or row changed.

A name keeps its 8 bytes, of which 4 are now random. A mailbox therefore checks that a fresh name has no note. It can still meet a stray of the same journal that is being deleted,
once in 4 billion times for each such stray, and members then refill it. An object of 0.8.0 has a given tag by chance just as rarely.
