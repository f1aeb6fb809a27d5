#!/bin/bash
# A tablet on a metered link must show a renamed photo under one of its names, though its old name is used again.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; CONTROL=${CONTROL:-0}
die() { echo "SET-UP FAILED: $*"; exit 2; }
phone a b $G; found a $G; add_device a b; rounds 4 a b $G; wake a b
head -c 300000 /dev/urandom > photo; k a put avatar --file photo >/dev/null || die put; rounds 2 a $G b; wake a
[ "$(state b avatar)" = acknowledged ] || die "the photo is not acknowledged"
k a rename avatar backup >/dev/null || die rename; rounds 2 a $G; wake a
[ "$(state a backup)" = acknowledged ] || die "the rename is not acknowledged"
[ $CONTROL = 1 ] || k a put avatar "none yet" --new >/dev/null || die put     # the trigger
k a put later note >/dev/null || die put; rounds 2 a $G
"$K" --home b serve --metered >/dev/null 2>&1 &
for _ in $(seq 500); do [ -S b/run/serve.sock ] && [ "$(state b later)" = acknowledged ] && break; sleep 0.05; done
[ "$(state b later)" = acknowledged ] || die "the tablet lacks the later note"
for scope in "" --settled; do
  listing=$(k b list $scope) || continue
  want "the photo's names in list $scope" "$(jq '[.keys[] | select(any(.versions[]; .bytes == 300000))] | length' <<<"$listing")" 1
done
exit $BAD
