# `list --pending` was quadratic in the pending keys

Found by the tester of connectors (a model).

**How it showed.** It held the phone for 8 s at 120,000 pending keys and for 51 s at 300,000, where `list` took 0.8 and 2.7 s.

**Cause.** A page ended after so many keys that have a value. Pending keys have none in the settled view, so each page read on to the last of them. Pending deletes did the same to the latest view.

**Fix.** A page of this listing ends after so many keys, with a value or without.

**Tests.** `a_scan_counts_the_keys_that_have_no_value_in_its_scope`, and `pending_puts_and_deletes_are_each_listed_once_across_the_end_of_a_page` for the answer.

**Cost.** A prefix with many deleted keys takes more calls.
