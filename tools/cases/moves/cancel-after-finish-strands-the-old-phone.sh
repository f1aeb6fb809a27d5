#!/bin/bash
# Once an old phone has finished its move, its saves must not be lost because the new phone cancels and takes in another.
source "$(dirname "$0")/moves.bash"
finish() { k "$1" move finish "$(k new move in "$1.parcel" | jq -r .receipt)" | jq -er .key; }
phone ann tablet new; for h in ann tablet; do k $h create >/dev/null; k $h put note "only on $h" >/dev/null; done
move_out ann new ann.parcel && key=$(finish ann) && k new move cancel >/dev/null || exit 2
[ "${CONTROL:-}" = 1 ] || { move_out tablet new tablet.parcel && k new move unlock "$(finish tablet)"; }   # any step may be refused
k new move in ann.parcel; k new move unlock "$key"
want "the first phone's save" "$(val new note | head -c 100)" "only on ann"
exit $BAD
