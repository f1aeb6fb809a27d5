# A guardian change left too few noes to stop an end

Found by reading (by a model), and listed without a test.

**How it showed.** Three of five declined the end of a deletion. Two guardians were added, and the four who had not declined ended the identity by themselves. Removing two of seven, of whom four had declined, has the same sum.

**Cause.** A newcomer waited only for the leavers' word, and there were none. A guardian that stayed took no notice of a lower threshold.

**Fix.** Whoever a change gives more weight needs a yes, until a quorum of the former guardians has heard of the change and stated that it had no bar. Those are the newcomers, and everybody if the threshold falls.
[The argument](../a-no-belongs-to-the-wait.md#guardian-changes).

**Tests.** `no_guardian_change_makes_enough_noes_too_few`, and the model `tests/agreement/consents/changes.rs`.

**Cost.** None for a save. Each guardian makes one more statement for a change amid a wait. If too many former guardians are lost or run 0.8.0, people are asked though nobody had declined.
