#!/bin/bash
# A pending put or delete that settles after the founder's pass counts once, whether its orphan was kept, discarded or left (R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
NEW="n1 n2 n3 n4 n5"; two_devices; phone $NEW
PUTS="kept discarded left"; DELETES="kept-delete discarded-delete left-delete"
for key in $PUTS $DELETES; do put a $key old; done; rounds 2 a $G b; wake a
for key in $PUTS; do put b $key new; done; for key in $DELETES; do k b delete $key >/dev/null || die delete; done; wake b a
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW; wake a
k a orphans --keep kept kept-delete >/dev/null && k a orphans --discard discarded discarded-delete >/dev/null || die orphans
put a kept newer; put a kept-delete again; rounds 2 a $NEW; wake a
want "the stored audit" "$(former a)" "[false,false,0,0]"
wake $G a                                             # the former guardians come back once
want "the audit, and abandon --former" "$(former a) $(code a abandon --former)" "[true,false,1,0] 4"
k a succeed >/dev/null || die again; want "abandon --former while the copies are pending" "$(code a abandon --former)" 4
rounds 3 a $NEW; wake a
want "the values" "$(for key in $PUTS $DELETES; do echo -n "$(values a $key),"; done)" newer,new,new,again,,,
want "the orphans, and abandon --former" "$(k a orphans | jq '.orphans | length') $(code a abandon --former)" "0 0"
exit $BAD
