# The operator's commands ignored `--timeout`

- **Found by:** the tester of the operator's tools (a model), on the real programs.
- **Showed:** a move waited for good, and `ban`, `init` and `backup` for up to 40 s.
- **Cause:** none read `--timeout`.
- **Fix:** one function runs them all under it, and exits with 5. Each may be killed at any time.
- **Test:** `a_command_that_never_ends_runs_out_of_time`, and the case of this name.
- **Cost:** none is known.
