# The simulator demanded a release that R17 forbids

Found by the hostile simulator: `months` seed 94800018, at d8fc8ff. The check was wrong, and not the product.

**How it showed.** Replaced values were still held after 130 days.

**Cause.** The only relay had 4 KiB, which another journal had filled, so it denied this one. A guardian that no mailbox has answered waits 30 more days, since a cancel may lie
in one (R17). The release was proposed on day 126. In a longer run it was committed 30 days later to the day, and the values went.

**Fix.** The check allows those 30 days if the relays are small and none holds a fact of the journal. All other seeds keep their 130 days.

**Test.** The seed.
