# A thief's overwrites and deletes from after a finished removal are acknowledged through another device's unrelated save

- **Promise:** P63, P10. guarantees.md allows it only through a late guardian's receipt and a base (K11). R11 admits this route in half a sentence, but no known issue does.
- **Trigger:** The removal is `done`, and all five guardians have woken since. One relay was down for it, and then the other is down. The thief writes and syncs. Ann's tablet, which slept through the removal, syncs and saves another key. Wiping the relays after the removal does the same, with no outage (one run).
- **Expected:** The thief's writes are orphans.
- **Got:** On the very device that removed him, `--settled` gives the thief's value, the key that he deleted is gone, and `orphans` is empty. No guardian was late or lost.
- **Cause:** `seen` (`node/owner/values/write.rs:285`) names the unsettled tips of all devices that this one takes for live. `settle` (`journal/settle.rs`) then settles every ancestor, also a removed seat's beyond what the closings name.
- **Repeats:** 3 of 3. **Control** (a guardian reaches the stale relay first): exits 0, 3 of 3.
- **Cure:** Name another device's facts only as far as they are settled, or as far as this write replaces them. Or let a removed seat's facts beyond its base settle without showing.

Found by the tester of thefts (a model).

**First cure.** It passed the case, but lost data, and was undone: [the design note](../upheld-facts.md).

**Second cure, built and given up.** The tablet neither showed nor followed pending saves from a mailbox that is not current. That passed the case, and covered an edit of the thief's own key too.
But after an honest wipe it hid the other device's saves: `a_save_that_was_given_up_for_lost_undoes_no_later_one_when_it_turns_up` failed, and so did the simulator's check that a successor has what its phone showed.

**Fix.** The tablet shows them, and a save of another key does not descend from them (`node/home/doubted.rs`). That goes for all pending facts of other devices that it has got without hearing the whole home:
each mailbox must have shown all that it has, and one must be current. So it also covers a relay that was cut off without knowing, and a direct link. This changes which parents a device picks under R1.

**Why it drops no acknowledged save.** No rule for what settles or shows has changed, and nothing on the wire. A save still descends from every write of its own key that it replaces.
With fewer other parents, it is the save that the tablet would have made had those facts come later, which the models of R3 to R11 and every release allow. An honest device's facts settle by their own receipts.
A phone that still has a former identity picks its parents as before, since a successor's checks go by what each device had seen.

**Tests.** `a_sleepers_save_of_another_key_settles_nothing_of_a_thiefs`, `an_honest_devices_saves_settle_all_the_same_and_the_sleeper_replaces_them`, and the case of this name.

**Cost.** While a mailbox is down, a save can be acknowledged before another device's pending save of another key that its app had read. That was already so for large values. A fetch writes and deletes one small row.
If that other device is honest and is then removed, its pending save stays an orphan until the owner keeps it, where 0.8.0 settled it. A second reader (a model) showed that with a put of `final` and the tablet's delete of `draft`.
The tablet cannot tell that put from a thief's. [The design note](../doubted-facts.md) has the model check.

**Left in 0.9.0,** and ended by [lists of hashes](../lists-of-hashes.md). The sleeper may edit a key that the thief has written. That settles his log up to that write.
It holds the same as if nobody had been removed, and must then replace that value, which 0.8.0 understands only by descent. The bug also stays on a sleeper that runs 0.8.0, has no relays, or still has a former identity.
What that does to a successor is in `a_thiefs_delete_is_not_firm_though_a_sleeper_has_saved_since`.
