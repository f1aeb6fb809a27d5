# Nothing noticed two machines with one `own.key`

**Found by** a reading of the cells' faults (a model).

**How it showed.** Each new connection took its lane from the last. So two such machines took turns, and one could confirm with one twin what the other then answered without.

**Fix.** A greeting names the relay's run, which is random for each start. A relay keeps to one run of each other relay for as long as any connection with that answers, and tells the other why it is turned away.
That one then works with neither twin for 2 s, and each further refusal renews this. So if the twins have chosen differently, both machines stay out.

**Rejected.** Stopping the newcomer for good. After a crash, the former run's connections can look alive for 5 s, and a sound relay would stop.

**Cost.** A relay that is back within 5 s of a crash that closed no connection waits up to 7 s for its twins.

**Later.** A machine that came back after another had become sure in its place went unnoticed, since nobody met both at once. [Milestones](../milestones.md) now stop it (`a_machine_confirms_nothing_once_another_with_its_key_has_become_sure`).
That page also shows what no rule can notice.

**Test.** `twins_keep_to_one_of_two_machines_with_the_same_key`.
