# A pause stops news from going round a broken link (open)

**Found by** the last tester of cells (a model).

**How it shows.** The link between a and c is cut, and c pauses for 2.6 s. A save through a, 1.5 s later, reaches c's listener after 35 s, where it takes 0.1 s without the pause.

**Cause, by reading.** The relay between them passes offers on only to a third that is in time (`twins/bridging.rs`). A twin counts as slow for 6 s after one late round, and what is offered meanwhile waits for its tour.

**To try.** Keep those offers until the third is in time again, or have it begin a tour then. **Test:** `known_issue_news_goes_round_a_broken_link_though_the_third_has_just_paused`.
