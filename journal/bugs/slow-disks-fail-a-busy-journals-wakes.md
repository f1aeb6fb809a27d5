# With three slow disks, a busy journal's wakes failed

- **Found by:** the tester of rounds (a model), on the real programs.
- **Showed:** with syncs of 0.6 s on all three relays, 28% of a busy journal's wakes failed, against 7% on 1f96463d. With syncs of 1 s, quiet journals' wakes failed too.
- **Causes:** a wake needs rounds one after the other, and each took up to three syncs.
  1. After 2 s a phone heard `busy`, though its round was about to end, and began again.
  2. A backlog's first page waited for the answer's round, and then for one of its own.
  3. This was the regression. A sync counted as long only if somebody looked during its last 0.1 s. So a relay that was as slow as its twins soon had a share again, and they shed phones to it, each amid a wake.
- **Fix:** [a phone waits for three times the slowest recent round](../a-slow-cell.md), pages share the answer's round, and each sync is timed at its end.
- **Tests:** `however_slow_all_three_disks_are_a_question_waits_for_its_answer` and `a_relay_whose_syncs_are_only_just_long_is_late_though_nobody_looks_meanwhile`.
- **Cost:** for up to 32 s after a slow round, a mailbox whose round cannot end says `busy` after up to 10 s, in place of 2 s.
