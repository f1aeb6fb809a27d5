# A thief who has dealt can make later keys (open)

Found by the reviewer of the handovers (a model), by reading. It is older than they are. Test: `known_issue_a_thief_who_has_dealt_can_make_the_keys_after_a_recovery`.

**How it shows.** A stolen device with altered software proposes a guardian change, gets a quorum's yeses, and keeps the secret that it dealt. The owner recovers. The thief can still make each
new data key, since that is the group's signature on a state, and a removed device may read the commits. To read anything it also needs the facts, from a bad relay or a holder's backup.

**Cause.** The dealer knows the whole secret, and nothing can show that it has erased it. A removal or recovery changes the data key, and not the group.

**The way out** is `guardians deal` on an honest device, which protects what is saved after it.

**No cure was built.** Guardians would have to make the group's key among themselves, or a recovery would have to include a deal. Both change how a commit is agreed.
