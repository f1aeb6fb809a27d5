# A service's rolling upgrade let a removed key pass for current

**Found by** the tester of the clients' record (a model). It broke P210.

**How it showed.** Guardians vouched through a new relay of a service, and voted for a removal through one of 0.8.0. The commit then missed the service, and a look-up called both keys current.

**Cause.** Any frame from a relay of 0.8.0 counted as taking the warning, since no look-up trusts such a relay. But a service keeps the words in its shared store.

**Fix.** For a guardian that has vouched, only a lone relay of 0.8.0 counts, once it has answered. It otherwise waits for a newer relay.

**Test.** The case of this name. Unlike the finder's, it lets the removal wait, and then demands that it ends.

**Cost.** Amid a rolling upgrade, a removal or recovery waits until a quorum has reached new relays. After a whole service goes back to 0.8.0, it waits for up to a week.

A guardian that had lost its data folder [needed a further fix](lost-folder-forgets-its-word.md).
