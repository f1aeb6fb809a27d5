#!/bin/bash
# A home that was restored without its vault must still say so, and refuse `create`, after a move to it is cancelled.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; k ann put note hello >/dev/null; rounds 2 ann $G
cp -a ann new; rm -rf new/vault
[ "$(k new status | jq -c '.situation | has("restored")')" = true ] || exit 2
move_out ann new parcel || exit 2
[ -n "${CONTROL:-}" ] || k new move in parcel >/dev/null || exit 2
k new move cancel >/dev/null; k ann move cancel >/dev/null
want "the situation" "$(k new status | jq -r '.situation | if type == "object" then keys[0] else . end')" restored
k new create >/dev/null 2>&1; want "the exit code of create" $? 4
exit $BAD
