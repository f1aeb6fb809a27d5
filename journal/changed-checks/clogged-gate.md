# The links that clog a gate now pass a trial first

Three tests in `tests/node/overload.rs` need a relay whose gate is shut. They shut it with 16 links that died right after their question, which is [the bug](../bugs/slow-crowds-shut-a-relay.md) that the trial cures.
So the backlog that they expect to wait was served at once.

Each link in `clogged` now lives until its first page has left. The limits, the workload and all assertions are as before, and they still require that the backlog is held up.
