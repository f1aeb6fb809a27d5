#!/bin/bash
# An addition goes ahead if its device had heard that a phone of 0.9.0 found no seat to remove, also on an older data folder.
source "$(dirname "$(realpath "$0")")/../family.bash"
k() { local h=$1 p=$K; shift; [ "$h" != a ] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
two_devices; phone tablet; cp -a b/data older
[ $CONTROL = 1 ] || k a devices remove "$(k tablet status | jq -r .phone)" >/dev/null || die remove   # the trigger
wake a b; add_device b tablet; rm -rf b/data; mv older b/data
rounds 6 b a $G
want "the tablet's seats" "$(k a status | jq '[.own.members[] | select(.name == "tablet")] | length')" 1
exit $BAD
