# A silent name server made `status` call a sound cell down

- **Found by:** the tester of public reports (a model), on the real programs.
- **Showed:** the second name server answered after 5 s, and `service status` had no answer from any relay.
- **Cause:** the 3 s for an answer included the look-up.
- **Fix:** the look-up has the 12 s that phones give it, and its failure is named.
- **Test:** the case of this name.
- **Cost:** `status` can take that much longer.
