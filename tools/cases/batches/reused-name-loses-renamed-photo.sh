#!/bin/bash
# A photo that is renamed on a metered link must survive a recovery, though a note is then saved under its old name.
source "$(dirname "$0")/../family.bash"
phone ann new $G; found ann $G
head -c 300000 /dev/urandom >photo; put ann avatar --file photo; rounds 2 ann $G; wake ann
[ "$(state ann avatar)" = acknowledged ] || die "the photo is not acknowledged"
k ann rename avatar backup >/dev/null || die rename
[ $CONTROL = 1 ] || put ann avatar "none yet" --new                         # the trigger
put ann later note
"$K" --home ann serve --metered >/dev/null 2>&1 & SERVER=$!
for _ in $(seq 20); do wake $G; [ "$(state ann later)" = acknowledged ] && break; done
[ "$(state ann later) $(state ann backup)" = "acknowledged pending" ] || die "the note waits, or the photo does not"
kill $SERVER; wait $SERVER
yes_to "$(ask new g1 ann)" g1 g2 g3; rounds 5 $G new
[ "$(k new status | jq -r .own.phase)" = active ] || die "no recovery"
want "the photo's names" "$(k new list | jq '[.keys[] | select(.versions[].bytes == 300000)] | length')" 1
exit $BAD
