#!/bin/bash
# Recovering the former identity must not bring back what the founder of a successor of 0.8.0 had deleted.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
[ $CONTROL = 1 ] || K=$KINFOLD_080                    # the trigger: 0.8.0 writes no list
two_devices; put a secret gone; put a pin old; rounds 2 a $G b; wake a
k a delete secret >/dev/null || die delete; put a pin new; wake a b       # g3 to g5 are away, so these stay pending
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; wake a
[ "$(values a secret)/$(values a pin)/$(state a pin)" = /new/acknowledged ] || die "not copied"
K=$NOW; wipe_relays
phone z; r=$(ask z g3 a); yes_to "$r" g3 g4 g5; rounds 6 z g3 g4 g5       # they were only cut off
[ "$(k z status | jq -r .own.phase)" = active ] || die "not recovered"
rounds 2 a $NEW; wake a; echo "a: $(former a)"; show a wait --timeout 2s
rounds 4 b a $NEW; wake a b                                               # b joins, and copies unasked
for p in a b; do want "$p: secret" "$(values $p secret)" ""; want "$p: pin" "$(values $p pin)" new; done
exit $BAD
