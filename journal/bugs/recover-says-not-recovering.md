# `recover` said "this phone is not recovering" as its recovery ended

**Seen** once, and explained by reading. It has not been reproduced.

**Cause.** The command asked for the operation's state, and then for its progress. A running `serve` can end the recovery in between, and there is then no progress. `recover --wait` already allowed for that.

**Fix.** It asks for the progress first, and needs it only if the recovery is still open afterwards.

**Test.** None: the gap is between two calls to another process, and nothing holds that there.
