#!/bin/bash
# After succeed has run again and all is acknowledged, abandon --former must pass (R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c
put a will precious; rounds 2 a $G b c; wake a
k c delete will >/dev/null || die delete; wake c a    # the quorum is gone, and c never joins
k a succeed >/dev/null || die succeed; refound a b; rounds 4 a b $NEW; k a succeed >/dev/null; rounds 3 a $NEW b; wake a
[ "$(k b orphans | jq -r '.orphans[].key')" = will ] || die "not set aside"
for p in a b; do k $p abandon --former >/dev/null || die abandon; done
[ $CONTROL = 1 ] || k b orphans --discard >/dev/null || die discard   # the trigger: this stays pending, and b never joins
wake b a
NEW="g1 g2 m1 m2 m3"; phone m1 m2 m3                  # the second quorum is gone too
k a succeed >/dev/null || die second; refound a; rounds 3 a $NEW
for _ in 1 2 3; do show a succeed; rounds 2 a $NEW; wake a; done
show a orphans; echo "$(former a)"
want "abandon --former" "$(code a abandon --former)" 0
exit $BAD
