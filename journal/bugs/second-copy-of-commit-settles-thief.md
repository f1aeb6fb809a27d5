# A late guardian combines the commit anew, and its copy settles what the thief wrote after the recovery

- **Promise:** P63, P10. Related to K11, but no guardian or fact is lost and nothing forks, so the base does not need that closing.
- **Trigger:** Relay 1 has two closings and goes down. g1 commits through relay 0, and three guardians hold the commit. Relay 1 returns and relay 0 goes down. The thief saves. g4 and the new phone wake.
- **Expected:** Ann's value after the recovery.
- **Got:** The thief's, with `--settled`.
- **Cause:** g4 closes with the thief's fact, and `try_commit` (`journal/commits.rs:107`) makes a commit for the same proposal with other closings. `take_over` and `plan_base` trust "the commit's own" closings, which differ between replicas.
- **Repeats:** 3 of 3. **Control** (g1 reaches the stale relay first): exits 0, 3 of 3.
- **Cure:** It may be hard: g4 sees the same as if g1 had never closed. A guardian that already sees a closing for a removal could name, of the leaving devices, only what it had vouched for before.

Found by the tester of thefts (a model).

**Fix.** A guardian that holds any closing for a removal vouches for no further fact of the devices that leave (`Journal::places_to_vouch_for`). Receipts and closings both ask it.
The guessed cure covered only the closing, but a guardian gives receipts while its vote waits for a silent mailbox, as here. [The design note](../closings-after-a-removal.md) has the argument and what remains.

**Tests.** `a_guardian_that_sees_a_closing_for_a_removal_vouches_for_no_more_of_that_device`, and the case in tools/cases/agreement/.

**Cost.** An honest device's save that reaches no guardian before the first closing for its removal is an orphan. Before, it had until the last.

What remains has [two histories that look the same](../closings-after-a-removal.md#what-remains). Its test is `known_issue_a_guardian_that_has_receipted_a_thiefs_write_makes_no_commit_with_it`.
