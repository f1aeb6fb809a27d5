#!/bin/bash
# Once an old phone has erased its keys for a receipt, a second phone's parcel for the same request must not end its seats and saves unasked.
source "$(dirname "$0")/moves.bash"
phone ann tablet new; for h in ann tablet; do k $h create >/dev/null; k $h put note "only on $h" >/dev/null; done
move_out ann new parcel1 && key1=$(k ann move finish "$(k new move in parcel1 | jq -r .receipt)" | jq -er .key) || exit 2
if [ -z "${CONTROL:-}" ]; then  # any step may be refused
  move_out tablet new parcel2 && k new move in parcel2 && hand_over tablet new
fi
show ann move cancel; [ "$(val new note)" != "only on tablet" ] || show new abandon; show new move in parcel1; show new move unlock "$key1"
want "the first phone's save" "$(val new note | head -c 100)" "only on ann"
exit $BAD
