#!/bin/bash
# If the new phone is lost amid a move, before or after `move in`, the old one must go on with its seat and a save that only it holds.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann first second third $G; found ann $G; k ann put note "only here" >/dev/null
if [ -z "${CONTROL:-}" ]; then
  move_out ann first parcel-1 || exit 2
  rm -rf first; show ann move cancel
  move_out ann second parcel-2 && k second move in parcel-2 >/dev/null || BAD=1
  rm -rf second; show ann move cancel
  want "the save on the old phone" "$(val ann note)" "only here"
fi
move_out ann third parcel-3 && k third move in parcel-3 >/dev/null && hand_over ann third || BAD=1
rm -rf ann; rounds 2 third $G; wake third
want "the save after the move" "$(val third note) $(state third note)" "only here acknowledged"
exit $BAD
