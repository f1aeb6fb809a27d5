#!/bin/bash
# A trial on a copy of a cell's files, with no `service renew`, deletes none of the original's objects. The original still does.
H=$(realpath "$(dirname "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/service.bash"; source "$H/../buckets/warrants.bash"
EXTRA=$'[bucket]\nfolder = "../bucket"' service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
J=$(k ann status | jq -r .own.journal)
relay_stop 9; await admin 0 postgres "create database ${DB}_copy template $DB owner kinfold" || exit 2; relay_up 9
head -c 300000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; need "Ann's upload" "$(syncs ann 60s)" 0; await has 1 || exit 2
mkdir r8; sed "s|/$DB\"|/${DB}_copy\"|; s|^listen = .*|listen = \"127.0.0.1:$(port)\"|" rs/relay.toml >r8/relay.toml; relay_stop 9; relay_up 8 "$DAYS_RELAY"
[ -n "${CONTROL:-}" ] || { "$K" --quiet ban "$J" --config r8/relay.toml >/dev/null && await all_condemned 0; } || exit 2
run_days 5; relay_up 9; await all_condemned 1; run_days 5; relay_stop 9
relay_stop 8; admin 0 postgres "drop database ${DB}_copy with (force)"
want "the original's object after the trial" "$(has 1 && echo kept)" kept
relay_up 9 "$DAYS_RELAY"; "$K" --quiet ban "$J" --config rs/relay.toml >/dev/null; await all_condemned 0; run_days 9
want "the objects once the original has banned the journal" "$(journals)" 0
exit $BAD
