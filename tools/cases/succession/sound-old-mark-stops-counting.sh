#!/bin/bash
# After an upgrade, a value that was deleted in a finished successor of 0.8.0 must not come back.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
K=$KINFOLD_080
two_devices; put a first 1; rounds 2 a $G b; head -c 1M /dev/urandom >film
put b secret gone; put b film --file film; rounds 2 b $G          # a has not heard of these
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW
[ $CONTROL = 1 ] || rm -rf b/data                                 # the trigger: b's one pass is in its stream 1
rounds 5 b $NEW a; wake b
[ "$(former a)$(former b)$(values a secret)" = "[false,false,0,0][false,false,0,0]gone" ] || die "not finished: $(former a) $(former b)"
k b delete secret >/dev/null; k b delete film >/dev/null; rounds 2 b $NEW a
for DAY in 8 16; do rounds 3 a b $NEW; done
for start in ${STARTS-20}; do DAY=$start
  show a compact; rounds 2 a b $NEW; say_yes a $NEW
  for d in 1 16 31 32 40 41; do DAY=$((start + d)); rounds 2 a b $NEW; say_yes a $NEW; done
done
rm -rf b/data; rounds 4 b $NEW a; wake b                           # b fetches both journals afresh, in the control too
echo "0.8.0: $(former a) $(former b), $(k a space | jq .used_bytes) bytes"
K=$NOW; rounds 2 a b $NEW
echo "today: $(former a) $(former b)"; show b wait --timeout 2s
out=$(k b abandon --former 2>&1) || { echo "$out"; show b succeed; }   # as the refusal advises
rounds 2 b $NEW a
want "the deleted secret" "$(state a secret)" not_found
exit $BAD
