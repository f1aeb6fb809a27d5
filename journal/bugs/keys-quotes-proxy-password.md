# `kinfold keys` repeated a proxy's password in its error

**Found by** the tester of connectors (a model).

**How it showed.** `--proxy http://ann:hunter2@host`, with no port, gave an error that quoted the whole address.

**Cause.** Clap parsed the value, and quotes any that it refuses.

**Fix.** The option has a parser whose error leaves the value out. `init` already parsed it itself.

**Tests.** `an_error_about_a_proxy_leaves_out_its_password` and the case of this name. Only the case was seen to fail.

**Cost.** None.
