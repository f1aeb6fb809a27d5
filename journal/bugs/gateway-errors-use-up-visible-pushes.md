# gateway-errors-use-up-visible-pushes

- **Promise:** P277, P280.
- **Trigger and result:** Two 502s of a provider, phone_gap_s apart, use up both of a journal's visible pushes, so a recovery's question is not pushed when the provider is back (by the code for 8 hours).
- **Cause:** `crates/kinfold-core/src/relay/waking/timing.rs:106`. Each try with the fate `Unknown` (502, 504, a timeout) counts toward the two for a journal, though both are the same question and have one collapse key.
- **Repeats:** Each time. The control passes.
- **Cure to try:** Count tries of one question once, and back off between them.

Found by the tester of connectors (a model).

**Fix.** All tries of one question count as one push, and the wait between them doubles up to an hour.

**Test.** `tries_of_unknown_fate_do_not_hold_their_own_question_back`.

**Cost.** A provider that delivers each try and still answers 502 gets up to 14 in 8 hours, not 2. They have one collapse key.
