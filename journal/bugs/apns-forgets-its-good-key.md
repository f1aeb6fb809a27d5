# A relay could forget the only key that Apple took

**Found by** the tester of clients (a model), by reading.

**How it showed.** The files had a bad pair of key and id, and the relay had gone back to the good one. One more 403 for that made it change to the bad pair for good. Two bad pairs in a row could do the same.

**Cause.** It kept the pair that it had used before, whether or not that had worked, and forgot it on going back.

**Fix.** It keeps the last pair from which Apple has taken a push. After a refusal it takes turns between that and the files'.

**Test.** `a_key_is_renewed_with_its_id_and_half_a_change_is_taken_back`.
