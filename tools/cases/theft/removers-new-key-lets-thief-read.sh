#!/bin/bash
# A stolen device gets no save made after its removal was asked for, though the remover's new key wins that epoch while one relay is down.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"
phone ann tablet $G; found ann $G; add_device ann tablet; rounds 4 ann $G tablet
[ "$(k tablet status | jq -r .own.phase)" = active ] || exit 2
k ann replace-key >/dev/null || exit 2; wake ann g1 g2 g3
[ -n "${CONTROL:-}" ] || relay_down 1                 # the trigger
k ann devices remove "$(k tablet status | jq -r .phone)" >/dev/null || exit 2; wake ann
k ann put password new >/dev/null || exit 2; wake ann
rounds 3 $G                                           # the new key is committed
[ -n "${CONTROL:-}" ] || relay_up 1
rounds 2 $G tablet
[ "$(k tablet status | jq -r '[.own.epoch, .own.phase] | join(" ")')" = "2 active" ] || exit 2
want "the thief reads the later save" "$([ "$(val tablet password)" = new ] && echo yes || echo no)" no
exit $BAD
