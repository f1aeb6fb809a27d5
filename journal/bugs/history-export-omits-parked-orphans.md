# `--history` leaves out the saves behind a damaged one

- **Promise:** P25, P72, P215. docs/cli.md: with `--history`, reads "also" show replaced values.
- **Trigger:** a pending save is damaged, so two later sound ones become orphans. One bad block in a pending large value is enough (seed 11062).
- **Expected:** `export --history` has all that `export` has.
- **Came:** exit 0, `may_be_outdated: false` and nothing `unreadable`, but both saves are missing. `get pin --history` says "no key is pin". An owner who takes the fullest export before giving the phone up loses their only copy.
- **Cause:** node/owner/values/read.rs:188 looks at parked orphans only for `Scope::Latest`.
- **Repeats:** 2 of 2, on 0.8.0 too, and in three seeds of the record check. The control passes.

Found by the tester of the clients' record (a model).

**Fix.** A key's history begins with its parked orphans, and a listing with history has their keys.

**Test.** `the_history_has_the_orphans_behind_a_damaged_save`. **Cost.** None for a save.
