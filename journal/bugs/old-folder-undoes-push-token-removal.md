# old-folder-undoes-push-token-removal

- **Promise:** P273, P10.
- **Trigger and result:** A data folder that is put back registers a push token again that the user had removed (minor).
- **Cause:** `crates/kinfold-core/src/relay/waking/record.rs:129`. Serial numbers are random, so a relay cannot tell an old registration from a new one. By the code an old token likewise replaces a newer one. After a lost folder, `push-token` says none while relays still push to it (seen).
- **Repeats:** Each time. The control passes.
- **Cure to try:** Drop the row when the folder is found to be old.

Found by the tester of connectors (a model).

**Fix.** A change of token changes the vault's stamp, and a folder that is behind the vault drops its token.

**Test.** `a_push_token_comes_along_with_neither_a_move_nor_an_old_data_folder`.

**Cost.** A write to the vault for each new token. After an old folder, `push-token` says none until the app sets one, as after a lost folder.
