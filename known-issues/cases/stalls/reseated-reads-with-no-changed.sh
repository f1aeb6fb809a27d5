#!/bin/bash
# P95. When reads that were refused with `busy` work again on a phone that was removed and added again, `watch` must say `changed` or `missed`.
source "$(dirname "$(realpath "$0")")/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tab $G; found ann $G; add_device ann tab; rounds 6 ann $G tab
k ann put note hello >/dev/null; rounds 2 ann $G tab; [ "$(state tab note)" = acknowledged ] || exit 2
k ann devices remove tab >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || add_device ann tab                  # the tablet accepts before it has heard of its removal
for _ in $(seq 8); do wake ann $G tab; [ "$(k tab status | jq -r '.. | .phase? // empty' | head -1)" != removed ] || break; done
k tab status | jq -c '.. | .phase? // empty'
wake ann; add_device ann tab; rounds 6 ann $G                          # it says "removed", so it is invited once more
kill -STOP "${RPID[@]}"
"$K" --home tab --json watch >events 2>/dev/null &
until [ -s events ]; do sleep 0.1; done; sleep 1
[ "$(state tab note)" = busy ] || { echo "reads are not refused: $(state tab note)"; exit 2; }
before=$(wc -l <events); kill -CONT "${RPID[@]}"
for _ in $(seq 10); do [ "$(state tab note)" = busy ] || break; sleep 1; wake ann $G; done
[ "$(val tab note)" = hello ] || exit 2
sleep 3; tail -n +$((before + 1)) events | jq -c '[.event, .keys]'
want "told to read 'note' again" "$(tail -n +$((before + 1)) events | jq -s 'any(.event == "missed" or any(.keys[]?; .name == "note"))')" true
exit $BAD
