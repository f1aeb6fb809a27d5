#!/bin/bash
# A value that the owner has seen and deleted in a successor must not come back when another device copies its own edit (R20).
source "$(dirname "$0")/../family.bash"
two_devices; put a k X; put b k Y; wake b a; rounds 2 g1 g2 g3 a      # a shows X and Y. b has seen only Y
put b k Y2                                                             # and edits it, offline
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW
[ "$(values a k | xargs -n1 | sort | xargs)" = "X Y" ] || die "a has $(values a k)"
k a delete k >/dev/null || die delete
[ $CONTROL = 1 ] && rounds 2 a $NEW                                    # the trigger: b copies before it hears of the delete
rounds 3 b $NEW; rounds 3 a b $NEW
for p in a b; do want "$p, where only b's edit is new" "$(values $p k)" Y2; done
exit $BAD
