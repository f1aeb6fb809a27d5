#!/bin/bash
# A guardian change whose newcomer has resigned is refused, also if the newcomer woke before the change had left the owner's phone (P34).
source "$(dirname "$(realpath "$0")")/../../../tools/cases/family.bash"
phone a n1 $G; found a $G; enlist a n1
k a guardians change --add n1 >/dev/null || die change
[ $CONTROL = 1 ] && wake a                             # the trigger: the newcomer wakes first
k n1 resign a --drop >/dev/null || die resign
rounds 8 n1 a $G
want "the change" "$(k a operations | jq -r '.operations[-1].state')" refused
exit $BAD
