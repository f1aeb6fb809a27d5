#!/bin/bash
# A guardian change must not win with dead shares if their guardians said so before any yes. The second argument is the program of 0.6.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2"); H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "$OLD"; source "$H/../../../known-issues/faults/days.bash"
DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
mobile() { local all=; for h; do sleep 0.7 | on_day $DAY "$K" --home $h serve --metered --until-stdin-ends >/dev/null 2>&1 & all+=" $!"; done; wait $all; }
G="g1 g2 g3 g4 g5"; phone ann tablet laptop g6 new $G; found ann $G
for d in ann tablet laptop; do                                         # three devices, each with a note and a large value
  [ $d = ann ] || { add_device ann $d; rounds 3 ann $G $d; }
  k $d put note precious >/dev/null; head -c 3M /dev/urandom | k $d put video-$d >/dev/null; rounds 2 $d $G ann
done
head -c 100K /dev/urandom | k tablet put photo >/dev/null; rounds 2 tablet g3 g4 g5 ann   # g1 and g2 have no Wi-Fi from here
[ "$(state ann photo)" = acknowledged ] || exit 2
enlist ann g6; k ann guardians change --add g6 --remove g5 >/dev/null; wake ann
DAYS="1 2 3 4 5 6"
for DAY in $DAYS; do wake ann g3 g4 g5 g6; mobile g1 g2; done
relay_down 0; relay_down 1; K=$NEW; relay_up 0; relay_up 1;   # the upgrade
down() { [ -n "${CONTROL:-}" ] || relay_down $1; }; up() { [ -n "${CONTROL:-}" ] || relay_up $1; }   # the trigger: one relay is down, and then the other
down 0; wake g1 g2; up 0; down 1
for g in g3 g4 g5; do k $g approve "$(k $g requests | jq -r '.requests[0].id')" >/dev/null || exit 2; done
for _ in 1 2 3; do for g in g3 g4 g5 g6; do k $g sync --at-most 1s >/dev/null 2>&1; done; done
up 1; rounds 6 $G g6 ann
case $(k ann operations | jq -r ".operations[-1].state") in done) ;; refused) echo "ok   refused"; exit 0;; *) exit 2;; esac
R=$(ask new g1 ann); yes_to "$R" g1 g2 g6; rounds 8 g1 g2 g6 new
want "the recovered value" "$(val new note)" precious
exit $BAD
