# Guardians committed a change whose newcomer had said that its seat was lost

Case: change-wins-with-dead-newcomers. Found by the tester of thefts (a model), on 9aba19a7.

**How it showed.** A newcomer confirmed, was put back from a copy, and said so. While the proposer slept, the guardians replaced a sound seat with the dead one.

**Cause.** Only the proposer heeded a newcomer's refusal. Guardians went on counting its earlier `Ready`.

**Fix.** Guardians approve such a change no more, and it is no longer eligible, unless one of them has accepted it. [failed-seats.md](../failed-seats.md) has the argument.

**Test.** `guardians_that_hear_of_a_failed_newcomer_start_no_change_though_the_proposer_sleeps`.

**Cost.** None for a save. While a guardian change is open, each look at the agreement reads the stances once more.
