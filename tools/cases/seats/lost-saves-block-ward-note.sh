#!/bin/bash
# A stolen phone's seat as a guardian is revoked, though it once lost many pending saves and its tablet has slept since.
export DAY K
source "$(dirname "$(realpath "$0")")/../family.bash"
two_devices; phone cy; put a first x; rounds 2 a $G b
for i in $(seq 400); do put a "k$i" v; done; rm -rf a/data; rounds 2 a $G
k a replace-key >/dev/null || die key; rounds 5 a $G             # as the program advises
[ $CONTROL = 0 ] || { wake b; put b other y; rounds 2 b a $G; }  # the trigger: b sleeps
found cy a g1 g2 g3 g4; rounds 4 a cy $G                         # a becomes Cy's guardian, and is then stolen
wake b; k b devices remove a >/dev/null || die remove; rounds 7 b $G cy
want "wards" "$(k b wards | jq '.wards | length')" 1
want "Cy sees the stolen phone as" "$(k cy status | jq -r '.own.members[] | select(.name == "a").trouble')" revoked
exit $BAD
