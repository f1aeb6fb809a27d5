#!/bin/bash
# A deletion that nobody opposes ends, though a replaced relay's machine is silent and wakes are short.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"; source "$F/days.bash"; source "$F/lists.bash"
new_relay 2; follow 0 1 2; sign 0 1; for i in 0 1 2; do relay_up $i; done; app 0 1
G="g1 g2 g3"; phone ann $G g4 g5; found ann $G g4 g5; k ann put note precious >/dev/null; rounds 2 ann $G
start_deletion ann $G; DAY=1; sign 1 2
if [ -n "${CONTROL:-}" ]; then relay_down 0; else kill -STOP ${RPID[0]}; fi # its machine is switched off. Control: it refuses calls
wake() { local p=(); for h; do k $h sync --at-most ${WAKE:-4s} >/dev/null 2>&1 & p+=($!); done; wait "${p[@]}"; }
DAY=2; wake $G; for DAY in 10 31 60 89; do rounds 3 $G; wake ann; [ "$(fate ann note)" = kept ] || break; done; show g1 sync --at-most 4s
want "the note on day $DAY" "$(fate ann note)" "that identity has been deleted"
exit $BAD
