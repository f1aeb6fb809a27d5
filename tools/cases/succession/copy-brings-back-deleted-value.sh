#!/bin/bash
# A value that the owner has seen and deleted in a successor must not come back when another device copies its own edit (R20).
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
die() { echo "SET-UP FAILED: $*"; exit 2; }
CONTROL=${CONTROL:-0}
# Ann (a) with tablet (b) and guardians g1..g5.
two_devices() { phone a b g1 g2 g3 g4 g5; found a g1 g2 g3 g4 g5; add_device a b; rounds 4 a b g1 g2 g3 g4 g5; wake a b
  [ "$(k b status | jq -r .own.phase)" = active ] || die "b is not seated"; }
# On a draft successor: seats g1 g2 n1 n2 n3, and the devices named.
NEW="g1 g2 n1 n2 n3"
refound() { local o=$1 x; shift; phone n1 n2 n3; for g in $NEW; do enlist "$o" "$g"; done
  for d; do x=$(k "$d" accept "$(k "$o" invite device | jq -r .invitation)") || die "accept"; k "$o" admit "$(jq -r .acceptance <<<"$x")" --code "$(jq -r .code <<<"$x")" >/dev/null; done
  k "$o" found >/dev/null || die found; }
put() { k "$1" put "${@:2}" >/dev/null || die "put $2"; }
values() { local n i; n=$(k "$1" get "$2" 2>/dev/null | jq -r .values); for i in $(seq "${n:-0}"); do k "$1" get "$2" --nth "$i" | jq -r '.base64|@base64d'; done | xargs; }
two_devices; put a k X; put b k Y; wake b a; rounds 2 g1 g2 g3 a      # a shows X and Y. b has seen only Y
put b k Y2                                                             # and edits it, offline
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW
[ "$(values a k | xargs -n1 | sort | xargs)" = "X Y" ] || die "a has $(values a k)"
k a delete k >/dev/null || die delete
[ $CONTROL = 1 ] && rounds 2 a $NEW                                    # the trigger: b copies before it hears of the delete
rounds 3 b $NEW; rounds 3 a b $NEW
for p in a b; do want "$p, where only b's edit is new" "$(values $p k)" Y2; done
exit $BAD
