#!/bin/bash
# The old phone's data folder lands on the new phone after `move request`. No vault is copied, so the move must keep the seats.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G; k ann put note v1 >/dev/null; rounds 2 ann $G; wake ann
Q=$(k new move request) || exit 2
[ -n "${CONTROL:-}" ] || { rm -rf new/data; cp -a ann/data new/data; }   # the backup of data/ is restored only now
k new status | jq -c .situation
k ann move out "$(jq -r .request <<<"$Q")" --code "$(jq -r .code <<<"$Q")" --parcel parcel >/dev/null || exit 2
"$K" --home new move in parcel; hand_over ann new; rounds 2 new $G
want "the new phone's phase" "$(k new status | jq -r .own.phase)" active
want "the note" "$(val new note)" v1
exit $BAD
