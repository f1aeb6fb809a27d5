# Killed wakes, short wakes and slow paths fetched the same bytes for ever

Cases: killed-wakes-keep-no-commits, short-wakes-never-reach-old-epochs and slow-path-fetches-nothing. Found by the tester of overload and links (a model).
The tester of wakes and relays (a model) found the same for uploads: slow-upload-split-keeps-nothing.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Wakes of 8 s that ended in a kill kept none of 600 commits. | Only a fetch of facts was committed on the beat. All else waited for 10 s. | Whatever an answer stores is committed on the next beat. | `a_wake_that_is_killed_keeps_the_commits_that_it_fetched` |
| At 256 kbit/s with eight relays, each link was cut amid its first frame. | Every frame had to arrive at 8 KiB/s, on each link. | That rate holds only while others wait for the room that the frame takes. Any byte on the socket ends a silence. | `a_frame_may_be_slow_unless_others_wait_for_its_room` |
| Both ends would have cut it at 30 s anyway. | Only whole frames counted as progress. | Every 3 s the receiver counts and confirms the part that has come. Phones and relays both do, so uploads gain too. | `neither_side_gives_up_on_a_frame_that_keeps_arriving` |
| Votes and receipts died with that frame. | The first page of backlog was appended to the small answers. | It starts a frame of its own. | `small_answers_share_no_frame_with_a_backlog` |
| Wakes of 15 s on that path kept the notes, but never a chunk. | Eight links each brought half a frame. | Once in a wake, the first link that crawls gets the path for up to 30 s. The others that crawl are cut, dialled again, and asked after it. | `of_two_links_that_crawl_one_gives_way_until_the_other_is_done` |
| At 96 kbit/s, wakes of 20 s sent half a frame to each of two mailboxes. | A gift loses its turn after 2 or 3 s, but its frames were already in the socket. | An upload crawls if a mailbox confirms only the start of a frame. The later of two is cut, and the runtime drops what has yet to leave (`Output::Cut`). | `of_two_uploads_that_crawl_the_later_one_is_cut`, `a_cut_drops_the_frames_that_have_yet_to_leave` |
| Wakes of 2.5 s never reached the oldest of 600 epochs, so a device could never read. | Each wake compared the shelves from the newest page on, a round trip for each, also the equal ones. | An answer that finds no other difference has the sums of the older pages, and the next question is about the first that differs. | `wakes_of_two_round_trips_reach_the_oldest_epochs` |

The set-up of `what_a_lost_peer_offered_is_awaited_until_another_brings_it` and its twin cut the link "mid-pull" at the frame with the peer's heads. That frame no
longer has chunks, so it now cuts at the first one that has.

**Cost.** A phone that stays online syncs its disk once more after an answer that gives it nothing to sign. A peer that drips a frame keeps its own link.
Links that give way lose up to 3 s of bytes, or 6 s for an upload. An answer with sums reads one row for each old epoch, and its end has a new field in wire 4.

**Given up.** Storing the place among the shelves: it needs a row for each peer, and a wake would still spend round trips on equal pages. Sending sums only with an equal
page of shelves: two mailboxes take turns, so that took five round trips, and the case still failed. Not reading from the other links: their sockets take in a whole frame anyway.
Keeping a gift's turn while its bytes are confirmed: the first confirmation comes after the turn has passed, and one slow relay would keep a save from a fast one.

## A good upload gave way to one that crawled

Case good-upload-yields-to-crawler, found by the tester of small relays and refills (a model). It came with the fix for uploads. With one relay at 4 KB/s, four slow seconds at the other
cut the upload to it for 30 s. So did a relay that won the path and then stalled.

**Cause.** Any slow frame was taken for a sign of a shared path, and the first link kept the path whatever it did.

**Fix.** The path is reserved only so that a wake carries some frame whole. So a link that has carried one never gives way, in either direction, and an upload that has had no confirmation
for 5 s holds no path. Tests: `an_upload_that_has_carried_a_frame_is_not_cut` and `an_upload_that_has_stalled_cuts_no_other`.

**Cost.** Links that have each carried a frame share a path that has become slow. If one relay crawls and the other is slow on its very first frame, that looks the same as a shared path,
and the second still waits for up to 30 s.

## Open: a wake that is shorter than one frame

A wake must last as long as its path needs for one frame, which is up to about 200 KB. Test: `known_issue_wakes_that_are_each_shorter_than_a_frame_keep_a_chunk`.
Smaller frames are no cure. A frame holds one stored run, whose only signature is on its last fact, so a relay cannot split it and a receiver cannot check a part. Signing each chunk would
only lower the limit to 64 KiB, for new values. A cure stores unchecked bytes across wakes and resumes amid a run, which needs a new message, and a quota for bytes that nobody has signed.

Signing each chunk was tried, with runs of 64 KiB. At 10 KB/s, wakes with time for 66 KB then kept a chunk, where they had needed 133 KB. Wakes with time for 50 KB still kept none.
That doubles the signatures and rows of every large value and cures nothing, so it was dropped. Chunks cannot be smaller: a reader checks their count against the value's length, so 0.8.0 would refuse the value.
