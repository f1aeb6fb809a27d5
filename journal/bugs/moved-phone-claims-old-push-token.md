# moved-phone-claims-old-push-token

- **Promise:** P273, and the code's own rule at that line.
- **Trigger and result:** After a move the new phone's push-token says that it has a token and the relay has it, but that is the old handset's, which it renews in each wake and which goes on getting the pushes (minor: the manual says to set a token after a move).
- **Cause:** `crates/kinfold-core/src/node/net/link/push_token.rs:34`. The guard compares phone keys, and a move carries the phone's key along.
- **Repeats:** Each time. The control passes.
- **Cure to try:** At `move unlock`, replace the row by a removal, or by the token that the new phone had set.

Found by the tester of connectors (a model).

**Fix.** `move unlock` turns the row into a removal.

**Test.** `a_push_token_comes_along_with_neither_a_move_nor_an_old_data_folder`.

**Cost.** A phone that moved under 0.8.0 keeps the old token until its app sets one. Nothing tells it from its own.
