# While others kept saving, a phone never got a large value

- **Found by:** the tester of rounds (a model), on the real programs. It shows on 1f96463d too.
- **Showed:** three devices each saved ten times a second, and the sites were 400 ms apart. A value of 300 KB was on all three relays after 3 s, and on no other device after 40 s.
- **Cause:** there were two, and either was enough.
  A journal's next page waited until its link held nothing for a round, and each of the phone's own saves is held for one.
  And a page that brought new notes ended with them, so that other journals' notes could go ahead of its chunks. There were new notes for each page.
- **Fix:** a page is written at once, and waits in line behind what is held. Only one page of a transfer has notes alone.
- **The same mistake:** a mailbox's prompt to ask again also waited until nothing was held, so a phone that kept saving never heard that it had lost news. And news joined the last part that was held, and not the last that says anything, so under steady saves it was always a round late.
- **Wrong guesses:** that the phone never gave the value, and then that the first cause was all.
- **Tests:** `a_phone_that_keeps_saving_gets_a_large_value` and `a_phone_that_keeps_saving_hears_that_it_must_ask_again`.
- **Cost:** as many pages as the phone has credit for may wait for a round, where one did. The gate counts them. Under steady notes, another journal's note may wait behind one page of chunks.
