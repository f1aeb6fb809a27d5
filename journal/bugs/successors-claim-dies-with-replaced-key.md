# A successor's claim ends with the key that signed it

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** The founder had a `replace-key` open as it succeeded. That committed after all the successor's devices had abandoned the former identity. A further former device then refused every invitation.

**Cause.** A device joins only on the word of a present key (R20).

**Fix.** A device also claims with each key that it has asked for since it got its seat, up to three. The successor keeps all those claims, and an invitation to a device carries them. One by a present key is enough.
A thief who copied the old key lacks the new one, so he gains nothing.

**Given up.** Accepting the word of a replaced key. The further device sees the same if a thief had copied that key and invites it, and would hand him all the data.

**Tests.** `a_device_joins_whether_or_not_the_founders_open_change_of_key_commits`, and the case in tools/cases/succession/.

**Cost.** Such an invitation is longer. A device of 0.8.0 [reads only its first claim](old-phone-cannot-read-two-claims.md). A successor that 0.8.0 has founded keeps its one claim.
