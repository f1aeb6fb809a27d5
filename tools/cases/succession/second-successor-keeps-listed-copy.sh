#!/bin/bash
# A copy that a settled list names must not show for good in the successor's successor (R20).
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
NEW="n1 n2 n3 n4 n5"; phone $NEW; two_devices; put a secret gone; rounds 2 a $G b
k a delete secret >/dev/null; k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; wake a
k a abandon --former >/dev/null || die "abandon a"
wipe_relays; rounds 3 $NEW a                           # b has slept through the delete, and can no longer fetch it
for _ in 1 2; do sleep 1 | k b serve --metered --until-stdin-ends >/dev/null 2>&1; wake $NEW; done
k b succeed --partial >/dev/null || die partial        # as in the example of "Each copy is checked when it arrives"
[ "$(values b secret)" = gone ] || die "no stale copy"
[ $CONTROL = 1 ] && wake b                             # the trigger: b joins the next successor before it gets the list
k b abandon --former --partial >/dev/null || die "abandon b"
k a succeed >/dev/null || die second; refound a b; rounds 4 a b $NEW; show a succeed; show b succeed; rounds 2 a b $NEW
for p in a b; do want "$p: the deleted value" "$(values $p secret)" ""; done
exit $BAD
