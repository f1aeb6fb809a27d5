# After an import, a service was current without proof

The tester of the operator's tools (a model) found the first two rows. In each, `sync` succeeded and `get` gave the value from before an acknowledged save. We found the others by reading.

| What happened | Fix |
| --- | --- |
| Guardians closed the gap after relay A's import. Relay B then took a save, and its address went to the service with no import. | The first question under B's key opens the gap again, whoever asks. B's import or a quorum closes it. |
| `--copy earlier` did nothing unless the program saw for itself that the folder was a copy. It cannot for 0.5.0, 0.6.0 or a disk's snapshot. | The flag alone makes each mailbox lost, once, even if it was imported without the flag before. |
| As in the first row, but a signed list left B out. B's key among the old ones hid that. So did a service that had never seen the old list. | An old key stands for the service only if that relay's mail is in. An import notes which relays the old list had picked. |
| As in the first row, but B's mailbox was damaged. | The import opens the gap again. |
| The service had dropped a mailbox, or was wiped. The same folders brought it back as current. | Such a mailbox starts as lost. |
| A gap that a phone opened in the same second as the import's counted as the import's. | Any new gap of missed facts ends the wait. |

**Cause.** Having a relay's key, or a quorum's word from before it stopped, stood for having its mail.

**Rule.** `Record::accounts_for` decides. A relay's mail is accounted for if this mailbox has imported it, or has had a gap for it since it stopped. It also is if that
whole relay was imported before the mailbox was founded, or was imported and is known to have been no mailbox of this journal. An earlier copy does not count.

The tester of the service's fixes (a model) broke our first rule in three ways. It took an unknown old list for one without that relay, counted an earlier copy, and opened a needless gap for a journal founded
between two imports. Those cases are in `tools/cases/operator/`.

**Tests.** In `tests/service/import.rs`, `guardians_who_woke_while_the_other_relay_ran_do_not_vouch_for_its_mail` and `the_same_folders_prove_nothing_once_the_service_has_lost_what_they_gave`.
In `tests/node/imports.rs`, those of an earlier copy, a dropped mailbox and a list. The damaged mailbox and the same second have no test of their own.

**Cost.** A save costs nothing more. A question under an old key reads up to two small rows. If a relay was never imported whole, or only by 0.8.0, each journal that lacks its mailbox needs one
refill, also one that is founded later under its key. An import into a service that is not in its first generation needs a refill for each journal.

**Given up.** Letting no quorum close the first gap: a lost disk would then fail every `sync` for good. Having phones count two old keys as one mailbox: phones of 0.8.0 would stay wrong.

**Left.** A relay that runs again after its import, or after its address has led to the service, can take saves of which the service never learns. The manual says to stop it for good.
