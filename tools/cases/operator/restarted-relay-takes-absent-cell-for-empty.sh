#!/bin/bash
# A service keeps to total_bytes_max, though a relay starts while one of two cells is out of reach.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
EXTRA=$'[limits]\ntotal_bytes_max = 50000000'; service 2; serve; G=(g1 g2 g3 g4 g5); phone ann bob "${G[@]}"; found ann "${G[@]}"; found bob "${G[@]}"
place() { op move $((0x$(k $1 pass | jq -r .journal | cut -c1-3) / 4)) --to $2 >/dev/null 2>&1 || exit 2; }; place ann cell1; place bob cell0; sleep 2
head -c 45000000 /dev/urandom >film; k ann put film --file film >/dev/null; need "Ann's upload" "$(syncs ann 30s)" 0
relay_stop 9; [ -n "${CONTROL:-}" ] || admin 1 postgres "alter database $DB connection limit 0"; relay_up 9; sleep 2
k bob put film --file film >/dev/null; echo "     Bob's sync: $(syncs bob 20s)"
admin 1 postgres "alter database $DB connection limit -1"; sleep 2
held=$(($(op status | sed -n 's/.*, bytes \([0-9]*\),.*/\1+/p' | tr -d '\n')0)); echo "     the cells hold $held bytes"
want "whether that is within 5/4 of the limit" $((held <= 62500000)) 1
exit $BAD
