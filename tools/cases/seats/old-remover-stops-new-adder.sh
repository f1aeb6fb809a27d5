#!/bin/bash
# A removal on a phone of 0.9.0 undoes an upgraded device's addition, which wins before that hears of it.
source "$(dirname "$(realpath "$0")")/../family.bash"
k() { local h=$1 p=$K; shift; [[ " $OLD " != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
tablets() { k "$1" status | jq '[.own.members[] | select(.name == "tablet")] | length'; }
OLD=a; [ $CONTROL = 0 ] || OLD=   # the trigger
two_devices; phone tablet; T=$(k tablet status | jq -r .phone)
add_device b tablet
k a devices remove "$T" >/dev/null || die remove
relay_down 1; wake a; relay_up 1; relay_down 0   # only relay 0 hears of the removal
rounds 5 b $G; relay_up 0                        # the addition wins through relay 1
rounds 8 b a $G
want "the tablet's seats" "$(tablets a)" 0
exit $BAD
