# Two contacts pass for one

- **Promise:** P210: current only if every spare has answered.
- **Trigger and result:** Two contacts in one argument with a space or newline between (--spare "$relays") parse as one garbage contact, so `keys` says from_current_mailbox true with a spare down and unasked, and `init` stores an undialable relay.
- **Cause:** `crates/kinfold-core/src/api/contact.rs:27`. White space is dropped, and `is_dialable` refuses only a comma in the host. The look-up then skips the contact, since its key is a mailbox's. `KEY@tcp://host:1` and `A;B` pass too.
- **Repeats:** Each time. The control passes.

Found by the tester of connectors (a model).

**Fix.** A typed contact must have a name or an IP address before each port. Stored and signed contacts are read as before.

**Test.** `two_contacts_do_not_pass_for_one`. **Cost.** None.
