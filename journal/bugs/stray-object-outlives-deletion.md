# A stray object outlives its identity's deletion

- **Promise:** P80, and P266: "go within seconds, or days after a crash". Here nothing crashes. Minor, since by the code the sweep finds it in 2 to 4 days.
- **Trigger:** S3 stores a put and answers 500. The relay is restarted with SIGTERM. The identity's deletion then ends. The mock is s3.py, beside the script.
- **Expected:** no object of that journal is left. **Came:** the photo's object is still there 40 s later.
- **Cause:** `send`, relay/objects/haul.rs, removes the note of a failed write, and keeps the duty to list only in memory. At the end, `review` removes no note, so nothing lists.
- **Repeats:** 2 of 2, and seed 15032 of the record check. The control passes.
- **Cure to try:** always list at a journal's end. Or keep the failed write's note until a listing has been made.

Found by the tester of the clients' record (a model).

**Fix.** A journal's end plans a listing.

**Test.** `a_deletion_takes_an_object_that_has_no_note`.

**Cost.** One listing for each deletion. In a journal that lives on, such an object still waits for the sweep.
