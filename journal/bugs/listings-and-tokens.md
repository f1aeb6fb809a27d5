# Listings, tokens and locks of the command line

Found by the testers of memory and of the clients (models), on 6a26ea1.

| Case | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| list-holds-everything | `list` took 1 GiB for 500,000 keys. | It built the whole report first. | It writes page by page into a spool, and prints that once it has let go of the phone. | `ten_times_the_keys_take_a_listing_little_more_memory` |
| list-pending-omits-deletes | `list --pending` was empty over a pending delete. | It filtered the keys that have values. | It also lists a settled key that is no longer shown, with no versions. | `a_delete_that_is_not_acknowledged_is_listed_as_pending` |
| safe-edit-drops-unread-value | The manual's safe edit replaced a concurrent value that it had not printed. | `replaces` named every version. | It names the one that `get` printed, so the edit exits with 7 until each is named. | `concurrent_values_are_all_exported` |
| get-json-prints-raw-controls | A device's name reached the terminal unescaped. | `get` wrote its own JSON. | It uses `json_line`. | `a_devices_name_reaches_no_terminal_through_get` |
| orphans-discard-crosses-contexts | `orphans note --discard` acted on `note` in every context. | No context meant all. | A name with orphans in several contexts needs `--context`. | `wait_fails_over_an_orphan_until_it_is_kept_or_discarded` |
| cut-token-takes-quoted-one | A token with a typo was passed over for an older one that the message quoted. | Bodies that failed their checksum were dropped. | Such a message is refused, unless the bad body is only a cut quote of the good one. | `errors_name_the_cause` |
| root-serve-blocks-user, root-serve-blocks-users-serve (L17) | After one `serve` as root, the user's own failed. | It opened the lock's file to write. | It opens it to read. | Only the cases, which need two users. |

**Cost.** Columns line up within each 2,048 rows. A message with a whole token, and a cut quote of it that runs on into other words, is refused.

**Left.** `export` and `import` still hold the names and versions of all their keys in memory.
