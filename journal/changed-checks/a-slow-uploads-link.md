# A slow link that held up the twins too

The last tester of cells (a model) read it, and judged it as strict. It no longer covers, by accident, an upload that changes relay midway.

`an_upload_to_a_service_skips_the_store_on_any_link_but_a_slow_one` slows all that a relay receives, to stand for a phone's slow link. At 100 KB/s the twins' replies then waited behind the photo for over 2 s.
So the relay sent the phone to a twin with no limit, after 9.2 s of an upload of 20 s. It lasted that long only because one late reply to the first round broke the silence.
`Spread` changed the order of that round's frames, so the phone left after 3.8 s, when 274,216 bytes had gone through the store and not the 300,000 that the test demands.

Frames under 8,000 bytes now pass the queue, and the whole photo takes the slow link. The rates and all assertions are the same.
It passes at eleven rates from 90 to 110 KB/s, with the change to the relay and without it.
