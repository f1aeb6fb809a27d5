#!/bin/bash
# A mailbox of the home that was empty at a server's first look-up counts again once it is refilled, and was seen level beside the other.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"; G="g1 g2 g3 g4 g5"
phone a $G; found a $G; S=$(k a status); J=$(jq -r '[..|.journal?|strings][0]' <<<"$S"); I=$(jq -r '[..|.identity?|strings][0]' <<<"$S")
keys() { "$K" --json keys $J $I "${RELAYS[@]}" "$@" 2>&1; }
keys >o || { cat o; echo "${S:0:600}"; exit 2; }
[ "${CONTROL:-}" = 1 ] && keys --state s >/dev/null
relay_down 1; rm -rf r1/data; relay_up 1; sleep 2
keys --state s >o || { cat o; exit 2; }
rounds 2 a $G; wake a
keys --state s >o; echo "both up, refilled: [$?] $(grep -o '"doubts.*' o)"
relay_down 0; keys >o || { cat o; exit 2; }
keys --state s >o; want "look-up with the state, relay 0 down (one without state succeeds)" $? 0; grep -o '"doubts.*' o; exit $BAD
