# A phone knew one address for each relay's key

Cases: moved-relays-strand-recovery, moved-relay-new-app-ignored, wrong-address-in-list-strands-phones. Found by the tester of relays (a model),
on 6a26ea1.

**How it showed.** After relays had moved as the manual says, a recovery with a fresh link never reached them, and a phone that had slept did not
find them though its app had the new addresses. One signed list with wrong addresses stranded every phone that woke.

**Cause.** A spare, or a mailbox in a token, was dropped if its key was in the phone's list, whatever its address.

**Fix.** A dial tries each address that the list, the app and the tokens give for the key, and fails only when all have. A token's mailbox is kept
if its address is new, and passed on until the address in the list has given a link.

**A part of L7.** Edited invitations pushed out the mailboxes that a seated guardian had from its first, if its app had other relays. Letting a
member keep what it had was tried, and undone: the tester of relays (a model) showed that dead addresses then fill its places for good, in plain
use (guardian-ignores-third-invitation, move-drops-relays-new-addresses, silent-old-address-eats-wakes).

The vault now notes up to four of a token's mailboxes that have given a link. They are kept beside the four newest, and after them, so they fill no place. One goes when its relay answers
at another address, or when it has failed and a fifth works. A token's relay may still be given the journal's ciphertext, as a bad relay is, which the promises allow for.

**Tests.** `tests/node/addresses.rs`.

**Cost.** Each dead address ahead of the right one costs a wake one failed dial, until the phone has a newer signed list.

This fix let a token take over a path that worked: see [token-takes-over-a-relays-address.md](token-takes-over-a-relays-address.md).
