#!/bin/bash
# A mailbox of the home that was empty at a server's first look-up counts again once it is refilled.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"; G="g1 g2 g3 g4 g5"
phone a $G; found a $G; S=$(k a status); J=$(jq -r '[..|.journal?|strings][0]' <<<"$S"); I=$(jq -r '[..|.identity?|strings][0]' <<<"$S")
keys() { "$K" --json keys $J $I "${RELAYS[@]}" "$@" 2>&1; }
rounds 2 a $G; keys >o || { cat o; echo "${S:0:600}"; exit 2; }
[ "${CONTROL:-}" = 1 ] && keys --state s >/dev/null
relay_down 1; rm -rf r1/data; relay_up 1; sleep 2
keys --state s >o; [ -s s ] || { cat o; exit 2; }
rounds 2 a $G; wake a
"$K" keys $J $I "${RELAYS[@]}" --state s >/dev/null 2>doubts; want "the look-up with that state" $? 0
want "its doubts" "$(cat doubts)" ""; exit $BAD
