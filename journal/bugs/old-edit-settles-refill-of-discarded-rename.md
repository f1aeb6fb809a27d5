# An edit by 0.9.0 settles the refill of a name whose rename was discarded

Open. **Found by** a tester of the fixes to values (a model). The case of this name shows it. No fix was tried.

**How it shows.** A removed tablet's pending batch saves a value under a new name, gives the old name another value, and saves an index. The owner discards the new name. A laptop of 0.9.0 that has missed the removal edits the index.
The acknowledged value then has neither name, also in a recovery.

**Cause,** by reading. The edit descends from the whole batch, and so settles it. The discard ends the new name, and the put under the old name still ends the value.

**Cure to try.** Let the discard of a moved value spare its old name, whether a delete or a put has vacated that.
