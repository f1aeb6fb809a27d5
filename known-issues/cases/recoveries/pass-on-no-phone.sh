#!/bin/bash
# Guardians that hold a journal must be able to give it a mailbox, though its pass was only on the phone that is lost (K24).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; OPERATOR=$("$K" --json relay-list key operator.key | jq -r .operator)
for i in 0 1; do relay_down $i; printf 'operator = "%s"\nadmission = "pass"\n' "$OPERATOR" >> r$i/relay.toml; done
phone new $G; k ann init ann --listen "127.0.0.1:$(port)" "${RELAYS[@]}" >/dev/null || exit 2
k ann pass use "$(k ann pass issue "$(k ann create | jq -r .journal)" --key-file operator.key | jq -r .pass)" >/dev/null || exit 2
for g in $G; do enlist ann $g; done; k ann found >/dev/null; k ann put note precious >/dev/null
# The trigger: the relays are down while the guardians fetch the journal, straight from Ann's phone.
[ -z "${CONTROL:-}" ] || { relay_up 0; relay_up 1; }
"$K" --home ann serve >/dev/null 2>&1 & SERVE=$!; sleep 1; rounds 2 $G
[ "$(state ann note)" = acknowledged ] || exit 2
kill $SERVE; wait $SERVE; rm -rf ann
[ -n "${CONTROL:-}" ] || { relay_up 0; relay_up 1; }
yes_to "$(ask new g1 ann)" g1 g2 g3; rounds 5 g1 g2 g3 new
want "the recovered value" "$(val new note)" precious
exit $BAD
