#!/bin/bash
# A removal on the only upgraded phone stops an addition that a device of 0.9.0 has queued.
source "$(dirname "$(realpath "$0")")/../family.bash"
k() { local h=$1 p=$K; shift; [[ " $OLD " != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
tablets() { k "$1" status | jq '[.own.members[] | select(.name == "tablet")] | length'; }
OLD="b tablet $G"; [ $CONTROL = 0 ] || OLD=   # the trigger
two_devices; phone tablet; T=$(k tablet status | jq -r .phone)
add_device b tablet
k a devices remove "$T" >/dev/null || die remove; rounds 4 a $G
rounds 8 b a $G
want "the tablet's seats" "$(tablets a)" 0
want "the addition" "$(k b operations | jq -r '.operations[0].state')" refused
exit $BAD
