# A cell never forgot an idle mailbox

- **Found by:** a model.
- **Showed:** the manual said that a relay forgets a mailbox after 90 idle days. A cell kept it, and so filled for good.
- **Cause:** a twin would have given back what one relay had dropped, so none dropped anything.
- **Fix and cost:** [all three twins mark the same contents, which then lapse](../idle-mailboxes-in-cells.md) (9aaeba79).
- **Tests:** `slip/tests/lapses.rs`, `twins/tests/lapses.rs`, and the case of this name.
