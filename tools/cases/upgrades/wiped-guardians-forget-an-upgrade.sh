#!/bin/bash
# A phone of 0.9.0 that recovers an identity from 0.9.0 must not show a deleted photo, also if a quorum of guardians is wiped meanwhile.
source "$(dirname "$(realpath "$0")")/../family.bash"
OLD=" ann late "
k() { local h=$1 p=$K; shift; [[ $OLD != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
keys() { k late list 2>/dev/null | jq -r '.keys[]?.key' | xargs; }
phone ann late $G; found ann $G; OLD=" late "; rounds 2 ann $G
head -c 300000 /dev/urandom >photo; put ann photo --file photo; rounds 2 ann $G
k ann delete photo >/dev/null || die delete; put ann note text; rounds 2 ann $G
yes_to "$(ask late g1 ann)" g1 g2 g3; rounds 4 late $G
[ $CONTROL = 1 ] || rm -r g1/data g2/data g3/data                           # the trigger
rounds 4 $G late
want "what the old phone shows" "$(keys)" ""
OLD=; rounds 3 late $G; wake late
want "and after its upgrade" "$(keys)" note
exit $BAD
