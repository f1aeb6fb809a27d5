# Checks that the order of photos changed

A link's first credit for chunks fell from 1 MiB to 256 KiB ([order-of-photos.md](../order-of-photos.md)). Three tests in `tests/node` relied on the larger one to reach the state that they check.

| Test | Why it failed | What it does now |
| --- | --- | --- |
| `a_pull_that_queues_behind_other_links_is_not_made_twice` | Nothing was fetched twice. But the test also demands a queue of over 15 s, and seven links now queue for 7 s. | It keeps that run and its time limit. A second run on a slower path has the long queue. |
| `a_save_that_a_busy_relay_turns_away_does_not_put_the_answers_out_of_step` | It needs an answer that has left whole before the second question. One of 400 KB now waits for credit, and the second answer replaces it. | A photo of 250 KB must give the old steps. The old one must give the same outcome, with one answer fewer. |
| `of_two_uploads_that_crawl_the_later_one_is_cut` | The test dropped the dial that follows the cut. It passed only because the whole photo had left before the cut. | It reports that dial as failed. So it now also shows that the phone dials again and finishes the upload. |
