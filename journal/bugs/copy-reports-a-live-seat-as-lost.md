# A moved phone's old backup made its seats show as lost

Known bug K65, from the manual.

**How it showed.** The backup went online, and the ward's `health` said that her guardian needs a new seat. The new phone was in order.

**Cause.** A proof to a challenge from after the report already outweighs it. But the device made that challenge only when the daily one was due.

**Fix.** A device challenges as soon as it hears of a guardian's report (`Home::needs_challenge`). The warning ends with the guardian's next wake. Until then nobody can know that the original lives.

Devices and friends give no proofs, so their seats showed as lost for good. Any sound vault now answers a report with a letter, which only the seat's key can sign (`Node::answer_report`).
A copy that sees the answer reports again, since the original may have been lost meanwhile.

**Tests.** `an_original_outweighs_each_report_of_its_copy_until_it_is_lost_itself`, `a_proof_from_after_a_copy_reported_the_seat_lost_outweighs_that`, and the case `old-backup-costs-moved-phone-its-seats`.

**Cost.** One more challenge, and a letter. The original answers once in a wake, or the two would never stop. So a seat shows as lost while its copy stays online.
