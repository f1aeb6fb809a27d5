# A backup of 0.6.0 named an identity that its phone had abandoned

Known bug K42, found by reading (a model).

**Cause.** Such a store has no row that names its own journal, so the first journal with keys was taken.

**Fix.** Those releases abandoned a founded identity only after a removal or with a stale vault. A removed device gets no later key. So a journal is a candidate only if it has a key from after its last removal.
With one candidate, `situation` names it. With several it names none, and the refusal of `create` lists them.

**Test.** `tools/cases/upgrades/early-backup-guesses-identity.sh`.

**Cost.** A current device's backup from between a removal's commit and the next key looks like the removed one's. It says `restored` with no identity, and allows `create`.

**What is left.** If a stale vault abandoned its only identity under 0.6.0, the store is the same as if it had not. That identity is named, and `abandon` ends it.
The case is `stale-vaults-backup-names-abandoned-identity`.
