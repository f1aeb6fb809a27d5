#!/bin/bash
# An import keeps a service within 5/4 of total_bytes_max.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"; OLD=("${RELAYS[@]}")
head -c "$([ -n "${CONTROL:-}" ] && echo 1000000 || echo 30000000)" /dev/urandom >film; k ann put film --file film >/dev/null; wake ann
EXTRA='settings.limits.total_bytes_max = 10000000' cell; RELAYS=(--relay "$(cat r12/out)")
H=(h1 h2 h3 h4 h5); phone bob "${H[@]}"; found bob "${H[@]}"
relay_stop 0; op import r0 "${OLD[@]}" --json; sleep 2
held=$(held held_bytes); want "$held bytes are within 5/4 of 10 MB" $((held <= 12500000)) 1
wake() { for h; do syncs $h 1s >/dev/null; done; }
k bob rotate >/dev/null; rounds 4 bob h1 h2 h3; wake bob; want "the epoch of Bob, who was there before, after a rotation" "$(k bob status | jq .own.epoch)" 1
exit $BAD
