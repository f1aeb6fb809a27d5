# A read error that passed still erased pending saves

**Case:** `tools/cases/disks/long-read-error-loses-saves.sh`. The long error was known from [the first fix](read-error-taken-for-damage.md). The clock's step was **found by** the tester of clients (a model).

**How it showed.** All reads of `store-tree` failed for over two minutes, or for two seconds while the clock was set. No byte had changed. The phone gave up the whole store, with its pending saves.

**Causes.** The two minutes were measured by the wall clock. And once one place counted as bad, so did every other that failed, however many there were.

**Fix.** The note holds the uptime. And a repair gives up only what looks like a bad sector. It fails, and changes nothing, if a read error is behind any of these:

- No copy of the header is left.
- The log ends at a place that neither of its files can show.
- Pages on both sides of the border would go.
- No block of a file can be read, and no other file has its contents. This also keeps a relay from dropping its index or a segment.

**The same mistake elsewhere.** We went through each read, open, look-up and listing of the vault, the store, the depot and the home.

| Where | An error counted as | Now |
| --- | --- | --- |
| `relays.toml` | No list, so the phone went back to its first relays | It fails the opening, and can become a bad sector. |
| The copy of a stopped relay of 0.5.0 | Not a file, so it was left out | It fails. |
| Signing a list of relays | No earlier list, so version 1 replaced it | It fails. |
| `move out` | No such parcel, so one was replaced | It fails. |

`init` also did not sync the name of `phone.toml`, and now does. The table's last three rows and that sync have no test.

**Tests.** `setting_the_clock_makes_no_bad_sector`, `an_error_of_any_length_in_both_copies_of_something_costs_nothing` and `a_depot_never_gives_up_a_file_of_which_it_can_read_nothing`.
`an_unreadable_list_of_relays_is_not_taken_for_none` has the table's first row.

**Cost.** A disk that has really lost both copies now needs a person, who replaces or removes the file.

**What stayed,** until [a later fix](unreadable-page-was-given-up.md). One sector that fails for over two minutes and then comes back has been given up. If it held a part of a large pending value, that value is reported as lost:
`a_sector_that_comes_back_after_it_was_given_up_costs_nothing`. Two cures were weighed, and neither was built.

- Waiting for good would stop the phone, as a guardian too, for one sector that is really bad.
- Keeping the page aside and reading it again later needs the core to take in old rows. Those may since have been compacted, erased or unsaid.
