# `push-token` says that a relay has a token which it has dropped as dead
- **Promise:** P273, "`push-token` gives each relay's answer, such as `Dead`". A mild case: the manual does say that a phone sends its token once a day, but not that the status can be that old.
- **Trigger:** FCM answers `UNREGISTERED` once. The app then follows the manual at three launches: it sets its token, syncs, and reads the status.
- **Expected:** `Dead`, so that the app gets a new token, or else that the token is registered again.
- **Came:** each `sync` exits with 0, and the relay's answer still has no refusal. A request to recover then brings this guardian no push. By the code, that lasts up to a day.
- **Cause:** the relay drops the token and tells nobody (crates/kinfold-core/src/relay/waking/record.rs:245).
  The phone lets its old answer stand for 24 hours (node/net/link/push_token.rs:119-124), and ignores the same token again unless it has heard `Dead` (lines 55-58).
- **Repeats:** 3 of 3. The control, in which the provider takes the push, passes.
- **Cure to try:** when a relay hears a phone whose record has a dead token, have it send `Dead` with that serial, and have the phone take that answer unasked.

Found by the tester of apps (a model).

**Fix.** "Held" is true only of the link on which a relay said it, so a phone sends its token in every wake. That works with relays of 0.8.0 too.
The cure above was rejected: a relay reads a phone's record seconds after it hears the phone, when a short wake has ended.

**Test.** `a_dead_token_is_dropped_and_its_phone_is_told`, now also with no restart of the relay.

**Cost.** A wake of a phone with a token sends that token to each relay that takes it, and waits up to 100 ms for the relay's next plan. The relay reads one record more, and writes none.
