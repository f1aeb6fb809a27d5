# The checks that changed when a compaction began to wait for a deal's week

`a_second_change_waits_one_week_for_a_sleeper_also_beside_an_overdue_compaction` stands for two tests with the same history.
`known_issue_an_overdue_compaction_costs_a_guardian_change_no_second_week` demanded the change after one week, and `a_second_change_waits_a_week_for_a_sleeper_and_two_at_most_beside_a_compaction` demanded it and the compaction after two.
The new one demands both after one week.

**Second reader** (a model): stricter than both. The change must be done after one week, and the compaction a minute later, where it had a further week.
