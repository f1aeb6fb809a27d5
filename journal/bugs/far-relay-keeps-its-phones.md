# A relay that alone was far from its twins kept its phones

- **Found by:** [the sweep of slow relays](../a-slow-cell.md).
- **Showed:** with a round trip of 3 s from one relay to both its twins, 13 of 520 wakes failed. With 1 s one did, and with 0.5 s the slowest took 4.9 s. With 8 s none failed, since the relay was then cut off.
- **Cause:** the way to the twins [was taken off each wait](slow-links-send-phones-in-circles.md), so such a relay was never late. It could not tell that the other two were near each other.
- **Fix:** an echo's reply has the twin's own shortest round trip. If that is under a quarter of this one, nothing is taken off.
  If two echoes in a row have also taken a second, forwarding would be slow too. The relay then counts as late, and says `Elsewhere` to a phone that needs a new leg.
- **Test:** `a_relay_that_alone_is_a_second_away_sends_new_phones_elsewhere_until_it_is_near_again`.
- **Cost:** an echo's reply has up to three more bytes. A phone that can reach only such a relay is not served, as if that were cut off. Links that only listen stay, and hear their news late.
