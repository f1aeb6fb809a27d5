#!/bin/bash
# A trial on a block-level copy of a service that was once restored deletes no object.
H=$(realpath "$(dirname "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/service.bash"; source "$H/../buckets/warrants.bash"
export EXTRA=$'[bucket]\nfolder = "../bucket"'; service 1; serve
if [ -z "${CONTROL:-}" ]; then op backup backup >/dev/null && op restore backup >/dev/null || exit 2; fi
"$K" relay --config rs/relay.toml --mark-bucket >/dev/null || exit 2
G=(g1 g2 g3 g4 g5); phone ann bob "${G[@]}"; found ann "${G[@]}"; found bob "${G[@]}"; J=$(k ann status | jq -r .own.journal)
upload() { head -c 100000 /dev/urandom >photo; k $1 put photo --file photo >/dev/null; need "an upload" "$(syncs $1 20s)" 0; await has $2 || exit 2; }
upload ann 1; ANNS=$(find bucket -path '*/objects/*' -type f | head -1); sleep 2
relay_stop 9; await admin 0 postgres "create database ${DB}_copy template $DB owner kinfold" || exit 2; relay_up 9
upload bob 2
mkdir r8; sed "s|/$DB\"|/${DB}_copy\"|; s|^listen = .*|listen = \"127.0.0.1:$(port)\"|" rs/relay.toml >r8/relay.toml; relay_stop 9; relay_up 8 "$DAYS_RELAY"
"$K" --quiet ban "$J" --config r8/relay.toml >/dev/null && await all_condemned 1 || exit 2
run_days 5; relay_up 9; await all_condemned 2; run_days 5
relay_stop 8; admin 0 postgres "drop database ${DB}_copy with (force)"
want "the original's object after the trial" "$([ -f "$ANNS" ] && echo kept)" kept
exit $BAD
