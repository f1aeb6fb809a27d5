# A phone that kept saving stayed 10 s with a silent site

- **Found by:** the tester of sites (a model).
- **Showed:** a site froze while an online phone saved one byte every 0.25 s. The first note arrived after 10.2 s, against 1.1 s with no further saves.
- **Cause:** a doubt was due half a second after all that had been sent could have been carried. Each write, however small, began that again.
- **Fix:** only the bytes before the probe count, since later ones lie behind it.
  Counting from the probe itself was wrong, as `an_upload_that_crawls_is_not_doubted_between_its_confirmations` showed: a probe of a quiet link does not wait for an upload.
- **Test:** `saves_that_follow_a_probe_delay_no_doubt`. The tester's script times real programs, so it is not among the cases.
- **Cost:** on a path below 8 KiB/s, a write after a probe no longer holds back a dial beside the link. Each such dial doubles the phone's patience.

A phone that wrote over 8 KiB/s into a silent link still waited the 10 s, since its bytes might be on their way. But a relay that gets any bytes speaks within 3 s, so they now put a doubt off for no longer than that, and it comes after 4 s.
`a_large_upload_puts_a_doubt_off_only_until_the_peer_would_have_pinged` shows it. A path whose queue holds over a second may cost such a phone a needless dial.
