#!/bin/bash
# A phone whose disk is full still shows and exports its pending saves. Needs root and unshare.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
source "$(dirname "$0")/../family.bash"
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; cd /; umount "$D/a"; rm -rf "$D"' EXIT
mkdir a; mount -t tmpfs -o size=4m tmpfs a || exit 2
phone a $G; found a $G; put a note 1; head -c 300000 /dev/urandom > photo; put a photo --file photo
fill() { [ "$CONTROL" = 1 ] || cat /dev/zero >> a/filler 2>/dev/null; }
fill; for i in $(seq 200); do k a put "note$i" "$i" >/dev/null 2>&1 || break; done; fill
want "get" "$(code a get note)" 0
want "guardians that status shows as proved" "$(k a guardians | jq '[.. | .proved_s? | numbers] | length >= 3')" true
want "status" "$(code a status)" 0
want "export" "$(code a export out)" 0
want "export-stale" "$(code a export-stale stale)" 0
exit $BAD
