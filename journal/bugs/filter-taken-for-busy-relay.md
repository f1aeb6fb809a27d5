# A web filter's refusal kept a phone away from its relays

Found by the tester of public reports (a model), as `portal-says-update-the-app-twin`.

**How it showed.** Behind a filter that sends the TLS alert `access_denied`, `sync` said "is busy". On a sound network the phone then made no dial for 30 to 90 s.

**Cause.** A full relay refuses before it signs anything, and did so with the alert that rustls picks. Anything may send that one.

**Fix.** A dialler offers the ALPN protocol `busy/1`, and a full relay answers it with the alert 213, which no standard assigns. Only that alert means busy. Phones of 0.8.0 do not offer it, and still get `access_denied`, so their crowd stays away too.

**Tests.** `a_wake_names_what_is_at_the_address_of_its_relay`, and `a_dialler_whose_rank_is_not_taken_hears_busy` for the real refusal.

**Cost.** 7 bytes in each hello. A new phone takes an overloaded relay of 0.8.0 for a filter, and dials it again within 2 s, so relays must be upgraded first.

**Given up.** Forgetting the refusal at each wake: the cause would still be wrong, and apps that repeat `sync` would crowd a relay. A signed refusal: it costs the signature that the refusal is there to save.
