# A late closing drops a base that its guardian had receipted
- **Promise:** R9. A closing names all that its guardian has vouched for.
- **Found by:** `fleet hostile --kind liars --seeds 41017209`, on separate relays. It fails alike at 1f96463d, so [the last change to closings](late-closing-relies-on-a-base-that-it-leaves-out.md) did not bring it.
- **Came:** `holder-2` signed a receipt with four facts of seat 0's base log. A quarter of a second later it got the commit that ends that epoch. Its closing then named none of that log.
- **State:** open, and not traced.

Seat 0 is a stolen device that has signed forks, `holder-1` lies, and `holder-2` has been restored from a backup twice.
A guess is that the commit's closings rule those facts out, and that the late closing follows them. The checker may then be what is wrong. The run stops at the closing, so it does not show whether a save would be lost.
