# A look-up called a removed device's key current

Known bugs K5 and K24, found by the testers of signing in (models) and by reading.

**How it showed.** A thief's token checked after his device's removal, with `from_current_mailbox: true`. The removal had gone from phone to phone, or past the one mailbox that answered. Or the thief had founded the mailbox himself.
The defence against that, a list of mailboxes in the server's state, also shut a refilled mailbox out for good (K24).

**Cause.** A mailbox was current unless it knew better.

**Fix.** [Guardians vouch, warn first, and the look-up reads all.](../guardians-vouch.md) That entry has the cost. The list in the state is gone.

**Tests.** The five former known issues in `node/sign_in.rs`, and there `so_can_one_that_was_empty_then` and those from `mailboxes_that_are_put_back_with_their_whole_disks_are_doubted` on.

**Left.** Take two histories. In one, nothing happens for an hour. In the other, a snapshot is taken of the only mailbox that a removal then reaches, and is resumed with its memory and its clocks.
The mailboxes hold the same in both, and the server can ask nobody else. A relay that lies can do the same on purpose. Only guardians who sign the server's own nonce would tell them apart, and they are asleep.
The first member with a later stamp ends it. The test is `known_issue_a_look_up_doubts_a_relay_that_is_resumed_with_its_memory_and_its_clocks`.

The fix costs [a wait that no rule ends](../guardians-vouch.md#no-rule-ends-the-wait): `known_issue_a_recovery_ends_at_once_while_the_whole_home_is_down` and `known_issue_a_calm_ends_in_time_though_all_relays_stay_down`.
