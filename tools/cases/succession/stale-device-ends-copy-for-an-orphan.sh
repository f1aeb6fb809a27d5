#!/bin/bash
# A device that slept through a removal must not end a successor's acknowledged copy because of the removed device's orphan (R20).
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c
put a note precious; put a pin 1234; rounds 2 a $G b c
k a devices remove c >/dev/null || die remove         # c is stolen, and a removes it
wake a
k c delete note >/dev/null || die delete; put c pin thief; wake c b
wipe_relays                                           # so no guardian gets those, and they become orphans
[ "$(values b pin)" = thief ] || die "b has not heard the thief"
rounds 4 $G a
[ "$(values a note)/$(state a note)/$(val a pin --settled)" = precious/acknowledged/1234 ] || die "the thief was in time"
[ $CONTROL = 1 ] && wake b                            # the trigger: b sleeps through the end of the removal
NEW="n1 n2 n3 n4 n5"; phone $NEW                      # the former guardians are gone
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; wake a
[ "$(values a note)/$(state a note)" = precious/acknowledged ] || die "not copied"
partial=(); [ $CONTROL = 1 ] && partial=(--partial); k a abandon --former "${partial[@]}" >/dev/null || die abandon
wipe_relays                                           # nobody refills the former mailboxes
for _ in 1 2 3 4; do for h in $NEW a b; do k $h sync --at-most 2s >/dev/null 2>&1; done; done
[ "$(k b status | jq -r .own.phase)" = active ] || die "b has not joined"
for p in a b; do show $p orphans
  want "$p: the note" "$(values $p note)" precious; want "$p has the PIN" "$(values $p pin | grep -c 1234)" 1; done
exit $BAD
