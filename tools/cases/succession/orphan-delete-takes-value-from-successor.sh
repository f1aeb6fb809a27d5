#!/bin/bash
# An acknowledged value that a device shows must reach the successor, though a removed device's orphan had deleted or replaced it (R20).
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c
put a note precious; put a pin 1234; rounds 2 a $G b c
k b devices remove c >/dev/null || die remove         # c is stolen, and b removes it
wake b
k c delete note >/dev/null || die delete; put c pin thief; wake c a
wipe_relays                                           # so no guardian gets those, and they become orphans
[ "$(values a pin)" = thief ] || die "a has not heard the thief"
rounds 4 $G b
[ "$(values b note)/$(state b note)/$(val b pin --settled)" = precious/acknowledged/1234 ] || die "the thief was in time: $(k b list)"
[ $CONTROL = 1 ] && wake a                            # the trigger: a succeeds before it hears that the removal is done
k a succeed >/dev/null || die succeed; wake a; refound a b; rounds 3 a b $NEW
show a succeed; show b succeed; rounds 2 a b $NEW; wake a b
for p in a b; do show $p orphans; show $p abandon --former
  has() { { values $p $1 | grep -q $2 || k $p orphans | jq -e --arg k $1 'any(.orphans[]; .key == $k)' >/dev/null; } && echo yes || echo "no: $(values $p $1)"; }
  want "$p has the note" "$(has note precious)" yes; want "$p has the PIN" "$(has pin 1234)" yes; done
exit $BAD
