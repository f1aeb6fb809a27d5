#!/bin/bash
# A recovery's wait stands still while a half-upgraded service is down, though a relay of 0.8.0 answers first.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/../operator/service.bash"
service 1; serve; G=(g1 g2 g3 g4 g5); phone ann thief "${G[@]}"
k ann create >/dev/null; for g in "${G[@]}"; do enlist ann $g; done; k ann found --recovery-wait 30s >/dev/null || exit 2; rounds 3 ann "${G[@]}"
r=$(ask thief g1 ann); wake thief g1 g2 g3; yes_to "$r" g1 g2 g3; rounds 2 g1 g2 g3
relay_stop 9; sleep 35; need "Ann's sync amid the outage" "$(syncs ann 1s)" 5
relay_up 9 "$([ -n "${CONTROL:-}" ] && echo "$K" || echo "$KINFOLD_080")"; sleep 1; began=$SECONDS
for h in g1 g2 g3; do syncs $h 1s >/dev/null; done; relay_stop 9; relay_up 9; sleep 1
for _ in 1 2 3 4 5; do for h in g1 g2 g3 thief; do syncs $h 1s >/dev/null; done; done; [ $((SECONDS - began)) -lt 22 ] || exit 2
syncs ann 3s >/dev/null; want "Ann's epoch, after $((SECONDS - began)) s in which she could have seen the request" "$(k ann status | jq .own.epoch)" 0
exit $BAD
