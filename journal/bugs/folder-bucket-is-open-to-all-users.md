# Every local user could read a folder bucket

**Found by** the tester of connectors (a model).

**How it showed.** Under a umask of 022, any user could list each journal's id, with the sizes and times of its values.

**Cause.** The library that writes the folder gives its files no mode.

**Fix.** A relay sets the folder under its key to 0700 when it finds its marker. That also closes what earlier releases wrote, and serves a relay that an app embeds. `kinfold relay` sets a umask of 077 for the files below it.

**Tests.** `no_other_user_can_enter_a_relays_part_of_a_folder` and the case of this name.

**Cost.** Relays that share a folder must run as one user. A push `command` inherits the umask.
