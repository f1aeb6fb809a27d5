#!/bin/bash
# A value that was deleted in a successor to make room must not come back when `succeed` is run again (R20).
export DAY
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a b $G n1 n2 n3
for h in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G; wake a b
head -c 5M /dev/urandom >one; head -c "$([ $CONTROL = 1 ] && echo 1M || echo 5M)" /dev/urandom >two   # the trigger: b's video does not fit
put b pin old; put b secret gone; put b video --file two
put a one --file one; k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; rounds 3 b a $NEW; wake a b
[ "$(state a secret)" = acknowledged ] || die "b has not copied"
# As the manual says: "Delete some values, and run `succeed` there." Space comes back only with a compaction.
put b pin new; k b delete secret >/dev/null; k b delete one >/dev/null; rounds 2 b $NEW a
for DAY in 8 16; do rounds 3 a b $NEW; done
DAY=20; k a compact >/dev/null || die compact; rounds 2 a b $NEW; say_yes a $NEW
for DAY in 21 36 51 52 60 61; do rounds 2 a b $NEW; say_yes a $NEW; done
[ "$(k b space | jq '.used_bytes < 2000000')" = true ] || die "no release"
[ "${KEEP:-0}" = 1 ] || { rm -rf b/data; rounds 4 b $NEW a; wake b; }   # b fetches both journals afresh, in the control too
k b succeed >/dev/null || show b succeed --partial; rounds 2 b $NEW a
want "the video" "$(state a video)" acknowledged; want "the deleted secret" "$(values a secret)" ""; want "the pin" "$(values a pin)" new
exit $BAD
