#!/bin/bash
# A removal commits at once while the home is down, and no look-up there has an `as_of` after it.
source "$(dirname "$0")/../family.bash"
new_relay 2; follow 0 1 2; sign 1 2; for i in 0 1 2; do relay_up $i; done
app 0; phone a b $G; rounds 2 a b $G; found a $G; add_device a b; rounds 4 a b $G
IDS=$(k a status | jq -r '.own | "\(.journal) \(.identity)"')
look() { "$K" keys $IDS --relay "$(contact 1)" --relay "$(contact 2)" --spare "$(contact 1)" 2>/dev/null; }
look | jq -e '.as_of and (.keys | length == 2)' >/dev/null || die "$(look)"
[ $CONTROL = 1 ] || { relay_down 1; relay_down 2; }
ASKED=$(date +%s); k a devices remove b >/dev/null || die remove
for _ in 1 2 3 4 5; do for p in a g1 g2 g3; do k $p sync --at-most 2s >/dev/null 2>&1; done; done
want "the removal" "$(k a operations | jq -r '.operations[-1].state')" "done"
# Two days later new words are due, and the two guardians who have missed the removal give theirs.
relay_down 0; relay_down 1; relay_down 2; two_days_later
relay_up 1; relay_up 2; for p in b g4 g5; do k $p sync --at-most 3s >/dev/null 2>&1; done
[ $CONTROL = 1 ] && EXPECTED='(.keys | length == 1)' || EXPECTED="(.keys | length == 2) and .as_of and .as_of <= $ASKED"
want "$EXPECTED" "$(look | jq "$EXPECTED")" true; exit $BAD
