#!/bin/bash
# A second trial on a block-level copy spares what the original has written since, though that has run --mark-bucket after the first.
H=$(realpath "$(dirname "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/service.bash"; source "$H/../buckets/warrants.bash"
export EXTRA=$'[bucket]\nfolder = "../bucket"'; service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
J=$(k ann status | jq -r .own.journal)
relay_stop 9; await admin 0 postgres "create database ${DB}_copy template $DB owner kinfold" || exit 2; relay_up 9
head -c 100000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; need "Ann's upload" "$(syncs ann 60s)" 0; await has 1 || exit 2
mkdir r8; sed "s|/$DB\"|/${DB}_copy\"|; s|^listen = .*|listen = \"127.0.0.1:$(port)\"|" rs/relay.toml >r8/relay.toml; relay_up 8; sleep 2; relay_stop 8
# docs/bucket.md: "After a trial, run it on the original".
[ -n "${CONTROL:-}" ] || "$K" relay --config rs/relay.toml --mark-bucket >/dev/null || exit 2
relay_stop 9; relay_up 8 "$DAYS_RELAY"; "$K" --quiet ban "$J" --config r8/relay.toml >/dev/null || exit 2
await all_condemned 0 || has 0 || exit 2
run_days 5; relay_up 9; await all_condemned 1; run_days 5
relay_stop 8; admin 0 postgres "drop database ${DB}_copy with (force)"
want "the original's object after the trial" "$(has 1 && echo kept)" kept; want "a guardian's sync" "$(syncs g1 8s)" 0
exit $BAD
