# A bucket could fill a relay's memory with one answer

**Found by** a reviewer of the code (a model), by reading.

**How it showed.** A server that answered a range, a put or a listing with an endless body was read into memory to its end. So was a listing whose token always led back to its first page.

**Cause.** Nothing bounded an answer, and a listing ended only when the server said so.

**Fix.** An answer fails once it is longer than any object (`dialects::bounded`), unless it is one of the relay's own notes, read whole. A listing fails when its first key comes again.

**Tests.** `an_answer_that_is_longer_than_any_object_is_not_taken` and `a_listing_that_goes_round_in_a_circle_fails`.

**Cost.** None.
