#!/bin/bash
# An upgraded guardian does not take its own app's relay for its ward's, though an earlier release has kept the journal there.
# The second argument is the program of 0.7.0, 0.6.0 or 0.5.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "$OLD"
source "$H/../../../known-issues/faults/days.bash"; source "$H/../../../known-issues/faults/lists.bash"
G="g1 g2 g3 g4 g5"; new_relay 2; phone ann g4 g5
for g in g1 g2 g3; do k $g init $g --relay "$(contact 2)" >/dev/null; done
found ann $G
# The update also changes the relay of g4, whose vault names none of its ward's.
sed -zi "s|relays = \[[^]]*\]|relays = [\"$(contact 2)\"]|" g4/phone.toml
for i in 0 1 2; do kill "${RPID[$i]}"; wait "${RPID[$i]}"; done; export K=$NEW; for i in 0 1 2; do relay_up $i; done
k ann put note new >/dev/null; wake ann
[ -z "${CONTROL:-}" ] || { want "g1 with its ward's relays" "$(k g1 sync | jq .caught_up)" true; exit $BAD; }
relay_down 0; relay_down 1; wake g1 g2 g3
k g1 sync --at-most 8s >/dev/null 2>&1; want "the exit code of a sync without the ward's relays" $? 5
said=$(k g4 sync)
[ $? = 5 ] || want "the level and the missed mailboxes of a guess" "$(jq -c '[.level, .excused | length]' <<<"$said")" "[0,1]"
exit $BAD
