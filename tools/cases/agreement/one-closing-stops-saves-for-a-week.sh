#!/bin/bash
# While the home is down, saves are acknowledged through a spare, also if a replace-key is open.
source "$(dirname "$0")/../family.bash"
new_relay 2; follow 0 1 2; sign 1 2; for i in 0 1 2; do relay_up $i; done
app 0; phone a $G; rounds 2 a $G; found a $G; rounds 2 a $G
short() { for _ in $(seq $1); do for p in a $G; do k $p sync --at-most 2s >/dev/null 2>&1; done; done; }
DAY=8; wake a g1 g2 g3 g4; [ $CONTROL = 0 ] || wake g5               # the trigger: g5 has slept for a week
for i in 1 2; do relay_down $i; relay_up $i; done                    # the relays' clocks have not moved, so this has them ask for new words
wake a g1 g2 g3 g4; [ $CONTROL = 0 ] || wake g5
relay_down 1; relay_down 2
k a replace-key >/dev/null || die replace-key; short 3
put a note hello; short 3; echo "     day 8: $(state a note), $(k a operations | jq -c '.operations[-1] | [.state, .why]')"
DAY=13; short 3; want "the note after five days" "$(state a note)" acknowledged
[ $BAD = 0 ] || { show a wait --timeout 2s; DAY=16; short 4; echo "     day $DAY: $(state a note)"; }
exit $BAD
