# A cancel lay in a mailbox that no guardian read

Found by the tester of cancels, waits and releases (a model). In each case `sync` succeeded after the cancel, no mailbox was lost, and the identity was erased (P81). They are what
[waits-run-out-unheard.md](waits-run-out-unheard.md) missed.

| Case | Cause | Fix | Test in `tests/node/out_of_reach.rs` |
| --- | --- | --- | --- |
| late-guardians-skip-mailbox | The 7 days for a silent mailbox ran from the wait's end. Guardians that slept through them skipped one that was down for a second. | They begin when a peer has first answered after the wait, and that mailbox has not. | `guardians_that_wake_late_still_give_a_mailbox_its_week` |
| new-list-leaves-cancel-behind | Guardians forgot a mailbox as soon as a list replaced it, and its relay dropped it after 2 days. | While anything waits or is proposed to, a guardian stores its mailboxes, and reads a former one. A relay keeps a moved mailbox with a cancel for 90 days. | `guardians_fetch_a_cancel_from_a_mailbox_that_has_left_the_list`, and the next |
| objection-reaches-no-mailbox | Only an open `--cancel` made a wake need a shared mailbox. | So does an objection to a wait or to its proposal, and a compaction that has failed its check. | `a_wake_that_takes_an_objection_only_to_another_phone_has_not_caught_up` |
| moved-mailbox-counts-as-heard | Guardians on another list shared just one mailbox with the owner, and the cancel was in the other. | Such a wake needs each shared mailbox. | `a_wake_that_takes_a_cancel_to_only_one_mailbox_has_not_caught_up` |

`object` to a deletion or compaction that already waited also queued no cancel, so another device's queued request outlived it. It now does (`an_objection_to_a_deletion_that_waits_ends_a_queued_request_as_a_cancel_does`).

**Argument (R17, R18).** Guardians only approve later than before, and wakes only fail more often, so agreement is untouched. Each delay is bounded: a former mailbox is given up at the first
failed try after 7 days, or after 90. The model check of outages in the same file passes unchanged.

**Cost.**

- While a cancel is open, `sync` fails if one mailbox is down. The cancel still goes through the other, and `sync` succeeds again once it is committed.
- With a dead relay, a guardian needs two wakes a week apart after the wait, where one late wake was enough.
- A replaced relay that is gone, or that has not been given the new list, puts releases and deletions off until a week after the guardian got that list.
- A moved mailbox with a cancel can outlast a later deletion by up to two months. Its keys are erased all the same.
- A guardian's data folder has up to two more small rows for each ward that has a wait.

**Check that changed.** `a_deletion_ends_a_week_late_if_a_mailbox_never_comes_back` let its guardians sleep until day 36, and demanded the end on day 38, which was the first of these bugs. They now look on days 31
and 37, and the end must still come on day 38.

**Left.** A guardian does not know of a mailbox that came and went between two of its wakes, or that left before it had heard of the wait's proposal. It forgets them if its data folder is lost or repaired. Another guardian, or the cancel's other mailbox, then has to bring it. If that happens to a quorum, and to every guardian that wakes, while the device sleeps, the identity is erased:

- `known_issue_guardians_fetch_a_cancel_from_a_mailbox_that_came_and_went_in_their_sleep`. The device's wake does not count as caught up in this test. Relays hand out only their newest list, so a cure needs them to keep the earlier ones.
- `known_issue_guardians_that_have_repaired_their_data_still_read_a_former_mailbox`. No peer can refill that row. Keeping it in the vault would change that file's format.

Neither cure has been tried. Each test first passes without its trigger.

**Given up too early** (former-mailbox-given-up-early and full-guardian-done-with-former, found by the tester of these fixes, a model). A former mailbox that was down for the first week of a wait was never read, and one
counted as read by a guardian that had no room for its cancel. One that is out of reach is now kept until a wait is over, and that of any deletion. None is done while the guardian drops statements. The cost is that a
dead one is dialled for the whole wait. The test is `it_is_not_given_up_while_it_is_down_or_the_guardians_are_full_early_in_the_wait`.

## Still open

The same tester found these on the real programs. Each is a script in `known-issues/cases/`. No cure was tried for any of them.

| Case | How it shows | Cause | A cure to try |
| --- | --- | --- | --- |
| skipped-list-hides-cancel | The list goes to other relays and back while the guardians sleep. A cancel there is never fetched, though `sync` succeeded and nothing failed. The identity is erased. | A guardian knows only the lists that it has held. | Have relays name the mailboxes of the lists between. |
| lost-folder-forgets-former | Two guardians sleep through the deletion's start, and a third loses its data folder. They erase the identity, though both former mailboxes have the cancel. | Former mailboxes are noted only while a wait is known, and only in the data folder. | Note each mailbox that a list takes away, and read it once. |
| short-wakes-never-give-up-former | A replaced relay is silent, and wakes last under 5 s. A deletion that nobody opposes has not ended on day 89, and each wake takes all its time. | Giving up needs a failed dial in the same wake, and that takes 5 s. Only the bound of 90 days is left. | Count a dial that the wake's end cuts off as failed. |
| former-relays-refilled-at-end | Former relays that had forgotten the journal hold it again, until about 3 days after the deletion's end. | A guardian gives a former mailbox all that it lacks, and has left it before the end commits. | Only read from a former mailbox. |

The first two are the cases under "Left", and 0.6.0 has them too. The last two came with the reading of former mailboxes. That stays, since without it any new list can lose a cancel.
