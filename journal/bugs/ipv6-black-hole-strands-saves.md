# A path that loses full-sized packets kept saves on the phone

**How it showed.** IPv6 lost each packet of over 1,492 bytes, and IPv4 was sound. 0.8.0 went over to IPv4 after 10 s. 0.9.0 sent no IPv4 packet in two wakes of 35 s.

**Cause.** A handshake is small, so the broken way won each race. Only a link's end counted against its way. By the code, a link that the node gives up on ends 10 s later, when the next dial has long picked the same way.
And a wake in a new process remembers nothing, so even 0.8.0 failed in any wake of under 10 s, or with no second family.

**Fix.** The call announces segments of 1,220 bytes, which bounds both directions and fits every IPv6 path. So the packets are never lost, and nothing has to be noticed or remembered.
Loopback keeps large segments, and so does a private IPv4 address until it has let the phone down. A way also comes last as soon as the node closes its link, for paths that freeze for other reasons.

**Cost.** Headers take 5.6% of a full IPv6 packet, where they took 4.8%. A system that takes no such bound before the call is left with the second rule.

**Not chosen.** Only trying the other family next: that cures neither short wakes nor a relay with one address.

**Tests.** `only_a_sound_way_in_the_local_network_gets_packets_that_a_path_may_lose` and `a_way_comes_last_as_soon_as_its_link_is_given_up`.
