#!/bin/bash
# R14. A full phone with many parked writes must give them out after the upgrade, as it did before.
# The second argument is the program of 0.7.0.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "$OLD"
source "$H/../../../known-issues/faults/rot.bash"
mkdir ann; mount -t tmpfs -o size=12m tmpfs ann || exit 2
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; cd /; umount -l "$D/ann"; rm -rf "$D"' EXIT
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; k ann put pin old >/dev/null; rounds 2 ann $G
filler ann scan; mkdir notes; for i in $(seq 6000); do echo "note $i" > "notes/$i"; done; k ann import notes >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || rot ann scan
wake ann; cat /dev/zero > ann/fill 2>/dev/null
k ann export-stale before-upgrade >/dev/null || exit 2
export K=$NEW
want "an acknowledged value" "$(val ann pin)" old
k ann export-stale after-upgrade >/dev/null; want "export-stale exits with" $? 0
want "the same files as before" "$(diff -r before-upgrade after-upgrade | wc -l)" 0
exit $BAD
