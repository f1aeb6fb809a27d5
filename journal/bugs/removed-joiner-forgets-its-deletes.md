# A device that was removed unawares loses its deletes as it joins

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** A thief removed b from the former identity. Not knowing that, b deleted a secret, changed a PIN and accepted a successor. It heard of the removal before it copied. The secret showed, and the old PIN stood beside the new.

**Cause.** Those writes were orphans by then, and an orphan replaces nothing (R5).

**This stays.** Two histories have the same commands on the same phones, in the same order. Only the hands differ.

| Step | First history | Second history |
| --- | --- | --- |
| Another phone removes b. | A thief | The owner, since b is stolen |
| b, offline, deletes a value. | The owner | The thief |
| b accepts the successor. | The owner | The owner, who has got it back |
| The value must | be gone (P199) | show, since it is acknowledged (P1, P63) |

No phone can tell them apart. Setting the value aside would pass the first, but in the second a thief's write from after his removal would hide an acknowledged value from every read.
So the successor shows what the former identity shows, and the owner can delete the value again. R20's page now says so.

The case in tools/cases/succession/ is the first history, and `a_thiefs_delete_on_a_phone_that_is_removed_and_then_joins_hides_no_value` the second.

**Since 0.10.0.** Those writes are listed as orphans, since [only firm writes are copied](../firm-writes.md). The owner keeps them in the first history, and discards them in the second.
