#!/bin/bash
# What a thief saves in the former identity long after a device has joined must not be copied unasked (R20.5).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c b $G; put a pin mine; put a will mine; rounds 2 a $G b c
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; wake a; k a abandon --former >/dev/null || die abandon
[ $CONTROL = 1 ] || rm -rf b/data                     # the trigger: b loses its data folder before it joins
wipe_relays; quick() { for h; do k $h sync --at-most 1s >/dev/null 2>&1; done; }
for _ in 1 2 3; do quick a n1 n2 n3 b; done
[ "$(k b status | jq -r .own.phase)/$(values b pin)" = active/mine ] || die "b has not joined"
DAY=20; put c pin thief; k c delete will >/dev/null    # c, which never joined, is stolen 20 days later
for _ in 1 2 3; do quick c g1 g2 b n1 n2 n3 a; done
want "a: pin" "$(values a pin)" mine; want "a: will" "$(values a will)" mine; echo "pin is $(state a pin)"
exit $BAD
