#!/bin/bash
# A copy of a cell that may delete every object spares those of an original that runs once a week.
H=$(realpath "$(dirname "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/../imports/cell.bash"; source "$H/../buckets/warrants.bash"
EXTRA="settings.bucket.folder = \"$D/bucket\"" cell; use_cell; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
J=$(k ann status | jq -r .own.journal)
stop() { for i in 10 11 12; do relay_stop $i; done; }
start() { for i in 10 11 12; do relay_up $i "$DAYS_RELAY"; done; whole; }
# The original and the copy take turns at the same addresses.
swap() { stop; for i in 10 11 12; do mv r$i r$i.next; mv r$i.other r$i; mv r$i.next r$i.other; done; start; }
head -c 300000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; need "Ann's upload" "$(syncs ann 60s)" 0; await has 1 || exit 2
stop; for i in 10 11 12; do cp -a r$i r$i.other; done; swap
# Unlike a block-level copy, this one has other disks. Giving it the bucket lets it delete as much.
"$K" relay --config r10/relay.toml --mark-bucket >/dev/null && "$K" --quiet ban "$J" --config service.toml >/dev/null || exit 2
await all_condemned 0 || exit 2
run_days 5
swap; await all_condemned 1; swap
run_days 5
want "journals with objects after the trial's ten days" "$(journals)" 1
exit $BAD
