#!/bin/bash
# A look-up must not vouch for a removed device's key on the word of relays that are not the journal's home.
source "$(dirname "$0")/../family.bash"
two_devices; new_relay 2 3
IDS=$(k a status | jq -r '.own | "\(.journal) \(.identity)"')
update_app g5 2 3; rounds 2 g5                  # the app's next version lists other relays. g5 has it first, and wakes
[ $CONTROL = 1 ] && update_app a 2 3
ASKED=$(date +%s); k a devices remove b >/dev/null || die remove; rounds 4 a g1 g2 g3 g4; rounds 2 a
[ "$(k a operations | jq -r '.operations[-1].state')" = "done" ] || die "not removed"
for i in 0 1 2 3; do relay_down $i; done; two_days_later; for i in 0 1 2 3; do relay_up $i; done
rounds 2 b g1 g2 g3 g4
look() { app "$@"; "$K" keys $IDS "${RELAYS[@]}" 2>/dev/null | jq -c '.keys |= length'; }
HOME_SAYS=$(look 0 1); echo "old list: $HOME_SAYS"
want "the home dates one key after the removal" "$(jq ".keys == 1 and .as_of > $ASKED" <<<"$HOME_SAYS")" true
OUT=$(look 2 3); echo "new list: $OUT"
# The new relays have only g5's word, which dates nothing.
[ $CONTROL = 1 ] && EXPECTED='.keys == 1' || EXPECTED='.keys == 2 and .as_of == null'
want "$EXPECTED" "$(jq "$EXPECTED" <<<"${OUT:-null}")" true; exit $BAD
