# Members fetched from a revoked phone what they would not take

Suspected after a run under load: with no relay and revoked guardians online, members received 85 KB/s in wakes that did not end.

**How it showed.** Only in memory: a revoked guardian that held a fact which a member lacked made that member's every wake end with `Missing`. The endless wakes
had another cause, which direct-sync-never-ends shows and which was cured before. That load run (seed 203 with `listen`) showed no such wake in two runs
of the new code, nor in one of 0.6.0, so its 85 KB/s were not seen again.

**Cause.** A member asked such a phone for everything. It refused the facts that came, counted them as lacking, and asked for them again.

**Fix.** A phone asks a peer that may read only the commits for no more than those. If a commit then seats that peer, it is asked again.

**Test.** `members_and_a_revoked_phone_that_stays_online_come_to_rest_without_a_relay`.

**Cost.** One more round trip with a peer that the commits in its own answer seat.
