# The cells' tests and the bucket's story

Two fault tests were made weaker after they had failed, in 1e941e94 and 599e4388. Both demand again what they did, and the system has changed instead.

## A disk that stalls

`a_cell_with_one_site_confirms_nothing_and_holds_up_no_other` failed once, while six other services started on the same disk. A commit to the cell that had no fault got no answer in 2 s, and the relay gave it up.
The disk is the likely cause, but that was not shown.

Every test in `tests/service/store/` has the usual deadline again, and one try for each step. A relay now tells a slow cell from one that is cut off: while the primary and a standby answer a query,
it waits for a commit for up to 8 s. Phones still hear `busy` after 2 s. `a_slow_commit_is_not_given_up_while_the_cell_is_whole` holds a commit up for 3 s.
A stall of over 8 s would still fail these tests, and so would a read that takes 2 s.

## A write that lands late

A write that timed out while the bucket hung could land after the relay had listed the journal's objects. That stray then stayed for up to two days.
The relay now lists them again once the bucket has been back for 22 s: `a_write_that_lands_after_an_outage_is_collected_soon`.

The story has its upload after the outage again, and demands that no object but the lost one is replaced. One check differs from the first version:

| It was | It is | Why |
| --- | --- | --- |
| Each photo adds exactly one object, and a refill sends less than two photos. | The objects have the photos' bytes, and under 10 KB more in all. A refill sends less than twice the lost object. | A service writes an upload's first megabyte while the rest arrives, so a photo may be two objects. A stray or a second copy of any chunk still fails. |

## A standby that is behind

`a_leaf_that_is_gone_is_damage_only_if_the_newest_head_names_it` failed once after leaves began to come from any copy. A reader got a leaf that had just been replaced, which a standby that is behind still has.
Those are the right rows for its head. The test now waits until both standbys have replayed each change, and then demands the same errors.

## Checks that were widened

None of these had failed.

| Check | Now |
| --- | --- |
| The bucket's story on a service | It runs beside a crowd, whose history is checked too. Its bounds on bytes and leaves are the same, and count only the family's rows. |
| `uploads_that_await_their_commit_count_against_a_services_limit` | Two owners upload to the relay at once, and not one. |
| `a_commit_is_news_to_the_other` | It demands the news of 250 heads, a change and a deletion, in order. |
| The model in `tests/agreement/swaps.rs` | A barrier gives the second site only what came before it. |
