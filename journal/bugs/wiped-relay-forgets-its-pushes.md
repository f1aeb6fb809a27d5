# A relay whose folder is wiped forgets its last pushes

**Found** before 0.8.0, which lists it as a known issue.

**How it shows.** A phone can get two more silent pushes in that hour.

**Open.** In one history an operator makes a key with `relay --contact`, and starts the relay for the first time. In another the relay has just pushed, and its data folder is wiped.
Both start with a key and no data, and the first must push at once: the cases about pushes all begin that way.
A pause after every empty start would also hold back the pushes that call guardians to refill a wiped relay. Nothing that outlasts the wipe tells the two apart, since the key file is the same in both, and the phone in question sleeps. So no rule keeps both promises.

**Test.** `known_issue_a_phones_budget_outlasts_a_wipe_of_a_relays_folder`.
