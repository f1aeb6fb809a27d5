# A guardian change drops a cancel that is two keys old

Found by the model check of objections (`journal/tests/models/objections.rs`). Partly open, and not shown on the real programs.

**How it shows.** A device cancels and then replaces its key twice. A replica gets both commits, but no word of either new key. A guardian change wins, and a wait
that began after both keys is not held back. Test: `known_issue_a_cancel_outlasts_two_unheard_keys_and_a_guardian_change`.

**Cause.** A guardian change keeps the objections of a device's present and last key only. A device says its cancel again under each new key, so both of those statements
must be lost or withheld, while the proposal that the first new key signed arrives.

**Fixed.** A wait that began between the two keys was let go too, since only waits from before the oldest unheard key were held back. Now all from before the newest are,
until that key speaks, which it does for just those waits. `no_guardian_change_takes_the_last_keys_objection_with_it` failed without this. The cost is that
such a wait does not end while that device stays silent.

**Not tried yet.** Keep the statement of the newest key that has spoken, however old. That is still one statement for each device, but whether a replica takes it would
then depend on what else it holds, and finding that key may take the whole chain to be read.
