# A successor's successor answers with the replaced value

**Found by** the tester of successors (a model). 0.8.0 passes, since it ended a copy for any pending write, [even a thief's](stale-device-ends-copy-for-an-orphan.md).

**Promise.** R20, a twin of half-full-successor-answers-replaced-value.

**How it showed.** The first successor shows pin=v2, with v1 in doubt. It is succeeded, and its unjoined device puts v3. After `succeed` and all acknowledgements, `get` gives v2. has_uncopied stays true, and further runs of `succeed` heal it.

**Cause.** A pass took no copy back if the key had a value in doubt in the former journal. It still copied the new value, behind the old one.

**Fix.** It takes the copy back whenever it copies the pending put. That is safe, since it sets the old value aside itself.

**Test.** `a_second_successor_takes_back_a_copy_though_its_key_has_a_value_in_doubt`.
