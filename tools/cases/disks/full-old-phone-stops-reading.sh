#!/bin/bash
# A phone of 0.6.0 whose disk is full still gives its values after the upgrade, as it did before. Needs root and unshare.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m bash "$0" "$@"
NEW=$(realpath "$1"); OLD=$KINFOLD_060; [ -z "${CONTROL:-}" ] || OLD=$KINFOLD_070
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash" "$OLD"
mkdir ann; mount -t tmpfs -o size=12m tmpfs ann || exit 2
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; cd /; umount -l "$D/ann"; rm -rf "$D"' EXIT
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; k ann put pin 1234 >/dev/null; rounds 2 ann $G
[ -z "${PENDING:-}" ] || k ann put note pending >/dev/null
cat /dev/zero >ann/fill 2>/dev/null
[ "$(val ann pin)" = 1234 ] && k ann export before >/dev/null || exit 2
export K=$NEW
want "an acknowledged value" "$(val ann pin)" 1234
k ann list >/dev/null; want "list exits with" $? 0
k ann export after >/dev/null; want "export exits with" $? 0
exit $BAD
