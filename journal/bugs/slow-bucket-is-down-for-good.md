# A bucket that began each answer after 3.5 s stayed down

**Found by** the tester of clients (a model).

**How it showed.** No device and no recovery got a byte of a large value.

**Cause.** Only a read of the marker brings a bucket up again, and that read always had 3 s.

**Fix.** The marker waits as an object does, 15 s once it has been late. While it is late, so does every answer, or each object's first read would put the bucket down again.

**Test.** `a_bucket_that_begins_every_answer_late_comes_up_and_is_then_waited_for`.

**Cost.** A bucket that hangs just after it was slow is found down after 15 s, and not 3.
