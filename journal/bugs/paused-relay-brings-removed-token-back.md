# A paused relay brought back a push token that was removed or replaced

**Found by** the tester of clients (a model), on the real programs.

**How it showed.** A phone's relay paused with a registration in its socket. The phone moved to a twin, and removed or replaced that token. The relay then went on.
The next question went to the old token, and the new one got nothing.

**Cause.** Registrations had no order, so the one that was read last won. A lone relay did the same with an old link's late frame.
A stale twin that only noted a token's daily repeat also made its copy's token the newer one.

**Fix.** A registration's order is the time at which the relay greeted its link, and only a registration changes that. [The design](../order-of-registrations.md) has the options.

**Tests.** `a_twin_that_was_paused_brings_back_no_token_that_the_phone_has_given_up`, `a_registration_from_an_earlier_link_overwrites_no_later_one`,
`a_phone_changes_its_token_on_its_second_link_after_the_clocks_have_gone_back`, and the case of this name.

**Cost.** A cell writes a record for each removal that it is sent, which is one a day from a phone that has removed its token. No format has changed.
