# A large transfer went on after its link became metered

Case: metered-does-not-stop-transfer. Found by the tester of the library and bindings (a model).

**How it showed.** After `set_metered(True)` had returned, 39 MB of a 40 MB value still crossed the link, in either direction.

**Cause.** Peers were asked again only after the work under way.

**Fix.** A phone that becomes metered ends each link but the idle ones to mailboxes, and dials again at once.

**Test.** `a_transfer_stops_when_the_link_becomes_metered`.

**Cost.** A handshake for each such link. What the peer has already sent still arrives, which is at most its credit.
