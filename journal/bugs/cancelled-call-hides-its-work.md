# A cancelled call hid what it had done

**Cases:** cancelled-write-is-kept, watcher-timeout-loses-event, kotlin-cancelled-open-keeps-home, kotlin-collector-closes-phone,
forked-child-ignores-time-limit, unstarted-write-leaves-gap, kotlin-timeout-loses-event. **Found by** the testers of the bindings, of the clients and of the operator's tools (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A timeout lost an event, or a retried `write` doubled a piece. In Kotlin, a cancelled `openPhone` kept the home for good. | The call was done in Rust, and the cancellation was noticed before its result was taken. | A call that is done returns its result. Python lets other tasks run before the first poll and not after the last. Kotlin ignores a cancellation once a poll has said "ready". |
| A `write` that was cancelled before it began, or while it waited for another, left a gap. | Only a `write` that had the upload's lock ended it. | Any cancelled `write` calls the new `Upload.cancel`. In Python that guard is around the coroutine: at first it was inside, where a task that is cancelled at once never gets. |
| Kotlin's `withTimeoutOrNull { next() }` still lost about 280 of 3,000 events. | It drops the result of a block that ends just too late. | An event comes again if the coroutine that took it is cancelled before the next is asked for. None of 3,000 is lost. |
| It still lost some from an inner scope, or after a cancel with no `join` (kotlin-inner-scope-loses-event). | Only the innermost coroutine was watched, and only once it had ended. | Calls take turns, and each looks whether any coroutine around the last one is cancelled. |
| Kotlin's collector closed a phone that the app still watched. | A `Watcher` did not keep its phone. | It does. |
| In a forked child, a call hung. | The phone's thread does not exist there. | The call answers `Closed`. |

**Tests.** In `test_bindings.py`: `test_a_cancelled_write_ends_its_upload_whenever_it_is_cancelled`,
`test_a_cancelled_wait_for_an_event_loses_none`, `test_a_watcher_keeps_its_phone_open` and `test_a_forked_child_finds_the_phone_closed`.
For Kotlin, `bindings/run kotlin cancelling`, which CI does not run. Swift's calls cannot be cancelled.

**Cost.** `Upload` has one more method. An app that drops its phone and keeps a watcher must call `shutdown` to close it. A Kotlin app can get an event twice.

**Changed check.** `cancelling.kt` expected a coroutine that is already cancelled to get its event. Now that throws, and the check is that the event still comes, once.
