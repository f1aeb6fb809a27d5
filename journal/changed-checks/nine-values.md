# A batch with nine values is copied whole

`known_issue_a_batch_is_copied_whole_though_one_of_its_keys_has_nine_values` was expected to fail. It [passes now](../bugs/successor-parts-batch-with-nine-values.md), and has lost its prefix and its `should_panic`. It keeps its checks, and also demands that all nine values arrive, and that the preferred one stays first.

**Second reader** (a model): stricter. Every former check stays, and must now pass. The nine are demanded in the history: eight as settled values, beside one orphan.
