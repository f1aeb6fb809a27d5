#!/bin/bash
# A joining device that has lost its former seat without knowing lists its own writes as orphans, and keeping those makes them count (R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c
put a secret gone; put a pin old; rounds 2 a $G b c; wake a
[ $CONTROL = 1 ] || { k c devices remove b >/dev/null || die remove; rounds 4 c g3 g4 g5; }   # the trigger: c is stolen
k b delete secret >/dev/null || die delete; put b pin new
k a succeed >/dev/null || die succeed; refound a b; rounds 4 a b $NEW; wake a b
show b succeed; rounds 2 b $NEW a; wake b; echo "$(former b)"; show b wait --timeout 2s; show b orphans; show b abandon --former
if [ $CONTROL = 0 ]; then
  for p in a b; do want "$p: the orphans, and what shows" "$(k $p orphans | jq -r '.orphans[].key' | sort | xargs), $(values $p pin) $(values $p secret)" "pin secret, old gone"; done
  k b orphans --keep >/dev/null || die keep; rounds 2 b $NEW a
fi
for p in a b; do echo "$p reads pin: $(val $p pin)"; want "$p: secret" "$(values $p secret)" ""; want "$p: pin" "$(values $p pin)" new; done
exit $BAD
