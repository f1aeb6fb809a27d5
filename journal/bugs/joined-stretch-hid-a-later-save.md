# After 32 lost sittings, a snapshot's acknowledged save was hidden

Known bug K2, found by the model in `node/home/stretches/model.rs`. [naming-lost-saves.md](../naming-lost-saves.md) has the problem and the first options.

**Cause.** The vault joins its oldest sittings into a stretch with no name. A write listed that, and so dismissed a save that a snapshot made later at the same position and time.

**Fix.** R5 has two more rules.

1. No write adds a joined stretch of a current seat to its list. A plain save that would need one is refused until `replace-key` has committed. A snapshot's later saves are then orphans.
2. A joined stretch ends no orphan on the phone that made it, unless that phone's vault remembers the stretch. So the snapshot lists its save, and the owner can keep it.
   Each write names the newest orphan of each branch exactly, so the next one ends it.

A draft follows the same rule. It can make a conditional save, which dismisses nothing, or be founded first.

**Why that is safe.** Rule 1 only refuses. A write that goes ahead lists what it did in 0.8.0, but for held writes, which are its ancestors. Rule 2 changes only which orphans one phone shows, and never the settled state.

**Model.** Five saves, two sittings in the vault, a clock that stands still, one lost folder, one snapshot and one new key.

| Rule | A later save is hidden | A lost save returns |
| --- | --- | --- |
| 0.8.0 | Yes | No |
| Refuse, and list no joined stretch after the new key. This was the first guess. | No | Yes |
| Refuse, and list it after the new key | Yes, as an orphan | No |
| **That, and rule 2** | No | No |

The first guess fails because a lost save that turns up is then an orphan of a deleted key, or is adopted by the new key.
As before, the write may replace an earlier save of its own phone that a snapshot has forgotten. It does come after that.

A second device that has missed the new key could still build on the snapshot's save, which then settled and was hidden. No reducer can tell that from a lost save that turns up.
So rule 1 also waits until each other device is known to have heard of the new key: a fact or a challenge of its own names a fact above the base. The refusal names that device.
The test is `a_device_that_has_missed_the_new_key_gets_no_hidden_save_acknowledged`.

**What is left.** The library's own notes about wards still list joined stretches, since they must not wait. So does a write that dismisses orphans of over 32 sittings, or parked ones, which its phone holds.
And the second device may itself be put back from a snapshot. In each, what is hidden is a save that a removed seat made after its removal.
Since 0.10.0 no such save settles, because [no other device descends from it](../lists-of-hashes.md). That also ends the wait for each device.

**Tests.** `past_32_lost_sittings_a_snapshots_save_shows_whatever_its_clock` and `no_number_of_sittings_refuses_a_save_if_none_is_lost_or_it_is_conditional`.

**Cost.** After losing pending saves of over 32 sittings, plain saves and deletes of the oldest ones' keys are refused until `replace-key`, and then until each other device has saved or made its daily challenge. Each of those keys also blocks one in 64 other keys. Each command of the program is a sitting.
