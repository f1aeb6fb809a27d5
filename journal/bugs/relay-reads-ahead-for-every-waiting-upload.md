# A relay reads 120 KiB ahead for every upload that waits
- **Found by:** the tester of limits (a model).
- **Showed:** 3,000 phones uploaded at once to a lone relay with a slow disk. It grew by 500 MiB, while its count of large frames stood at 64.
- **Cause:** reading a frame's header filled the connection's buffer of 120 KiB, before it waited for room. Nothing counted those buffers.
- **Fix:** 128 connections of a relay may read ahead at a time, and 16 of a phone. A frame's bytes go once it is decoded. A phone sends a large frame's header in a record of TLS of its own, so a relay holds nothing of a frame that waits. While 8 MiB of whole frames wait for the disk, a further one counts four times. The relay now grows by about 130 MiB.
- **Test:** `frames_that_wait_for_room_stay_in_their_sockets`, `a_phones_large_frame_begins_after_its_headers_record`, `a_host_that_is_behind_reads_fewer_large_frames`, and the case of this name.
- **Cost:** further busy connections read 4 KiB at a time. A phone's burst of large frames takes one more write. A waiting frame of an earlier release or a stranger still holds 32 KiB of TLS.
