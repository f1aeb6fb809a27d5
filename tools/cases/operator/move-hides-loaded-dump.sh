#!/bin/bash
# A partition that is moved out of a cell that was loaded from a dump, before any relay has seen that, is not current.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
FIRST_CELLS=1 service 2; serve
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet; J=$(k ann pass | jq -r .journal)
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
url="postgresql://kinfold@$(copy_of 0 a),$(copy_of 0 b),$(copy_of 0 c)/$DB?target_session_attrs=primary"; PASS=$(cat "$SITES/relay-0/database.password")
PGPASSWORD=$PASS pg_dump -Fc -f dump "$url" || exit 2
k ann put note new >/dev/null; rounds 2 ann "${G[@]}"; need "the later save" "$(state ann note)" acknowledged; relay_stop 9
admin 0 postgres "drop database $DB with (force)"; admin 0 postgres "create database $DB owner kinfold"; sleep 4; PGPASSWORD=$PASS pg_restore -d "$url" dump || exit 2
cell_settings 1 >>rs/relay.toml; op init >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || op move $((16#${J:0:4} >> 6)) --to cell1 --quiet >/dev/null || { echo "ok   the move refuses"; exit 0; }
relay_up 9; code=$(syncs tablet); cut -c1-200 sync.out; note=$(val tablet note)
want "sync exits with 0 and the note is old" "$([ $code = 0 ] && [ $note = old ] && echo yes || echo no)" no
exit $BAD
