#!/bin/bash
# P108. `verify` exits with 4 on a chain whose `card_keys` were altered, or else prints what it prints for the true one.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; ID=$(k ann status | jq -r .own.identity); k ann chain > true.json
if [ -n "${CONTROL:-}" ]; then jq . true.json; else jq '.card_keys[0][1] = .card_keys[1][1]' true.json; fi > other.json
names() { "$K" --json verify $1 --identity "$ID" > out 2>/dev/null && jq -r '.devices[].name, .guardians[].name' out | xargs; }
TRUE=$(names true.json) || exit 2; GOT=$(names other.json) || { echo "ok   refused"; exit 0; }
want "the names" "$GOT" "$TRUE"
exit $BAD
