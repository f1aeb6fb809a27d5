# A large upload no longer hides a silent site for 10 s

| Check | Was | Is |
| --- | --- | --- |
| `a_phone_with_other_ways_doubts_a_silent_peer_unless_its_bytes_may_be_on_their_way` | After 1 MiB into a silent link, a phone did nothing until it gave up at 10 s. [That was a bug](../bugs/steady-saver-stays-with-silent-site.md). | With a patience of 4 s, it probes after 5 s and doubts after 7 s. The times are still exact, and the other rows are the same. |

`an_upload_that_crawls_is_not_doubted_between_its_confirmations` is unchanged, and checks what that row was for.

**Second reader** (a model): as strict. The times are exact and earlier than before, and the other rows and the test of a crawling upload are unchanged.
