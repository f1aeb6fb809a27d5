#!/bin/bash
# What a stolen phone writes after its removal is done never settles, though a sleeper that saves nothing signs a base for an earlier removal.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet stolen $G; found ann $G
short() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
for d in tablet stolen; do add_device ann $d; rounds 3 ann $G; wake $d ann; done
k ann put iban "Ann's own" >/dev/null; k ann put will precious >/dev/null; rounds 2 ann $G tablet stolen
k tablet replace-key >/dev/null || exit 2; wake tablet         # the tablet asks for a new key,
k tablet put shopping milk >/dev/null || exit 2                        # saves a note offline, and sleeps
rounds 4 $G ann stolen
[ -z "${CONTROL:-}" ] || rounds 2 tablet $G                            # the trigger: it has not signed its base yet
relay_down 1                                                           # one relay is down for the removal
k ann devices remove stolen >/dev/null; for _ in 1 2 3 4; do short ann $G; done; short ann
[ "$(k ann operations | jq -r '.operations[-1].state')" = "done" ] || exit 2
relay_up 1; relay_down 0
k stolen put iban "the thief's" >/dev/null || exit 2; k stolen delete will >/dev/null; short stolen
short tablet                                                           # it only syncs
relay_up 0; rounds 3 tablet ann $G
want "the settled value" "$(val ann iban --settled)" "Ann's own"
want "the other key" "$(val ann will --settled)" precious
want "the tablet's own save" "$(val ann shopping)" milk
exit $BAD
