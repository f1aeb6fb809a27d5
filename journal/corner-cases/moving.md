# Moving a phone

The corner cases and tests of [moving.md](../../docs/protocol/moving.md), which has the main rules.

## R19. A move copies first

**Tests.** The model `tests/agreement/moves.rs`, the tests in `tests/node/moving.rs`, and the simulator's `one_signer` and `copies_first` checkers.

## Copies and damage

| What happens | What follows | Why |
| --- | --- | --- |
| The old phone's vault is put back from a copy that was made before `finish`. | It is not frozen, has no key to show, and has lost its seats (R15). Its data can still move. | Its original may have cancelled and signed since. |
| The same, from a copy that was made after `finish`. | It gives out the parcel and the key, as its original does. | Neither can sign. |
| The new phone's vault is put back after it made the request. | Its receipt says so, and unlocking gives it the data and no seats. To keep the seats, cancel on both phones and start again. | Its original may have been unlocked already. |
| The new phone's data folder is lost, put back or damaged before `unlock`. | It gives no receipt and takes no key until it has the parcel again. | The old phone still has the parcel, also after `finish`. |
| A data folder with only a part of the parcel is put back after `unlock`. | The phone repairs it (R14). | A row marks it as partial. |
| The old phone's store rots while it is frozen. | It cuts out what it cannot read. Whichever phone goes on repairs that (R14). | A frozen phone cannot use the keys that a repair needs. |

## A cancel on the new phone

**Invariant.** Once an old phone has erased its keys, the new phone keeps the secret that opens its parcel.

**Rule.** A new phone that cancels drops the rows that it has taken, but it cannot know whether the old phone has finished. So once it has taken a whole
parcel, it takes none from a second old phone, which must move into another folder. The new phone keeps the secrets of up to 8 of its requests: first those for which it gave a receipt, and then the latest.
If it later moves to yet another phone, it hands on the secrets for which it gave a receipt.

**Example.** Ann runs `finish` on her old phone, and then `cancel` on the new one by mistake. The new phone refuses her tablet's parcel. It takes her old phone's
parcel again, and then its key.

**Tests.** The model `tests/agreement/moves/rivals.rs`, and `a_new_phone_that_cancels_too_late_takes_the_parcel_again`.
