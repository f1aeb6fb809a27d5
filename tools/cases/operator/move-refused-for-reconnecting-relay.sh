#!/bin/bash
# A move waits for a relay that is connecting to the new cell again, and does not blame its settings.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
service 2; PGPASSWORD=$(cat "$SITES/relay-0/database.password"); export PGPASSWORD
as_relay() { PGAPPNAME='kinfold relay late' psql -qAtX -c "select pg_sleep($2)" \
  "postgresql://kinfold@$(copy_of $1 a),$(copy_of $1 b),$(copy_of $1 c)/$DB?target_session_attrs=primary"; }
as_relay 0 14 & first=$!
{ [ -n "${CONTROL:-}" ] || sleep 6; as_relay 1 10; } & second=$!
sleep 2; op move 0 --to cell1 --quiet; want "the move" $? 0
wait $first $second || exit 2
exit $BAD
