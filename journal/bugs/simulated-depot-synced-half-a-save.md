# The simulators' depot synced half a save

**Seen.** Seed 1 of `fleet hostile --kind liars --cells` failed the audit: a relay had shown a digest of a thief's run that one site had synced.

**Wrong guess.** That the digest leaves out a thief's retired facts, so that two disks with one digest can differ. In fact no site ever had that run.

**Cause.** A depot promises that a sync keeps only what each mailbox has committed. The real one does. The simulators' one synced every write, and relied on the relay saving all mailboxes just before.
In a cell the sync comes 2 ms after the round begins. A base arrived in between and wrote the row of retired logs, and that row was synced without the mailbox's summary.
The audit could not read that disk, and counted the run as held.

**Fix.** The simulators' depot remembers each row as it was last committed, and syncs that.

**Not chosen.** Saving every mailbox again before the simulated sync. That would hide the unsynced states which the audit is there to find.

**Test.** That seed, and `a_sync_keeps_only_what_each_bin_has_committed`.

Two users of that depot had never committed, and now do: the mirror of PostgreSQL's simulated cells, and the failing depot in `relay/tests.rs`.
