#!/bin/bash
# Once its phone has joined, a kept orphan does not come before the edit with which that phone had replaced it (R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; put b pin older; put b secret gone; wake b a
put b pin later; k b delete secret >/dev/null || die delete
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; wake a
[ $CONTROL = 1 ] || k a orphans --keep >/dev/null || die keep   # the trigger
rounds 2 a $NEW; rounds 4 b $NEW a; wake b
for p in a b; do want "$p reads the PIN" "$(values $p pin)" later; want "$p: the secret" "$(values $p secret)" ""; done
exit $BAD
