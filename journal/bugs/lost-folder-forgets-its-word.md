# A guardian forgot with its data folder that it had vouched

**Found by** a fixer (a model), by reading. It broke P210, and is what [an earlier fix](rolling-upgrade-skips-warning.md) had left.

**How it showed.** Guardians vouched through a service's new relay, lost their data folders, and voted for a removal through a relay of 0.8.0. The commit missed the service, and a look-up called the removed key current.

**Cause.** Only a row said that the guardian had vouched. Without it, any answer of the old relay counted as taking the warning.

**Fix.** The vault says so in place of the row.

**Test.** The case `rolling-upgrade-skips-warning`, whose guardians now lose their folders.

**Cost.** Twelve bytes in the vault for each ward, within its present layout.
