#!/bin/bash
# An acknowledged photo that is renamed on a metered link must have one name, on the tablet and after a recovery.
source "$(dirname "$0")/../family.bash"
two_devices; phone new
head -c 2000000 /dev/urandom >photo; put a IMG_1.jpg --file photo; rounds 2 a $G b; wake a
[ "$(state a IMG_1.jpg)" = acknowledged ] || die "the photo is not acknowledged"
k a apply --file wedding.jpg photo --delete IMG_1.jpg --expect wedding.jpg none >/dev/null || die apply
put a later note
metered=--metered; name=IMG_1.jpg                                           # the trigger
[ $CONTROL = 1 ] && metered='' name=wedding.jpg
"$K" --home a serve $metered >/dev/null 2>&1 & SERVER=$!
for _ in $(seq 20); do wake $G; [ "$(state a later)" = acknowledged ] && break; done
[ $CONTROL = 1 ] && { rounds 2 $G; k a wait >/dev/null; }
[ "$(state a later)" = acknowledged ] || die "the later note is not acknowledged"
kill $SERVER; wait $SERVER
photos() { k "$1" list | jq -r '.keys[].key | select(endswith(".jpg"))' | xargs; }
rounds 2 $G b
want "the tablet's names" "$(photos b)" $name
yes_to "$(ask new g1 a)" g1 g2 g3; rounds 5 $G new
[ "$(k new status | jq -r .own.phase)" = active ] || die "no recovery"
want "the recovered names" "$(photos new)" $name
exit $BAD
