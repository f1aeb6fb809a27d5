# With a `pass_key`, guardians never got the operator's pass

**Found by** the tester of services (a model).

**How it showed.** Ann's pass was signed by the operator, and the relays also had a `pass_key`. Once a list had replaced both relays, her guardians were told that the journal needs a pass.

**Cause.** A mailbox kept and handed on only the passes of one key, which was `pass_key`. For others it signed its own, which counts only while it is listed.

**Fix.** It keeps and hands on a pass of either key.

**Test.** `a_key_for_passes_signs_them_beside_the_operator`. **Cost.** None.

**What stays.** A mailbox that 0.8.0 founded has dropped that pass. New relays take its own if `relays` names it.
