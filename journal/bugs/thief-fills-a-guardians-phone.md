# A thief could fill a guardian's whole phone

Known from the limits in the manual: up to 27.9 GiB for one identity, on a phone whose default total is 16.

**Cause.** Each of 12 sources could add 9 quotas, whatever room the phone had.

**Fix.** Only guardians add [a share](../a-share-and-a-proof.md), and a phone lowers its share so that those of all guardians fit half of `total_bytes_max`. That page has the cost, and what is left.

**Test.** `all_fills_together_take_little_more_than_half_of_a_guardians_phone`. Before, they took 74% of it.
