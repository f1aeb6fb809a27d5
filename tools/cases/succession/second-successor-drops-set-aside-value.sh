#!/bin/bash
# A value that a successor has set aside must reach that successor's successor, as a value or an orphan.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; put a will precious; put a pin 1234; rounds 2 a $G b; wake a
thief() { k b delete will >/dev/null || die delete; put b pin thief; wake b a; }   # b is stolen, and the quorum is gone
[ $CONTROL = 1 ] && thief
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW
[ $CONTROL = 1 ] || thief                             # the trigger: the values had been copied, and are taken back
k a succeed >/dev/null || die again; rounds 3 a $NEW; wake a
keys() { k a orphans | jq -r '.orphans[].key' | sort | xargs; }
[ "$(keys)" = "pin will" ] || die "not set aside: $(keys)"
k a abandon --former >/dev/null || die abandon
k a succeed >/dev/null || die second; echo "in the draft: $(keys)"
refound a; rounds 3 a $NEW; wake a; show a abandon --former; show a get will --history
want "orphans in the second successor" "$(keys)" "pin will"
exit $BAD
