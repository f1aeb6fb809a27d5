# A relay confirmed a frame, and said nothing of what it had refused

**Found by** `fleet hostile --kind liars --service`, seed 40028557 on 9aba19a7.

**How it showed.** A guardian passed on four of a thief's proposals and then a vote. The mailbox held one already, so it refused the fourth as past the quota. The vote then made that one admissible.
The frame was confirmed, and the store lacked a statement that it would take. No stored row was lost, and the next answer's digest showed the difference.

**Cause.** A mailbox said `Missed` only for what lacked earlier facts or commits. But a refusal can depend on order too.

**Fix.** It says `Missed` whenever it has refused anything, so the phone compares again. A phone gives only once for each pair of digests, so this cannot loop. The checker is unchanged.

**Test.** `a_frame_is_not_confirmed_in_silence_if_any_of_it_was_refused`.

**Cost.** One more question after a refusal. **Given up.** Naming each refused statement, which needs a new message. Offering them again at the frame's end, which misses a vote in another frame.
