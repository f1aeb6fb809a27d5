#!/bin/bash
# Phones that are upgraded at any step of a move must carry on with it. Takes the program of 0.6.0 or 0.7.0 as $2.
OLD=$(realpath "$2"); source "$(dirname "$0")/moves.bash"; NEW=$K
[ -z "${CONTROL:-}" ] || OLD=$NEW
head -c 3000000 /dev/urandom > photo
for step in asked left written half; do
  old=old-$step new=new-$step; K=$OLD
  phone $old $new; k $old create >/dev/null; k $old put photo --file photo >/dev/null; k $new move request >/dev/null || exit 2
  [ $step = asked ] || move_out $old $new $step.parcel || exit 2
  [ $step != half ] || ! head -c 1500000 $step.parcel | k $new move in - 2>/dev/null || exit 2
  K=$NEW
  case $step in asked | left) rm -f $step.parcel; move_out $old $new $step.parcel ;; esac
  [ "$(k $new move in $step.parcel | jq 'has("receipt")')" = false ] || hand_over $old $new
  want "$step: the phase" "$(k $new status | jq -r .own.phase)" draft
  want "$step: the photo" "$(val $new photo | cksum)" "$(cksum < photo)"
  want "$step: the old phone" "$(k $old status | jq -r .situation)" moved_out
done
exit $BAD
