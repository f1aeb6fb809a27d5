# A relay was open, or stayed down, against its operator's word

Cases: open-relay-despite-operator (K25), key-inside-data-accepted, ban-under-umask-breaks-relay, bad-ban-line-blocks-reopen, ban-lost-to-passing-error,
push-command-ignores-folder, proxy-unknown-dropped. Found by the testers of relays and of the operator's tools (models), on 6a26ea1.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A relay with an `operator` took strangers through a proxy on its machine. | Loopback was open by default. | `operator` means passes wherever the relay listens. | `relay/admission.rs` |
| The key lay inside `data`. | The two paths were compared as spelt. | They are resolved first. | `relay/options.rs` |
| `ban` succeeded and did nothing, and the relay did not start again. | Root's umask hid the file. | The mode is set after the file is made. | `files.rs` |
| A bad line in the bans kept a relay from reopening its disk. | Each opening read the lists anew, and a bad line was fatal. | The lists outlast an opening. A bad line is reported and skipped, and lifts no ban. | `tests/sockets/passes.rs` |
| One failed read lost a ban. | The file was noted as seen before it was read. | It is noted afterwards. | `relay/admission.rs` |
| A push command was looked for in the working directory. | It alone was not joined to the settings' folder. | It is, if it has a slash. | `relay/options.rs` |
| `PROXY UNKNOWN` was dropped. | It was taken for the balancer's check. | It is served under the socket's address, unless nothing follows it. | `tests/sockets/relays.rs` |

**Cost.** A loopback relay that has `operator` only for its signed list now needs `admission = "open"` to stay open. One test of lists sets that, and
checks what it did. So do the corrected copies of moved-relay-new-app-ignored, moved-relays-strand-recovery, wrong-address-in-list-strands-phones, list-lost-in-move
and former-mailbox-outlives-deletion. A list of bans that cannot be read at all still stops the first start, since the relay would otherwise serve banned journals.
