#!/bin/bash
# A look-up must not vouch for a removed device's key on the word of relays that are not the journal's home.
source "$(dirname "$0")/../family.bash"
two_devices; new_relay 2 3
IDS=$(k a status | jq -r '.own | "\(.journal) \(.identity)"')
update_app g5 2 3; rounds 2 g5                  # the app's next version lists other relays. g5 has it first, and wakes
[ $CONTROL = 1 ] && update_app a 2 3
ASKED=$(date +%s); k a devices remove b >/dev/null || die remove; rounds 4 a g1 g2 g3 g4; rounds 2 a
[ "$(k a operations | jq -r '.operations[-1].state')" = "done" ] || die "not removed"
look() { app "$@"; "$K" keys $IDS "${RELAYS[@]}" 2>/dev/null | jq -c '.keys |= length'; }
echo "old list: $(look 0 1)"; OUT=$(look 2 3); echo "new list: $OUT"
want "the removed key holds after the removal" "$(jq ".as_of > $ASKED and .keys == 2" <<<"${OUT:-null}")" false; exit $BAD
