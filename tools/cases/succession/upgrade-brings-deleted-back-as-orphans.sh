#!/bin/bash
# After an upgrade, what the founder of a finished successor of 0.8.0 had deleted or replaced must stay gone.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
[ $CONTROL = 1 ] || K=$KINFOLD_080                    # the trigger: 0.8.0 writes no list
two_devices; put a secret gone; put a pin old; rounds 2 a $G b; wake a
k a delete secret >/dev/null || die delete; put a pin new; wake a b   # the quorum is gone, so these stay pending
k a succeed >/dev/null || die succeed; refound a b; rounds 4 a b $NEW; wake a b
[ "$(former a)$(former b)" = "[false,false,0,0][false,false,0,0]" ] || die "not finished: $(former a) $(former b)"
k a abandon --former >/dev/null || die abandon
K=$NOW; rounds 3 a b $NEW
want "b has nothing left to copy" "$(former b)" "[false,false,0,0]"
out=$(k b abandon --former 2>&1) || { echo "$out"; show b succeed; }   # as the refusal advises
rounds 3 b $NEW a
want "orphans on a" "$(k a orphans | jq -c '[.orphans[].key]')" "[]"
"$K" --home a status | grep -i orphan
show a orphans --keep
want "secret" "$(values a secret)" ""; want "pin" "$(values a pin)" new
exit $BAD
