# A phone fetched the same large values from everyone

**Found by** the hostile simulator, with `months` 21138988. It still fails on 0.8.0.

**How it showed.** In that trace, a guardian asks one more phone every 3 s, until the relay and six phones all send it the same chunks. In the test below, a film of 20 MB cost 115 MB.

**Cause.** A journal's turn passes on after 3 s with nothing useful. If it is the phone's own path that is jammed, it passes through all peers. Only a mailbox's answer was ever stopped, so the others ran to their ends.

**Fix.** A phone ends a link that brings only chunks which another answer has just brought, and dials again. It spares a link on which it is sending.
`Full` would stop the answer too, but a phone takes its sender for one with no room. To wait longer for a turn would let a silent peer use up a short wake.

**Test.** `after_a_jam_on_its_path_a_phone_goes_on_fetching_from_only_one_of_those_that_it_has_asked`.

**Cost.** A handshake for each such link, and the bytes that it had in flight.
