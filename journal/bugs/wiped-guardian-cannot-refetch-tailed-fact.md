# A wiped guardian cannot fetch a fact again that has a tail, and the recovery never ends

Open. **Found by** the tester of removals and recoveries (a model). The case of this name shows it. It came with [bypasses](../tails.md).

**How it shows.** Two guardians are lost. A thief with the unchanged program fills the other three past their shares, and gives one of them a note that the relays later get only with a tail.
That guardian closes for the recovery, which commits. Then it loses its data folder. The relays hold every named fact, yet the recovery stays `committed`.

**Cause.** Past its share a phone takes no tail. The only phone that could sign a bypass is the one that needs it.

**Why the rule stays.** This takes a thief, two lost guardians and a third one's data. Without the rule, a thief and a bad relay block a recovery while all five are well.

**Cures to try.** Neither was built, since each changes R16 and needs its model run.

- A guardian that is behind takes one tail for each head that its vault remembers. But the fact with the tail may be such a head's ancestor in another log, and the guardian would then hold more than its share of unnamed facts.
- A guardian gives the bypasses for what it names together with its closing, and mailboxes keep those past the commit.
