#!/bin/bash
# A phone that saves a rename again under a new seat must not delete the old name without saving the new one.
source "$(dirname "$0")/../family.bash"
two_devices; put a draft precious; rounds 2 a $G b
k a devices remove b >/dev/null || die remove; rounds 3 a $G                # b sleeps through this
add_device a b; rounds 3 a $G
[ $CONTROL = 1 ] || { put a final other; k a delete final >/dev/null; rounds 2 a $G; }  # the trigger: the new name was used meanwhile
k b rename draft final >/dev/null || die rename
rounds 4 b a $G
settled() { k a get "$1" --settled 2>/dev/null | jq -r '.base64 | @base64d'; }
want "the acknowledged values" "$(settled draft)$(settled final)" precious
exit $BAD
