# A large proposal waited for the statements of 8,000 old epochs

Case: `many-rotations-block-guardian-change`, on the real programs.

**How it showed.** After 8,000 rotations and a recovery, the owner proposed a guardian change. Six seconds later her guardians said "no open request has the code".

**Wrong guesses.** It was taken for a regression, with bars, leaving devices and `as_of` as suspects. But 0.9.0 failed in just the same way, when both ran side by side. Nor was the request lost: the guardians had it when asked again 40 s later.
In two further runs they had it within a second, while the new device and one relay were busy with each other for 7 to 9 s.

**Cause.** A new device goes through the shelves of old epochs, 64 in a round trip, and a question about shelves leaves out the recent statements. Those are pushed meanwhile, unless they are over 96 KiB.
A deal that wraps 8,000 keys has 264 KB, so it needs a comparison. The link that went through the shelves made none until its last page. If it came first among the links, it also took every turn from the other mailbox.
With a round trip of 300 ms, 125 pages take over half a minute. The same held up a guardian that was catching up, and any statement whose push a crowded link had left out.

**Fix.** Old epochs hold up nothing of the present one. After news that no push has carried, a question about the recent statements follows the next page. A link that has only pages left takes the turn last.
They alternate, so that steady news cannot keep the old key shares from a new device.

**Tests.** `tests/node/shelves.rs`.

**Cost.** One round trip for each such piece of news.
