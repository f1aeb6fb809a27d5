# A phone on a very long path never connected

Found by the tester of public reports (a model), as `dead-first-name-server-blocks-sync-twin`.

**How it showed.** With a round trip of 2.6 s and no loss, every wake ended with "is unreachable".

**Cause.** A dial had 5 s in all, for two round trips, or three through a proxy. A link outlasts 10 s of silence, so paths that could keep a link could not make one.

**Fix.** The limit starts again with each step that is answered. An address that has just run out of time gets 10 s for each step, which is what a link allows.

**The same kind.** An HTTP proxy's interim answer (`100 Continue`), or an answer with over 64 headers, failed every dial. Both are read now.

**Tests.** `any_path_that_keeps_a_link_makes_one_by_the_second_dial`, `a_proxy_may_send_interim_answers_and_many_headers`.

**Cost.** A second dial to a silent address fails after 10 s, and not 5. The first is as before, so a spare or another address is tried as soon as it was.

**Given up.** 10 s for every dial: it would double the wait for a spare.
