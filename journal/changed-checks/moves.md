# Checks that changed because a move copies first

The rule is R19, and the argument is in [a-move-copies-first.md](../a-move-copies-first.md). A move now ends with `move finish` and `move unlock`, so a check that
expected a working phone straight after `move in` cannot pass.

## Cases on the real programs

The replacements are in `tools/cases/moves/`.

| Case | Change |
| --- | --- |
| `backup-amid-move-has-holes`, `backup-amid-move-hides-keys`, `late-restore-makes-move-lose-seats`, `move-forgets-relays`, `move-rot-elsewhere-loses-draft` | The two new steps follow the whole `move in`. Triggers and demands are the same. |
| `accept-after-request-blocks-move` | The same. The original still passes, and only its control needs the steps. |
| `move-loses-both-phones` | It was an expected failure, and demanded that `export-stale` give a save on the old phone. A frozen phone refuses that call. It now loses one new phone before `move in` and one after, and demands more: after `move cancel` the save reads, moves and is acknowledged. |

## Tests

| Test | Change |
| --- | --- |
| `known_issue_a_move_to_a_phone_that_is_lost_strands_the_old_ones_saves` | It is now `a_move_to_a_phone_that_is_lost_is_cancelled_and_strands_no_save`. |
| `no_copy_of_either_phone_signs_after_a_move` | It also puts back a frozen and a locked phone. Only a copy from after `finish` is still as good as its original. |
| `a_move_warns_of_unsafe_saves_and_says_when_the_seats_are_lost` | The warning is gone with the risk. The other half is `a_copy_of_the_new_phone_says_that_it_gets_no_seats`. |
| `a_mistake_in_a_move_loses_nothing` | The refusal after `move out` says "frozen", where it said "moved". |
| The other tests of moves, the `parcel` fuzz target, the bindings' stories and `tools.promise_check` | They take the two new steps. The last also cancels some moves, and kills each new step. |

## The model

| Wrong way | Change |
| --- | --- |
| `ParcelFirst` | It must now break "remembers", where it broke "one signer". A parcel alone no longer lets a phone sign, but one from before the freeze is out of date. |
| `ParcelInMemory`, `VaultBeforeRows` | They became `KeyInMemory` and `ReceiptBeforeRows`. |

"The move can end" now also holds if the new phone is lost before `finish`. The wider run with three requests and two statements became one with three parcels.

## The simulator

| Check | Change |
| --- | --- |
| Losing the new phone | Before `finish` it no longer counts as harm, so the person must lose nothing. |
| `one_signer` | The spare that plays the old phone may have a seat from its cancel until the move ends, as the new phone always could. In return, the two phones are compared after every call, and must never both have the seat. |
| Seeds of the kind `moves` | They draw more, so the five that once failed now run other histories. |
| `both-phones-sign` | It now keeps the keys through both `out` and `finish`. |
