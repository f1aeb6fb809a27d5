#!/bin/bash
# A removal and a later addition of that phone, both asked for under 0.9.0, are done after an upgrade amid the addition.
source "$(dirname "$(realpath "$0")")/../family.bash"
k() { local h=$1 p=$K; shift; [[ " $OLD " != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
tablets() { k "$1" status | jq '[.own.members[] | select(.name == "tablet")] | length'; }
OLD="a tablet $G"; [ $CONTROL = 0 ] || OLD=   # the trigger
phone a tablet $G; found a $G; add_device a tablet; rounds 4 a $G tablet
k a devices remove tablet >/dev/null || die remove; add_device a tablet
for _ in 1 2 3 4 5 6; do wake a; [ "$(k a operations | jq -r '.operations[2].state')" = queued ] || break; wake $G; done
wake g1; OLD=; rounds 5 a $G
want "the operations" "$(k a operations | jq -r '[.operations[].state] | join(" ")')" "done done done"
want "the tablet's seats" "$(tablets a)" 1
exit $BAD
