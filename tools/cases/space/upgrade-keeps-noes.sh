#!/bin/bash
# Noes that guardians gave under 0.8.0 outlast the upgrade and later commits, until they say yes. Takes the program of 0.8.0 as $2.
OLD=$(realpath "$2"); NEW=$(realpath "$1"); [ -z "${CONTROL:-}" ] || OLD=$NEW
set -- "$OLD"; source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann bob $G
for o in ann bob; do found $o $G; k $o put note precious >/dev/null; start_deletion $o $G; done
export DAY=31; rounds 2 $G
for g in $G; do for id in $(k $g requests | jq -r '.requests[].id'); do k $g decline "$id" >/dev/null || exit 2; done; done
# Bob's guardians are upgraded in the epoch of their noes. Ann's are in the next, in which her new key has not consented.
k ann replace-key >/dev/null || exit 2; wake ann bob; rounds 3 $G; [ "$(k g1 status ann | jq .epoch)" = 2 ] || exit 2
export K=$NEW; for i in 0 1; do relay_down $i; relay_up $i; done
want "the answers before any wake" "$(k g1 requests | jq -r '.requests[].answer' | xargs)" "declined declined"
rm -r g2/data
for o in ann bob; do wake $o; k $o rotate >/dev/null || exit 2; done; rounds 7 ann bob $G
for o in ann bob; do
  want "$o's note" "$(fate $o note)" kept
  say_yes $o $G; want "and after their yeses" "$(fate $o note)" "that identity has been deleted"
done
exit $BAD
