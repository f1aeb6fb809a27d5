# Guardians with no room dropped a cancel, and approved the end

[Consent](../destroy-only-on-consent.md) has since replaced this fix.

Found by the tester of waits and cancels (a model). 0.6.0 has it too.

**How it showed.** The app of three guardians lowered `total_bytes_max` below what they held. The owner cancelled a deletion, and both mailboxes had that.
The guardians woke after the wait and approved the end. Once they had room again, the identity was erased.

**Cause.** They dropped the objection for want of room, but counted each mailbox as heard. A guardian stores its own vote with no check of room.

**Fix (R17, R18).** A phone notes that it has dropped a commit or statement while it had room for none. It then approves no release and no end
(`has_fetched_whole`). Once it has room, it sets all answers aside and asks again. A chain that is only three quarters full drops old statements and
unapproved proposals for good, but takes objections, so that does not count.

**Argument.** Guardians only approve later than before, so agreement is untouched. R17 and R18 already assume that a guardian holds what it was sent.

**Other uses of `has_fetched`** stay as they are. A forgotten statement of the phone's own is checked even with no room (R15). No statement stops a yes to a recovery.
A full device must still sign its cancel, and a full holder must still be able to leave.

**Test.** `guardians_with_no_room_for_a_cancel_approve_no_end`, in `tests/node/cancels.rs`.

**Cost.** A guardian with no room for commits approves no release or end. It could not have stored that commit either.
