#!/bin/bash
# A trial on a block-level copy of a service that was once restored deletes no object, if the original has written one since.
H=$(realpath "$(dirname "$0")"); source "$H/../../faults/json.bash"; source "$H/../../../tools/cases/operator/service.bash"
EXTRA=$'[bucket]\nfolder = "../bucket"'; service 1; serve
if [ -z "${CONTROL:-}" ]; then op backup backup >/dev/null && op restore backup >/dev/null || exit 2; fi
"$K" relay --config rs/relay.toml --mark-bucket >/dev/null || exit 2
G=(g1 g2 g3 g4 g5); phone ann bob "${G[@]}"; found ann "${G[@]}"; found bob "${G[@]}"; J=$(k ann status | jq -r .own.journal)
objects() { find bucket -path '*/objects/*' -type f ! -name '*#*' -printf '%h\n' | sort -u; }; has() { [ "$(objects | wc -l)" = $1 ]; }
await() { for _ in $(seq 150); do "$@" && return; sleep 0.2; done; return 1; }
upload() { head -c 100000 /dev/urandom >photo; k $1 put photo --file photo >/dev/null; need "an upload" "$(syncs $1 20s)" 0; await has $2 || exit 2; }
has_decided() { [ ! -f "$ANNS" ] || grep -q 'keeps objects' r8/log; }
upload ann 1; ANNS=$(find "$(objects)" -type f | head -1); sleep 2
relay_stop 9; await admin 0 postgres "create database ${DB}_copy template $DB owner kinfold" || exit 2; relay_up 9
upload bob 2
mkdir r8; sed "s|/$DB\"|/${DB}_copy\"|; s|^listen = .*|listen = \"127.0.0.1:$(port)\"|" rs/relay.toml >r8/relay.toml; relay_up 8
"$K" --quiet ban "$J" --config r8/relay.toml >/dev/null && await has_decided || exit 2
relay_stop 8; admin 0 postgres "drop database ${DB}_copy with (force)"
want "the original's object after the trial" "$([ -f "$ANNS" ] && echo kept)" kept
exit $BAD
