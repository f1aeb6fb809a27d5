# A newcomer approved the end that its predecessor had declined

Case newcomer-reviews-before-it-hears, found by the tester of [the fix for a guardian's no](any-commit-erases-guardians-no.md) (a model).

**How it showed.** Three guardians declined an end while a change that replaced one of them was about to commit. The newcomer heard of the commit before their next wake, and later approved by itself.

**Cause.** It took the lack of a statement that the wait was over for proof that nobody had said no.

**Fix.** A guardian that is seated during a wait bars it until each leaver has cleared it. A leaver does that once it holds the commit, and so can decline no more, by stating its waits again without the barred ones.
A lost statement therefore only makes the newcomer ask. [A model](../approvals-and-waits-checked.md) checks that.

**Given up.** Asking every such newcomer, which stalls a deletion that nobody has declined. Comparing the guardians' dates, which rests on wall clocks.

**Test.** `a_newcomer_approves_by_itself_only_on_the_word_of_the_guardian_who_left`.

**Cost.** None for a save, and one statement for each leaver. If a leaver is lost, runs 0.8.0 or is the newcomer's own old seat, the newcomer asks about each wait that was open at the change.
