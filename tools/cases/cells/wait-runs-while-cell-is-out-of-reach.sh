#!/bin/bash
# A recovery's wait stands still while the one relay that runs has no twin, and the owner hears only busy.
H=$(realpath "$(dirname "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/../imports/cell.bash"
cell; use_cell; G=(g1 g2 g3 g4 g5); phone ann thief "${G[@]}"
k ann create >/dev/null; for g in "${G[@]}"; do enlist ann $g; done; k ann found --recovery-wait 30s >/dev/null || exit 2; rounds 3 ann "${G[@]}"
r=$(ask thief g1 ann); wake thief g1 g2 g3; yes_to "$r" g1 g2 g3; rounds 2 g1 g2 g3
# The control stops all three.
AWAY="11 12 ${CONTROL:+10}"; for i in $AWAY; do relay_down $i; done
end=$((SECONDS + 35)); sleep 2; while [ $SECONDS -lt $end ]; do need "Ann's sync amid the outage" "$(syncs ann 3s)" 5; sleep 2; done
need "requests that Ann has seen" "$(k ann requests | grep -c "$(jq -r .code <<<"$r")")" 0
for i in $AWAY; do relay_up $i; done; whole
began=$SECONDS; for _ in 1 2 3 4 5; do for h in g1 g2 g3 thief; do syncs $h 1s >/dev/null; done; done; [ $((SECONDS - began)) -lt 22 ] || exit 2
syncs ann 3s >/dev/null; want "Ann's epoch, after $((SECONDS - began)) s in which she could have seen the request" "$(k ann status | jq .own.epoch)" 0
exit $BAD
