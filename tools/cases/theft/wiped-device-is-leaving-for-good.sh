#!/bin/bash
# A device that has lost its data folder gets its data back, or can remove the thief, though a thief who is gone once queued its removal.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"
devices() { k "$1" status | jq -r '[.own.members[] | select(.role == "device").name] | sort | join(" ")'; }
seat() { add_device "$1" "$2"; rounds 4 "$1" $G "$2"; wake "$1" "$2"; [ "$(k "$2" status | jq -r .own.phase)" = active ] || exit 2; }
id() { k "$1" status | jq -r .phone; }
phone ann laptop tablet $G; found ann $G; seat ann laptop; seat ann tablet
k ann put note precious >/dev/null; rounds 2 ann $G laptop tablet
k tablet rotate >/dev/null                            # any operation that takes the epoch will do
wake tablet $G
[ -n "${CONTROL:-}" ] || k tablet devices remove "$(id ann)" >/dev/null || exit 2
T=$(id tablet); wake tablet                           # the thief's last wake
k laptop status >/dev/null; rm -rf laptop             # Ann has only her phone
rounds 4 $G; rm -rf ann/data                          # whose data folder is lost
rounds 4 ann $G
[ "$(devices ann)" = "ann laptop tablet" ] || [ "$(k ann status | jq -r .own.phase)" = catching_up ] || exit 2
show ann devices remove "$T"; rounds 8 ann $G
WIDE=900 show ann sync --at-most 10s
want "the note" "$(val ann note)" precious
want "the devices" "$(devices ann)" "ann laptop"
exit $BAD
