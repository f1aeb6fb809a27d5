# A move was refused for want of room that had come back

- **Found by:** the tester of the operator's tools (a model), as a lead.
- **Showed:** a relay of the new cell ran out of room while no command was running. After its disk was freed, the next command still withdrew the move, and threw the copy away.
- **Cause:** the relay stopped copying for the rest of that layout.
- **Fix:** it notes how much room it lacked, and goes on once it has that. Its copy then counts as good only after another tour.
- **Test:** `a_new_relay_whose_disk_has_been_freed_goes_on_with_the_copy`.
- **Not changed:** a relay looks at its disk once a second, so a move that begins within that second is still withdrawn.
- **Cost:** none.
