#!/bin/bash
# A trial on a copy of a cell's folders deletes none of the original's objects. The original still does.
H=$(realpath "$(dirname "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/../imports/cell.bash"; source "$H/../buckets/warrants.bash"
EXTRA="settings.bucket.folder = \"$D/bucket\"" cell; use_cell; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
J=$(k ann status | jq -r .own.journal)
stop() { for i in 10 11 12; do relay_stop $i; done; }
start() { for i in 10 11 12; do relay_up $i "${1:-}"; done; whole; }
# The original and the copy take turns at the same addresses.
swap() { stop; for i in 10 11 12; do mv r$i r$i.next; mv r$i.other r$i; mv r$i.next r$i.other; done; start "${1:-}"; }
ban() { "$K" --quiet ban "$J" --config service.toml >/dev/null; }
stop; for i in 10 11 12; do cp -a r$i r$i.other; done; start
head -c 300000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; need "Ann's upload" "$(syncs ann 60s)" 0; await has 1 || exit 2
swap "$DAYS_RELAY"; [ -n "${CONTROL:-}" ] || { ban && await has_judged 10; } || exit 2
run_days 9
want "the original's object after the trial" "$(has 1 && echo kept)" kept
swap "$DAYS_RELAY"; ban && await all_condemned 0; run_days 8; await has 0
want "the objects once the original has banned the journal" "$(journals)" 0
exit $BAD
