# A mailbox did not notice that a list had taken its partner away

The tester of services (a model) found both. Relay A was down while a save was acknowledged through B. B was lost, and a signed list named only A. A tablet's `sync` then succeeded with the old value.

| When | Cause | Fix |
| --- | --- | --- |
| That was the operator's first list. | A mailbox knew its partners only from an earlier signed list. | A first list that leaves a mailbox alone counts as having taken one away. A first list above version 1 counts as a skipped version. |
| A was imported before any phone had asked it. | A mailbox notes a list's effect when it is next opened, and the import opened it with no list. | The import gives it the relay's list. It also keeps a gap if the mailbox's last partners are not all among the relays to import. |

A first list with two mailboxes needs no new rule. A new partner starts as lost, so the two do not make up for downtime.

**Tests.** `a_first_list_may_have_taken_away_the_mailbox_that_was_up`, `a_relay_whose_first_list_is_not_the_operators_first_has_skipped_one` and
`a_mailbox_that_has_lost_its_partner_since_it_was_last_asked_is_out_of_date`.

**Cost.** Saves go on. But a lone relay or service that gets its first list late fails each journal's `sync` until a quorum has woken, once. So does a lone relay with a list that
is upgraded from before 0.8.0, since those releases kept no note of partners.

**Given up.** Taking the setting `relays` for the list before the first: the operator may edit that at the same time. A gap for every first list: it would fail all journals at each upgrade from before 0.8.0.

**Left.** A mailbox from before 0.8.0 that no device has asked since does not notice a skipped version. Nor does one that is imported into a service, between the import and its first question.
