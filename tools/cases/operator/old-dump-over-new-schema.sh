#!/bin/bash
# A dump from before the upgrade that is put back with pg_restore --clean can be renewed and served.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
NEW=$K; [ -n "${CONTROL:-}" ] || K=$KINFOLD_080; service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
url="postgresql://kinfold@$(copy_of 0 a),$(copy_of 0 b),$(copy_of 0 c)/$DB?target_session_attrs=primary"; PGPASSWORD=$(cat "$SITES/relay-0/database.password"); export PGPASSWORD
pg_dump -Fc -f dump "$url" || exit 2; relay_stop 9; K=$NEW; relay_up 9; relay_stop 9
pg_restore --clean --if-exists -d "$url" dump 2>&1 | grep error | cut -c1-170
timeout 70 "$K" service renew --config rs/relay.toml; want "renew" $? 0
exit $BAD
