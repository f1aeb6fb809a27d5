# Each `Elsewhere` doubled the wait before the next dial

- **Found by:** the tester of sites (a model).
- **Showed:** rolling restarts cost an online phone 0.2 s at first, and 1 to 2 s from the fourth, though every link between them had worked.
- **Cause:** `Elsewhere` counts as a failed dial, since all relays may say it. Only a link that ended in another way set that count back.
- **Fix:** so does one that has served: it has had an answer and lasted 0.2 s, or has lasted 6.4 s, the longest wait for a dial.
  Age alone, from 2 s, would not do. A relay says `Elsewhere` after 2 s of its twins' silence, and the count is also what turns a phone to its spare relays.
- **Test:** `being_sent_elsewhere_delays_the_next_dial_only_while_no_link_serves`. The tester's script times real programs, so it is not among the cases.
- **Cost:** if every relay answers one of a phone's journals and then sends it off, it dials after 0.1 to 0.2 s each time, as after any other end of a link that worked.
