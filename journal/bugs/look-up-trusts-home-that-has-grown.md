# A look-up trusted a home that had got a second mailbox

**Found by** the tester of the operator's tools (a model). It broke P210 and P212.

**How it showed.** A signed list added relay B to a home of relay A alone. A removal warned B and was committed there. A server with the old list asked only A, and called the removed key current.

**Cause.** A had the new list, and asked guardians for new words. But it still counted those that named the old home.

**Fix.** One function says whether a word holds, for asking and for counting. It must name the home under the relay's list, if the relay has one.

**Test.** `no_word_counts_for_a_home_that_the_relays_list_has_enlarged`.

**Cost.** Look-ups are doubted until a quorum of guardians follows the relay's list.
