#!/bin/bash
# A successor must go on revoking the seats of a device that its former identity had removed (R20).
source "$(dirname "$0")/../family.bash"
two_devices; phone w x1 x2 x3 x4; found w b x1 x2 x3 x4; rounds 2 b $G a
k a devices remove b >/dev/null || die remove; rounds 4 a $G; wake a
if [ $CONTROL = 0 ]; then
  k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW; wake a
  k a abandon --former >/dev/null || die abandon
fi
wipe_relays; wake w a w                               # the ward's mailboxes lose the revocation unread
want "revoked guardians of the ward" "$(k w status | jq '[.own.members[] | select(.trouble == "revoked")] | length')" 1
exit $BAD
