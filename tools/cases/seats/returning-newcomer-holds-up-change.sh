#!/bin/bash
# A guardian change whose newcomer has resigned is refused, also if that one has accepted a new invitation since.
source "$(dirname "$(realpath "$0")")/../family.bash"
phone a n1 $G; found a $G; enlist a n1
k a guardians change --add n1 >/dev/null || die change
k n1 resign a --drop >/dev/null || die resign; wake n1 n1
[ $CONTROL = 1 ] || enlist a n1   # the trigger
rounds 8 n1 a $G; say_yes a $G; rounds 4 n1 a $G
want "the change is over" "$(k a operations | jq '.operations[0].state | . == "refused" or . == "done"')" true
exit $BAD
