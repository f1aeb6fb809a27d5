#!/bin/bash
# After a removal through a spare, no look-up vouches for the removed key while that spare is silent.
source "$(dirname "$0")/../family.bash"
new_relay 2; follow 0 1 2; sign 1 2; for i in 0 1 2; do relay_up $i; done
app 0; phone a b g1 g2 g3 g4
[ $CONTROL = 1 ] || app 1 2                      # g5 has a newer app, which ships with the signed list's relays
phone g5; rounds 2 a b $G; found a $G; add_device a b; rounds 4 a b $G
IDS=$(k a status | jq -r '.own | "\(.journal) \(.identity)"')
look() { "$K" keys $IDS --relay "$(contact 1)" --relay "$(contact 2)" --spare "$(contact 0)" --spare "$(contact 1)" --spare "$(contact 2)" 2>doubts | jq -c '.keys |= length'; }
[ "$(look | jq .keys)" = 2 ] || die "$(look)"
relay_down 1; relay_down 2; ASKED=$(date +%s); k a devices remove b >/dev/null || die remove
for _ in 1 2 3 4 5; do for p in a g1 g2 g3; do k $p sync --at-most 2s >/dev/null 2>&1; done; done
[ "$(k a operations | jq -r '.operations[-1].state')" = "done" ] || die "not removed"
relay_down 0; two_days_later; relay_up 1; relay_up 2; echo "before g5 wakes: $(look)"
wake b g4 g5; OUT=$(look); echo "after: $OUT"; want "its doubts name the spare" "$(grep -c 'the spare' doubts)" 1
relay_up 0; echo "with the spare: $(look)"
want "the removed key is dated before the removal" "$(jq ".keys == 2 and .as_of and .as_of <= $ASKED" <<<"$OUT")" true; exit $BAD
