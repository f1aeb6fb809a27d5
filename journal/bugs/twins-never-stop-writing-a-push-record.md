# Twins never stopped writing one push record

- **Found by:** `fleet hostile --cells --kind pushes`, with the seeds 31000284, 31000726 and 31000892.
- **Showed:** "the hosts never stop sending". One record was written about 70 times in each 50 ms.
- **Cause:** each write made the copies on their way old, and each old copy undid the write and had it made again at once.
- **Fix:** [a relay writes again only after its twins have been quiet](../pushes-in-a-cell.md#twins-that-never-stopped-writing) (9aaeba79).
- **Test:** `twins_whose_notes_conflict_stop_writing_and_show_a_later_question_once`.
- **Cost:** after a conflict, a write waits 150 to 450 ms, doubled up to three times. New notes and due pushes do not wait.
