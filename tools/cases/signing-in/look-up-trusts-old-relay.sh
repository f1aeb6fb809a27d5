#!/bin/bash
# A look-up does not vouch on the word of a relay outside the home, though an earlier release has filled its mailbox.
# The second argument is the program of 0.7.0, 0.6.0 or 0.5.0.
LATEST=$(realpath "$1"); source "$(dirname "$0")/../family.bash" "$(realpath "$2")"
two_devices; new_relay 2; update_app g5 0 2; rounds 2 g5
for i in 0 1 2; do kill "${RPID[$i]}"; wait "${RPID[$i]}"; done; export K=$LATEST; for i in 0 1 2; do relay_up $i; done
IDS=$(k a status | jq -r '.own | "\(.journal) \(.identity)"')
ASKED=$(date +%s); k a devices remove b >/dev/null || die remove; rounds 4 a g1 g2 g3 g4; rounds 2 a
[ "$(k a operations | jq -r '.operations[-1].state')" = "done" ] || die "not removed"
if [ $CONTROL = 1 ]; then app 0 1; else app 2; fi
OUT=$("$K" keys $IDS "${RELAYS[@]}"); RC=$?; [ -n "$OUT" ] || die "the relay has no mailbox"
want "the removed key holds after the removal" "$(jq "(.keys | length == 2) and .as_of > $ASKED" <<<"$OUT")" false
want "it succeeds just if it has the removal" "$((RC == 0))" "$(jq '2 - (.keys | length)' <<<"$OUT")"; exit $BAD
