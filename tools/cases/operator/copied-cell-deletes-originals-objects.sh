#!/bin/bash
# A trial on a copy of a cell's files, with no `service renew`, deletes none of the original's objects. The original still does.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
EXTRA=$'[bucket]\nfolder = "../bucket"' service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
objects() { find bucket -path '*/objects/*' -type f ! -name '*#*' | wc -l; }
await() { for _ in $(seq 300); do "$@" && return; sleep 0.2; done; return 1; }
has_some() { [ "$(objects)" -gt 0 ]; }; has_none() { ! has_some; }; has_decided() { has_none || grep -q 'keeps objects' r8/log; }
J=$(k ann status | jq -r .own.journal)
relay_stop 9; await admin 0 postgres "create database ${DB}_copy template $DB owner kinfold" || exit 2; relay_up 9
head -c 300000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; need "Ann's upload" "$(syncs ann 60s)" 0; await has_some || exit 2
mkdir r8; sed "s|/$DB\"|/${DB}_copy\"|; s|^listen = .*|listen = \"127.0.0.1:$(port)\"|" rs/relay.toml >r8/relay.toml; relay_up 8
[ -n "${CONTROL:-}" ] || { "$K" --quiet ban "$J" --config r8/relay.toml >/dev/null && await has_decided; } || exit 2
relay_stop 8; admin 0 postgres "drop database ${DB}_copy with (force)"
want "the original's object after the trial" "$(has_some && echo kept)" kept
"$K" --quiet ban "$J" --config rs/relay.toml >/dev/null; await has_none
want "the objects once the original has banned the journal" "$(objects)" 0
exit $BAD
