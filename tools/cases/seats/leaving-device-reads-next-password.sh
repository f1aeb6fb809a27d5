#!/bin/bash
# A stolen device, even one of 0.9.0, does not read what the owner saves after she has asked for its removal.
source "$(dirname "$(realpath "$0")")/../family.bash"
k() { local h=$1 p=$K; shift; [ "$h" != b ] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
two_devices; head -c 1500000 /dev/urandom >photo
[ $CONTROL = 1 ] || k a devices remove b >/dev/null || die remove   # the trigger
put a password new; put a photo --file photo
wake a b g1 b g2 b g3 b a b
want "the password, on Ann's phone" "$(state a password)" acknowledged
for key in password photo; do
  want "the $key, on the other device" "$(state b $key)" "$([ $CONTROL = 1 ] && echo acknowledged || echo not_found)"
done
rounds 3 $G a
want "her operations" "$(k a operations | jq -r '[.operations[].state] | unique | join(" ")')" "done"
exit $BAD
