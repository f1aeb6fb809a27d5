#!/bin/bash
# A backup from before the upgrade must not name an identity that the phone had abandoned, nor refuse `create`.
# The second argument is the program of 0.6.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "$OLD"
G="g1 g2 g3 g4 g5"; phone $G ada tab; found ada $G; add_device ada tab; rounds 3 ada tab $G; wake tab
k ada devices remove tab >/dev/null; rounds 3 ada $G tab; k tab abandon >/dev/null || exit 2
relay_down 0; relay_down 1; export K=$NEW; relay_up 0; relay_up 1
[ -z "${CONTROL:-}" ] || k tab status >/dev/null || exit 2 # control: this release opens the home before the backup
mkdir restored; cp -a tab/data tab/phone.toml restored
want "the identity that it names" "$(k restored status | jq -r .situation.restored.identity)" null
k restored create >/dev/null; want "the exit code of create" $? 0
exit $BAD
