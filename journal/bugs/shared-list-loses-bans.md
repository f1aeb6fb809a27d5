# Two relays that shared a list of bans lost a third of them

**Cause.** `ban` locked the relay's key file while it read and replaced the list. Two relays have two keys. The copies of a service's lists had the same lock.
`relay-list sign` had none, so two commands at once could give two lists one version.

**Fix.** All four lock `NAME.lock` beside the file that they replace, after following its links. A lock on the folder would need no file, but a running relay or phone may hold that one for good.

**Test.** `relays_that_share_a_list_by_any_name_take_turns_at_it`.
