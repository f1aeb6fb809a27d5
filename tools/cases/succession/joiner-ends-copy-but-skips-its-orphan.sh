#!/bin/bash
# A device that joins a second successor must bring the values that it had set aside.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c
put a will precious; rounds 2 a $G b c; wake a
k a succeed >/dev/null || die succeed; refound a b; rounds 4 a b $NEW; wake a b
k b abandon --former >/dev/null || die "abandon b"
k c delete will >/dev/null || die delete; wake c a    # c is stolen
k a succeed >/dev/null || die again; rounds 3 a $NEW; wake a
has() { echo "$(values $1 will)$(k $1 orphans | jq -r '.orphans[].key')" | grep -q . && echo yes || echo no; }
[ "$(has a)" = yes ] || die "not set aside"
k a abandon --former >/dev/null || die abandon
[ $CONTROL = 1 ] && { k a orphans --keep >/dev/null; }
k b succeed >/dev/null || die second; refound b a; rounds 3 b $NEW; wake b
echo "before a joins: $(values b will) $(state b will)"
rounds 4 a b $NEW; wake a b
for p in a b; do show $p abandon --former; want "$p has the will" "$(has $p)" yes; done
exit $BAD
