# The set-up of `fleet machine`

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `scale/nursery.rs` | A signed, empty list ends the relay in memory through which identities are founded. | Only the set-up changed. A guardian now keeps its ward's relays until a signed list drops them, so all 40 guardians of `a_storm_is_audited_after_every_machine_has_restarted` waited for a relay that had never had an address. |
| `scale/setup.rs` | A quorum of guardians fills each mailbox, where one did. | Stricter. One guardian cannot make a mailbox current, so in 0.7.0 every backlog's `sync` failed. The runner then noted 0 facts as uploaded, and compared each returning guardian with that. The test now fails if an upload does. |
