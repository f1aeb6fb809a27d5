# A note waited behind other friends' photos, and a guardian cut its own link

Cases: note-waits-for-others-photos and many-friends-cut-own-link. Found by the tester of overload and links (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After three wakes of 10 s, 4 of 20 five-byte notes were acknowledged. | If a journal had any chunk to send, its first page carried no facts. | The first page carries up to 64 main-lane facts, and stops at the first chunk. Spare logs still go first, and orphans last. | `a_note_comes_in_the_first_frame_though_its_journal_has_a_photo_too` |
| A guardian of 100 friends that refilled a relay redialled each second, and wasted four fifths of its upload. | Each gift's first page was written at once, and together they passed the phone's own bound on a link. | On a crowded link a transfer is backlog from its first page. | `a_guardian_that_refills_many_journals_keeps_to_its_links_bound` |

**Cost.** On a link with 512 KiB of small things unconfirmed, a gift waits for credit, even if it is only a statement.
