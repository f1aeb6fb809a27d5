# Metered members gave a newcomer or a sleeper no copy

**Found by** the fixer of [the same for a guardian that has lost its copy](metered-peers-never-refill-needed-guardian.md) (a model), by reading.

**How it showed.** With all holders metered, a guardian change never ended after a wipe of the mailboxes. Nor was a note acknowledged that needed a sleeper, if it replaced a photo whose object was lost.

**Cause.** A metered phone gave settled chunks only while a guardian said `Behind`. A newcomer and a sleeper never do.

**Fix.** A proposed newcomer counts as such a guardian. Lost bodies need no such word at all, since a mailbox finds them lost when somebody asks for them.
A sleeper behind a wiped mailbox needed no fix: `metered_phones_give_a_sleeper_what_it_needs_for_a_removal` passed before.

**Tests.** `metered_phones_refill_a_mailbox_for_a_newcomer_only_if_it_has_no_other_way` and `metered_phones_refill_a_lost_object_for_a_sleeper_that_a_note_waits_for`.

**Cost.** Those uploads cross metered links. A lost object does so for any open agreement, even one that the other guardians could finish.
