# A relay that was down while all that it knew were replaced never got the layout

- **Found by:** the tester of the operator's tools (a model), with the case of this name.
- **Showed:** a forwarder was down while one cell took another's place. Afterwards it answered `busy` for good.
- **Cause:** it dialled only relays that were gone, and dropped the new ones as strangers.
- **Fix:** a relay that has had no trunk to another for 2 s also dials that one with the service's key, and the two compare layouts. That holds for the relays of a cell too.
- **Rejected:** having `init` show its layout to all, since that needs the operator. And letting strangers show a signed layout, since they are dropped before a byte of theirs is read.
- **Test:** `a_relay_gets_the_layout_though_all_that_it_knows_have_gone`, and the case.
- **Cost:** one more dial every 2 s for each trunk that is down. A relay of the first release with cells refuses it, and must be given `layout.toml` as before.
