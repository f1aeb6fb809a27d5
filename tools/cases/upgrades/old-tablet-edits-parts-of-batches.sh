#!/bin/bash
# A tablet of 0.9.0 reads batches, pending or not, and edits parts of them. Both devices, and then a successor, show the same values.
source "$(dirname "$0")/../family.bash"
OLD=" b g1 g2 g4 "; [ "$CONTROL" = 0 ] || OLD=                          # the trigger
k() { local h=$1 p=$K; shift; [[ $OLD != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
sizes() { k "$1" list --long | jq -r '.keys[] | "\(.key):\([.versions[].bytes] | sort | join("+"))"' | xargs; }
both_show() { for h in a b; do want "$h's values" "$(sizes $h)" "$1"; done; }
apply() { k a apply "$@" >/dev/null || die apply; }
head -c 300000 /dev/urandom >photo
two_devices; put a draft x; put a sketch x; rounds 2 a $G b

apply --put album 1 --put caption 22 --put place 333 --delete draft; wake a b
both_show "album:1 caption:2 place:3 sketch:1"
put b caption 4444; k b delete place >/dev/null; put b draft 55555; wake b a
both_show "album:1 caption:4 draft:5 sketch:1"

put b album 666666; apply --put album 22 --file photo photo --put tag 1 --delete sketch; rounds 3 a b $G
both_show "album:2+6 caption:4 draft:5 photo:300000 tag:1"
put b album 333; put b tag 22; rounds 2 b $G a; wake b
LAST="album:3 caption:4 draft:5 photo:300000 tag:2"; both_show "$LAST"

k a succeed >/dev/null || die succeed; refound a; rounds 4 a $NEW; wake a
want "the successor's values" "$(sizes a)" "$LAST"
for key in album caption draft photo tag; do want "its $key" "$(state a $key)" acknowledged; done
exit $BAD
