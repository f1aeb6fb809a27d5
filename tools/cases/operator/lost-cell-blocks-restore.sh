#!/usr/bin/env bash
# After one of two cells is lost for good, `restore` puts the backup into the cell that is left.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"; source "$F/days.bash"; source "$F/lists.bash"; source "$F/../../tools/cases/operator/service.bash"
service 2; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"; op backup all.backup || exit 2; relay_stop 9
admin 1 postgres "drop database $DB with (force)"; sed -i '/cells.cell1/,$d' rs/relay.toml
# The control wipes the sound cell too.
[ -z "${CONTROL:-}" ] || { admin 0 postgres "drop database $DB with (force)"; admin 0 postgres "create database $DB owner kinfold"; }
op restore all.backup --lost cell1; want "restore's exit code" $? 0
[ $BAD = 0 ] || for c in init balance "move 512-1023 --to cell0" "backup second.backup"; do echo "     $c: $(op $c 2>&1)"; done
want "unserved partitions" "$(op status --json | jq .unserved_partitions)" 0
exit $BAD
