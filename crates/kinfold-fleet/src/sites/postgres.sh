#!/bin/bash
# Stands in for `postgres` under Patroni, so that a primary that has crashed recovers as a standby.
#
# Patroni would recover it in single-user mode, which adds to its log. On an old disk that forks the log, and
# each standby that follows it then overwrites its own. docs/protocol/promotion.md has the rule.
PATH=$PATH:/usr/lib/postgresql/18/bin
[[ ${1:-} == --single && ${2:-} == -D ]] || exec postgres "$@"

# may_promote.py learns from this note whether the disk is old.
export PGDATA=$3 LC_ALL=C
checkpoint() { pg_controldata | sed -n "s/^Latest checkpoint's $1: *//p"; }
timeline=$(checkpoint TimeLineID)
pg_waldump --stats --path "$PGDATA/pg_wal" --timeline "$timeline" --start "$(checkpoint 'REDO location')" 2>/dev/null |
    sed -n "s/^WAL statistics between .* and \(.*\):/$timeline \1/p" >"$PGDATA/last_as_primary"
sync "$PGDATA/last_as_primary" "$PGDATA"
