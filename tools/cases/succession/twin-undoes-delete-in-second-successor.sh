#!/bin/bash
# A value that the owner has deleted or replaced in a successor's successor must not come back when another device joins (R20).
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; put a first 1; rounds 2 a $G b
k a succeed >/dev/null || die succeed
KEYS=$(seq -f k%g 12); for key in $KEYS; do put b $key old; done; wake b a    # b saves before it is invited
refound a b; rounds 2 a $NEW
wake b                                                # b joins, and copies its saves unasked
[ $CONTROL = 1 ] && wake a
k a succeed >/dev/null || die again                   # the trigger: a copies them too, so each has a twin
rounds 2 $NEW b
k b abandon --former >/dev/null || die "abandon b"
k b succeed >/dev/null || die "second succeed"        # b has not heard of a's twins
rounds 2 a $NEW; wake a; k a abandon --former >/dev/null || die "abandon a"
for key in $KEYS; do [ "$(values a $key)/$(values b $key)" = old/old ] || die "$key"; done
for i in 1 2 3 4 5 6; do k b delete k$i >/dev/null || die delete; put b k$((i + 6)) new; done
refound b a; rounds 3 b $NEW; rounds 3 a b $NEW
show a succeed; show b succeed; rounds 2 a b $NEW
for p in a b; do show $p sync
  want "$p: keys that show the old value" "$(for key in $KEYS; do values $p $key | grep -q old && echo $key; done | xargs)" ""; done
exit $BAD
