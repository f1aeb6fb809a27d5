#!/bin/bash
# A phone with no operator's key revokes its stolen predecessor's seat, though all relays have been replaced since the theft.
source "$(dirname "$0")/../family.bash"
LATER=$(seq 2 13); new_relay $LATER; follow 0 1 $LATER; sign 0 1; for i in 0 1 $LATER; do relay_up $i; done; app 0 1
phone cy bob $G; found bob $G; found cy bob g1 g2 g3 g4; rounds 3 bob cy $G
sign $LATER; rounds 3 cy $G
RELAYS=(); export RELAYS; phone new
yes_to "$(ask new g1 bob)" g1 g2 g3; rounds 6 new $G
[ "$(k new recover | jq -r .state)" = "done" ] || die recovery
wake new cy
want "bob's seat with cy" "$(k cy guardians | jq -r '.. | objects | select(.name? == "bob") | .trouble')" revoked
exit $BAD
