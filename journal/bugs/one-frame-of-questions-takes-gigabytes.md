# One frame of repeated questions takes gigabytes, or cuts a service's trunks
- **Found by:** the tester of connectors (a model).
- **Showed:** one frame with the same `Ask` 8,190 times took a relay from 21 MiB to 1,984. A shorter one got an answer of over 2 MiB, which ended the trunk with every other phone's leg.
- **Cause:** all answers to a batch went into one open aside, which `small_bytes` did not count, and which left as one frame. `send_general` never sealed a frame either.
- **Fix:** only a frame's last question about a journal is answered, on phones too. The open aside counts, and a link that is far behind hears `busy` before any part of an answer. Whatever a session says is cut into frames, and a frame that is too long ends only its own leg.
- **Test:** `no_kind_of_message_takes_a_relay_past_its_budget`, `a_session_cuts_its_frames_however_much_it_says_at_once`, and the case of this name.
- **Cost:** none for phones, which ask once.
