#!/bin/bash
# A device that recovers in a restored home has none of the acceptances that the old phone admitted.
source "$(dirname "$0")/../family.bash"
phone a x $G; found a $G; enlist a x
rm -r a/vault; [ "$CONTROL" = 1 ] && rm -r a/data
yes_to "$(ask a g1 a)" g1 g2 g3; rounds 7 a $G
[ "$(k a recover | jq -r .state)" = "done" ] || die recovery
want "admitted" "$(k a guardians | jq -c '[.admitted[].name]')" "[]"
exit $BAD
