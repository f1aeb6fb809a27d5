#!/bin/bash
# A stolen phone whose removal was taken is no device in the end, though its cancelled addition is already with the relays.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
G="g1 g2 g3 g4 g5"; phone ann laptop tablet $G; found ann $G; add_device ann laptop; rounds 5 ann $G laptop
remove() { k ann devices remove "$(k tablet status | jq -r .phone)" >/dev/null || exit 2; }   # the tablet has been stolen
case ${CONTROL:+control} in
  control*) add_device ann tablet; wake ann; remove ;;
  *) add_device ann tablet; wake ann; remove; k ann operations cancel 2 >/dev/null || exit 2 ;;
esac
rounds 8 ann laptop $G
k ann put later secret >/dev/null || exit 2; rounds 2 ann $G; for _ in 1 2; do k tablet sync --at-most 2s >/dev/null 2>&1; done
k ann operations | jq -c '.operations[] | [.operation, .state, .why]'
got=$(val tablet later); echo "the thief reads a later save: $got"; [ "$got" != secret ]
