# A relay whose name has only an IPv6 address gets no listener there

**Found by** the tester of the operator's tools (a model).

**How it showed.** All three relays started, listened on `0.0.0.0`, and confirmed nothing.

**Cause.** Any address that was no literal socket address counted as IPv4.

**Fix.** For such an address a relay listens on one socket for both families, unless the machine has no IPv6. Looking the name up at the start would have made a start depend on the name server.

**Tests.** `a_relay_with_a_name_listens_for_both_families`, and the case `ipv6-name-gets-no-listener`.

**Cost.** Such a relay's port for other relays is now open over IPv6 too.
