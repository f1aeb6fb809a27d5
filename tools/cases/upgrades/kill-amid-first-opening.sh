#!/bin/bash
# A kill amid the first opening of a home of 0.5.0 costs no seat, no pending save and no open operation. Needs strace.
NOW=$(realpath "$1"); set -- "$2"
source "$(dirname "$(realpath "$0")")/../family.bash"
two_devices; put a acked one; rounds 2 a $G; wake a
k a rotate >/dev/null || die rotate; wake a g1 g2; put a pending two; K=$NOW
for i in 0 1; do relay_down $i; relay_up $i; done
# These are the syncs of the new store, and of the vault's halves in the old format and the new.
for kill in a:9 b:8 g1:7 g2:10 g3:11 g4:4 g5:15; do
  [ $CONTROL = 0 ] || break
  (strace -fqq -o /dev/null -e trace=fdatasync -e inject=fdatasync:signal=KILL:when=${kill#*:} "$K" --home ${kill%:*} status; exit $?) >/dev/null 2>&1
  [ $? = 137 ] || die "$kill has outlived its opening"
done
rounds 4 a $G b; wake a
want "the owner" "$(k a status | jq -c '.own | [.phase, .epoch, .pending_facts]')" '["active",2,0]'
want "her saves" "$(state b acked) $(state b pending)" "acknowledged acknowledged"
want "her health" "$(k a health | jq -c '[.recoverable, [.guardians[].trouble // empty]]')" '[true,[]]'
exit $BAD
