# A case that put its relays back to 0.8.0 by accident

`third-old-mark-overtakes-second` runs phones of 0.8.0 against today's relays. Midway it restarts those relays with a small quota, and it did so with the phones' program.
That worked only while the depot's format stood still. The depot now has format 3, which 0.8.0 refuses by name.

The case now restarts the relays with the program that it started them with. Its steps, limits and assertions are the same.

**A second reading** agrees. Only the relays' program has changed, and the mark that the case is about comes from a phone of 0.8.0.
