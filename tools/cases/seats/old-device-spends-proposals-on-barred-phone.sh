#!/bin/bash
# A device of 0.9.0 that has tried four times to add a barred phone can still remove a stolen device, once it is upgraded.
source "$(dirname "$(realpath "$0")")/../family.bash"
k() { local h=$1 p=$K; shift; [[ " $OLD " != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
OLD="a tablet"; two_devices; phone tablet
k b devices remove "$(k tablet status | jq -r .phone)" >/dev/null || die remove; rounds 4 b $G; wake a
for _ in $(seq $((4 - CONTROL))); do                      # the trigger: the fourth try
  add_device a tablet; wake a; k a operations cancel "$(k a operations | jq '.operations[-1].operation')" >/dev/null || die cancel; wake a
done
OLD=; k a devices remove b >/dev/null || die remove; put a password new; rounds 6 a $G
want "the removal" "$(k a operations | jq -r '.operations[-1].state')" "done"
want "the next save" "$(state a password)" acknowledged
exit $BAD
