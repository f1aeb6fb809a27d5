# A pipeline on one home emptied the value that it edited

**Cases:** pipeline-empties-value, token-pipeline-deadlocks. **Found by** the testers of the command line and of the clients (models).

**How it showed.** `kinfold get note | sed ... | kinfold put note` hung for 30 s, saved an empty value and exited with 0.

**Cause.** `put` held the phone while it waited for input, so `get` gave up. `put` cannot tell that end of a pipe from any other.

**Fix.** Without `serve`, `put` reads a pipe to its end before it takes the phone. A `get` into a pipe can fail for other reasons, and
then leaves a mark in `run/`. An empty pipe replaces no value if that mark is from this `put`'s time, or the second before. `admit`, `devices add`, `requests` and `recover` had the same order, and now read their token first.

**Tests.** `local::a_command_that_waits_for_its_token_keeps_no_other_out` and `local::a_pipeline_on_one_home_saves_its_edit_or_nothing`. It also took over the check that a command which holds the phone
keeps others out with a clear message, from the test of a `put` that is cut off, which now holds nothing.

**Cost.** Past 1 MiB the input waits in a file with no name in the home, which needs that room. An empty `put` can be `busy` because of another pipeline's `get`.

**Given up.** Reading only the first piece early: in `(get a; get b) | put c` the second `get` would still be shut out, and half would be saved.
Refusing every empty pipe broke programs that save empty values that way.

**Left.** A pipe that ends early for another reason, such as a `get` that is killed, looks like a shorter value. `put --replaces` and
`--history` are the guards against that.
