#!/bin/bash
# A save that a `backup` has reported as written must stay in that file, though an earlier `backup` ends later.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
CONTROL=${CONTROL:-0}
die() { echo "SET-UP FAILED: $*"; exit 2; }
phone a new; k a create >/dev/null; mkdir cloud
head -c 60000000 /dev/urandom > film; k a put film --file film >/dev/null || die put
KEY=$(k a backup cloud/draft | jq -r .key) || die backup
"$K" --home a serve >/dev/null 2>&1 &
for _ in $(seq 500); do [ -S a/run/serve.sock ] && break; sleep 0.02; done
# The first backup is only held so that it surely ends last. Any slow disk does the same.
"$K" --home a --json --quiet backup cloud/draft "$KEY" > first 2>&1 & B=$!
until readlink /proc/$B/fd/* | grep -q "cloud/\(#\|.*partial\)"; do kill -0 $B 2>/dev/null || die "the backup was too quick"; done
kill -STOP $B; [ -s first ] && die "the backup was too quick"
[ $CONTROL = 1 ] && { kill -CONT $B; wait $B; }                               # the trigger is that it is still at work
k a put will "all to Ben" >/dev/null || die put
k a backup cloud/draft "$KEY" > second 2>&1; code=$?
[ $CONTROL = 1 ] || { kill -CONT $B; wait $B; }
echo "     the earlier backup exited with $?: $(cat first)"; echo "     the later one exited with $code: $(cat second)"
[ $code = 0 ] || exit 0
k new restore cloud/draft "$KEY" >/dev/null || die restore
want "the will, restored" "$(val new will)" "all to Ben"
exit $BAD
