#!/bin/bash
# A value that the owner deletes to make room in a successor must not come back with the next pass (R20).
export DAY
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a b $G n1 n2 n3
for h in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G; wake a b
head -c 5M /dev/urandom >film; head -c 1M /dev/urandom >photo
k a succeed >/dev/null || die succeed; refound a; put a one --file film; rounds 3 a $NEW
put b photo --file photo; put b pin old; put b secret gone    # b has not joined
[ $CONTROL = 1 ] || put b two --file film             # the trigger: a's pass ends at this film, which does not fit
rounds 2 b $G; wake a; show a succeed; rounds 2 a $NEW; wake a
[ "$(values a pin)/$(state a secret)" = old/acknowledged ] || die "a has not copied"
# "Delete some values, and run `succeed` there." Their space comes back with a compaction.
for key in one photo secret; do k a delete $key >/dev/null || die delete; done; put a pin new; rounds 2 a $NEW
for DAY in 8 16; do rounds 2 a $NEW; done
k a compact >/dev/null || die compact; rounds 2 a $NEW; say_yes a $NEW
for DAY in 17 32 47 48 56 57; do rounds 2 a $NEW; say_yes a $NEW; done
[ "$(k a space | jq '.used_bytes < 3000000')" = true ] || die "no release: $(k a space)"
add_device a b; rounds 5 a $NEW b; wake a              # b joins at last, and copies unasked
[ "$(k b status | jq -r .own.phase)" = active ] || die "b has not joined"
for p in a b; do want "$p: pin" "$(values $p pin)" new; want "$p: secret" "$(values $p secret)" ""; want "$p: photo" "$(state $p photo)" not_found; done
exit $BAD
