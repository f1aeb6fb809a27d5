# Mailboxes that had all been down vouched for a save that went through a spare

Part of known bug K4.

**How it showed.** Both mailboxes were down, and a save was acknowledged through a spare. Once they were back, the tablet's `sync` succeeded without it.

**Cause.** All mailboxes together close their downtime, as if nothing could have gone round them.

**Fix.** They no longer do for a phone that has a spare outside its list. A quorum of guardians closes the gap then.
At first that included a relay's old key, and broke `phones_carry_on_under_a_relays_old_key_and_follow_a_list_with_no_upload`. So a spare at a listed relay's address does not count.

**Test.** `mailboxes_that_were_both_down_are_no_evidence_of_what_went_through_a_spare`.

**Cost.** In an app that ships with a relay which the signed list has dropped, syncs fail after a restart of all of a journal's relays, until a quorum has woken. Saves go through.
That undoes a part of [wrong-relays-vouch.md](wrong-relays-vouch.md): a dead spare and one that has just died with the save look the same.

**Given up.** Asking the spares after each such restart. Every phone would upload its journals to them, and a silent one would prove nothing.
