# Members send a small relay the same backlog again and again

Open. Found by the hostile simulator: `months` seed 7330019, at 28c1944 and 731df12.

**How it showed.** Over 1,000 frames were sent in 20 s, after every call had ended and all members showed one state. Both relays had 256 KiB, a tenth of the journal.

**Cause.** The mailboxes were still being filled. They never started again, and gained facts all the time, but only about two chunks at each step. At each step, every member
that was online sent all the rest of the journal, and the relay dropped it. The cost therefore grows with the square of the journal's size. No answer is wrong and nothing is lost.

**Test.** `known_issue_members_refill_a_small_relay_without_sending_the_journal_again_and_again`. Seven members send 4.8 MB 49 times over, and the refill then ends.

**Tried and given up.** A phone gave a mailbox that had said `full` only the next four chunks of each log. The members still sent the journal 15 times, and a relay that has room
again would get small steps for as long as the link lasts. A cure needs the relay to say how much room it has, and to ask one member at a time.

The simulator's check of idle traffic is unchanged, so a seed like this one still fails.
