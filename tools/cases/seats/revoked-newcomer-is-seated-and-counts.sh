#!/bin/bash
# A phone whose revocation has reached the ward's mailboxes while its seat was proposed gives no yes that counts.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
mkdir r2; echo "listen = \"127.0.0.1:$(port)\"" > r2/relay.toml; BOBS=$("$K" relay --config r2/relay.toml --contact); relay_up 2
G="g1 g2 g3 g4 g5"; B="b1 b2 b3 b4 b5"; phone cy thief $G
for h in bob stolen $B; do k $h init $h --relay "$BOBS" >/dev/null; done
found bob $B; add_device bob stolen; rounds 3 bob $B stolen
found cy $G; k cy put secret precious >/dev/null
enlist cy stolen; k cy guardians change --add stolen --remove g5 >/dev/null; rounds 3 cy stolen $G $B bob
k bob devices remove stolen >/dev/null; rounds 6 bob $B cy $G                   # Bob delivers the revocation, three times over
[ "$(k bob operations | jq -r '.operations[-1].state')$(k bob wards | jq '.wards | length')" = done1 ] || exit 2
code=$(k cy requests | jq -r '.requests[0].code'); for g in $G; do k $g approve "$code" >/dev/null 2>&1; done; rounds 4 $G cy
[ -z "${CONTROL:-}" ] || wake bob cy                                            # the trigger: Bob has not woken since Cy's commit
echo "the change is $(k cy operations | jq -r '.operations[0].state'), and the margin is $(k cy health | jq -r .margin)"
relay_down 2                                                                    # or the stolen phone would hear of its removal
R=$(ask thief g1 cy); yes_to "$R" stolen g1 g2; k stolen sync --at-most 2s >/dev/null 2>&1; rounds 5 g1 g2 g3 thief
got=$(val thief secret); echo "with the stolen phone's yes and two others, the thief reads: $got"; [ "$got" != precious ]
