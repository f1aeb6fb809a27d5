# `changes` listed nothing though a folder that was put back had lost what the app read

**Found by** the tester of clients (a model), on the real programs.

**How it showed.** Another device's pending save arrived between `changes` and the app's read. The folder was then put back to before it.

**Cause.** The token covered only the facts up to its call.

**Fix.** The folder counts each state in which it has had the app read, and remembers its last 64 sittings. A token is good only while the folder has its count. A copy that is taken between that answer and the save's arrival still passes: only the vault could tell, with a write for each read.

**Test.** `a_folder_that_is_put_back_has_the_app_read_what_it_may_have_read_since_its_token`.

**Cost.** One synced row for each state in which a page lists a key.
