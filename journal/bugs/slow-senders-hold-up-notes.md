# Slow senders that were dropped came back as trusted ones

Found by the tester of the operator's tools (a model).

**How it showed.** Beside 800 phones that each uploaded at 3.5 KB/s, a fast phone's notes of 20 KB waited up to 17 s, for as long as those went on.

**Cause.** [A sender's slowness](slow-crowds-shut-a-relay.md) was kept with its connection. At that rate the relay drops it amid its first frame, so each of its frames was a first one.

**Fix.** A relay remembers for a minute who was slow as the connection ended, for up to 16,384 phones.

**Test.** `a_slow_sender_is_still_slow_when_it_dials_again`.

**Cost.** Up to about 1 MB. A phone that moves to a fast path within that minute still shares the slow senders' room, for up to 16 large frames.
