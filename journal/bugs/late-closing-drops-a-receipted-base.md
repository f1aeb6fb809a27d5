# A late closing drops a base that its guardian had receipted
- **Promise:** R9. A closing names all that its guardian has vouched for.
- **Found by:** `fleet hostile --kind liars --seeds 41017209`, on separate relays. It fails alike at 1f96463d, so [the last change to closings](late-closing-relies-on-a-base-that-it-leaves-out.md) did not bring it.
- **Came:** `holder-2` signed a receipt with four facts of seat 0's base log. A quarter of a second later it got the commit that ends that epoch. Its closing then named none of that log.
- **State:** the checker was wrong, and is mended. `a_late_closing_may_leave_out_a_fork_that_the_commit_rules_out` runs the seed.

Seat 0 is a stolen device that has signed forks, `holder-1` lies, and `holder-2` has been restored from a backup twice. The log is that seat's spare one.

## Cause

A late closing may leave out a removed device's fact that a quorum of other guardians has closed without (R9). The checker took a closing to name a fact if it named that position of the log, or a later one.
Here such a head was not above the receipted fact by hash. So the product rightly left the fact out, and the checker called that a fault.

The checker now follows each fact's hashes, as seen on the wire. With no change to the product, a quorum's closings then lack that fact, and the seed goes on to its end with all promises kept.

## Why nothing is lost

An acknowledged fact has the receipts of a quorum in that epoch, and each came before its guardian's closing. One of those guardians signed the commit, before any commit could rule anything out.
Its closing has the fact below its heads, so the commit does not rule it out. A guardian that lies in its closing or its trail is the stated limit of trust.
