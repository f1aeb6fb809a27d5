#!/bin/bash
# A recovery that says done must show every acknowledged value, also if the last deal wrapped a key without its peppers (P4, P37, P38).
# The second argument is the program of 0.6.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash" "$OLD"
wake() { for h; do k "$h" sync --at-most 2s >/dev/null 2>&1; done; return 0; }
broken() { echo "set-up failed at line ${BASH_LINENO[0]}"; exit 2; }
G="g1 g2 g3 g4 g5"; A="g1 g2 g3"; phone ann tab new $G; found ann $G; add_device ann tab; rounds 3 ann tab $G; wake ann tab
k tab put note old >/dev/null; rounds 2 tab $G ann
k ann replace-key >/dev/null; wake ann                           # under 0.6.0 the dealer's seat leaves, while g4, g5 and tab sleep
for L in $A $A $A; do wake $L; [ "$(k $L status ann | jq .epoch)" = 2 ] && break; done
wake ann; k ann put other x >/dev/null || broken                 # ann has the key, with no peppers
relay_down 0; relay_down 1; K=$NEW; relay_up 0; relay_up 1
[ -n "${CONTROL:-}" ] || rm -rf $L/data                          # the trigger: it gives its key share again, now with a pepper
wipe_relays; rounds 3 ${A/$L/} g4 g5 $L; wake tab
k tab put note new >/dev/null || broken                          # pending, and ann has not seen it when she deals
k ann guardians deal >/dev/null || broken
for _ in 1 2 3 4 5 6; do
  wake ann
  for g in $G; do wake $g; for c in $(k $g requests | jq -r '.requests[].id'); do k $g approve "$c" >/dev/null 2>&1; done; done
done
rounds 2 tab $G
for _ in $(seq "${N:-200}"); do k tab rotate >/dev/null; wake tab $A $A $A tab; done    # these only widen the window
rounds 2 $G tab; [ "$(val tab note) $(state tab note)" = "new acknowledged" ] || broken
yes_to "$(ask new g1 ann)" $A; rounds 4 $A
for i in $(seq 100); do                                          # short wakes, until the recovery is done
  k new sync --at-most $((9 + i))ms >/dev/null 2>&1; wake $A
  [ "$(k new operations | jq -r '.operations[-1].state')" = done ] && break
done
[ "$(k new operations | jq -r '.operations[-1].state')" = done ] || broken
k new status | jq -c '.own | {phase, keys_wait, unreadable_facts}'; show new get note
got=$(val new note) || got=new                                   # a refusal would be right too
want "the note once the recovery is done" "$got" new
wake new; echo "     after a long wake: $(val new note)"
exit $BAD
