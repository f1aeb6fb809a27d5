# A guardian's snapshot went unnoticed on a metered link

**Found by** the tester of the core (a model).

**How it showed.** A guardian acknowledged a large value, and its whole disk was put back. It then woke on a metered link and closed a recovery, which ended without that value. 1f96463d does so too.

**Cause.** A metered peer is not sent a receipt whose large values it will not get. That held for its own receipt too, which is its proof that its vault is stale (R15).

**Fix.** A receipt is never withheld from its author.

**Test.** `it_hears_its_forgotten_receipt_of_a_large_value_on_a_metered_link`.

**Cost.** A metered guardian that has lost its data folder gets that one statement in each sync, until it has the values again.
