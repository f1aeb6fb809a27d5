# Half a swap is completed

`known_issue_a_removed_devices_swap_is_completed_if_an_edit_has_settled_its_first_half` was expected to fail. It [passes now](../bugs/old-edit-settles-refill-of-discarded-rename.md), and has lost its prefix and its `should_panic`. Its body is unchanged.

**Second reader** (a model): stricter. The body is the same, and must now pass.
