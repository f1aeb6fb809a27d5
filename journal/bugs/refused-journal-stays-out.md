# A journal stayed without a mailbox that it could have had, or kept one too long

Found by the testers of relays and of the operator's tools (models), and by reading.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| lifted-ban-not-noticed | Neither side had a reason to speak again. | The relay has its listeners try again. | `tests/node/wakes/passes.rs` |
| pass-on-no-phone (K24) | Members got the pass only from a mailbox. | A member that asks another phone gets one too. It takes the place of no other. | The same |
| upgraded-journal-gets-no-pass | Only the present mailboxes were asked, and they had never held the journal. | If all refuse it, the phone also asks those of the app's own list and the next two of the present one. None of those counts as a mailbox for "caught up". | The same |
| relay-told-of-old-ones-forgets-early | `relays` was taken for the list by which phones pick. | Only a signed list moves a mailbox. | `only_a_signed_list_moves_mailboxes` |
| A mailbox that moved while a deletion waited outlasted the end by up to 21 days. | It had the 21 days of any former mailbox. | It has 2. | `a_mailbox_that_moves_while_a_deletion_waits_does_not_outlast_the_end` |
| A half-written signed list kept a relay from starting. | The first reading was fatal, and only later ones were not. | The relay logs it and starts. A bad line among the bans already did not stop a start. | `tests/cli/relays.rs` |

**Cost.** With no signed list, a former mailbox stays for 90 idle days, as in 0.6.0, even past a deletion. An old journal with no pass dials up to four more relays in each wake.

**What remains.** A missing list, or bans that cannot be read at all, still stop a first start: the first is a mistake in the settings, and the second would let banned journals in.

## The new app named none of the old relays

Case new-app-and-relays-get-no-pass, found by the tester of the operator's tools (a model).

**Cause.** Only a former relay knows that a journal is older than passes. If the app's list and the signed one both lacked those, the phone had nobody to ask.

**Fix.** A relay that refuses a journal names up to four relays that are in its `relays` setting and no longer in the signed list (`Former`, new in wire 4). The operator has put them there so
that their passes count. The phone asks them as it asks the app's own, and none counts for "caught up". Test: `a_journal_from_before_passes_gets_one_from_the_relay_that_it_has_left`.

**Cost.** A bad relay of the phone's own list can make it dial four addresses that no operator has signed, while all mailboxes refuse the journal, and show those the ciphertext. It could pass that
on anyway. The names are taken once, and forgotten when the phone goes offline. The former relays must still run.

**Given up.** Admitting the journal on the phone's word: a genesis bears no date, and anyone can make one in the form of 0.5.0. Having the new relay ask the old: relays have no links to each other.
