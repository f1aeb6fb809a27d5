# Checks that allowed a minute for news round a broken link

Both are stricter now. The last tester of cells (a model) read them, and noted that neither still shows the tour as the last resort.

| Check | Allowed | Allows now |
| --- | --- | --- |
| `news_goes_round_a_broken_link_within_a_minute_and_then_all_is_quiet` | 60 s, and demanded that the news had not come after 0.1 s | 0.1 s, as `news_goes_round_a_broken_link_at_once_and_then_all_is_quiet` |
| `with_guardians_behind_a_failed_link_a_save_and_a_vote_take_a_minute_each_way` | 120 s | 10 s, as `with_guardians_behind_a_failed_link_a_save_and_a_vote_take_seconds` |
