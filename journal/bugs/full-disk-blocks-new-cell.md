# One full disk keeps a service from getting a further cell

**Found by** the tester of the operator's tools (a model).

**How it showed.** `init` said that a relay "must answer", though that relay answered `status`.

**Cause.** The relay could not save the command's lock, and hung up. The command dropped each relay's error.

**Fix.** The relay gives up its depot's reserve for that file. If it fails even then, it replies with the cause, which the command prints. A disk that another program goes on filling still blocks a change.

**Tests.** `a_command_says_why_a_relay_cannot_take_its_lock`, and the case `full-disk-blocks-new-cell`.

**Cost.** The reserve is gone until the disk has room again. An older command takes the new reply for none, as it did the hang-up.
