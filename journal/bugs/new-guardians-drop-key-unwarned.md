# New guardians dropped a key without a warning

**Found by** the tester of the operator's tools (a model). It broke P210 and P212.

**How it showed.** The phones were cut off from the home, and met over direct links. Ann replaced three guardians, and then removed her tablet. A look-up called the tablet's key current.

**Cause.** The mailboxes had the old guardians' words, and the removal's quorum had none of those guardians. Newcomers that are not sure of the home, or run 0.8.0, warn nobody.

**Fix.** A guardian also warns the home before it accepts a guardian change that has a newcomer or a lower threshold. After any other, each new quorum is an old one too.

**Argument.** A mailbox that lacks such a commit is warned, or has no quorum's word, by [the argument for a removal](../guardians-vouch.md#the-argument). Its model makes no use of what the commit does, and fails without the warning.
A mailbox that has the commit counts only the present guardians' words.

**Test.** `guardians_hand_over_to_others_only_once_the_home_is_warned_or_their_words_have_lapsed`.

**Cost.** With the whole home out of reach, such a change waits for up to 7 days. Look-ups are doubted from its first accept, and not only from its commit.
