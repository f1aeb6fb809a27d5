# Each piece of news sent a full mailbox all that it had refused again

- **Found by:** the hostile simulator: `renames` 99000019, with lone relays of 32 KiB.
- **Showed:** 711 frames in 20 quiet seconds. After each vote, every member sent both relays the same 2.7 MB of chunks, twice.
- **Cause:** a phone gives again whenever either side's digest has changed, since the mailbox may have made room. A whole window left before `full` came back. It was no endless loop, as we had guessed.
- **Fix:** after a final `full`, the next gift to that mailbox ends with its first page of backlog. If that is taken, the rest follows.
  During a recovery all is sent as before, since the room that is kept for it may fit later pages.
- **Rejected:** sending no chunks until the mailbox says that it has room. A small relay makes room only when it is offered something.
- **Test:** `news_does_not_send_a_full_mailbox_all_that_it_has_refused_again`. The seed passes too, but its history has changed.
- **Cost:** one more round trip when room has come back.
