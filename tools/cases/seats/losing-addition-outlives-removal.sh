#!/bin/bash
# A stolen phone whose removal was taken is no device in the end, though its addition first loses to a rotation.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
G="g1 g2 g3 g4 g5"; phone ann laptop tablet $G; found ann $G; add_device ann laptop; rounds 5 ann $G laptop
[ "${CONTROL:-0}" = 1 ] || { k ann rotate >/dev/null || exit 2; wake ann g1 g2 g3; }   # the trigger: another operation is under way
add_device laptop tablet; wake laptop ann
k ann devices remove "$(k tablet status | jq -r .phone)" >/dev/null || exit 2   # the tablet has been stolen
rounds 8 ann laptop $G
k ann put later secret >/dev/null || exit 2; rounds 2 ann $G; for _ in 1 2; do k tablet sync --at-most 2s >/dev/null 2>&1; done
for p in ann laptop; do k $p operations | jq -c --arg p $p '.operations[] | [$p, .operation, .state, .why]'; done
got=$(val tablet later); echo "the thief reads a later save: $got"; [ "$got" != secret ]
