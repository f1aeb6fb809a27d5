#!/bin/bash
# Deleting a successor must also erase the copy of the values in an earlier successor that was abandoned.
export DAY
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a $G; found a $G; head -c 3M /dev/urandom >film; put a film --file film; rounds 2 a $G
[ $CONTROL = 1 ] || { k a succeed && k a abandon; } >/dev/null || die "first try"   # the trigger: a first try that is taken back
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW; wake a; k a abandon --former >/dev/null || die abandon
start_deletion a $NEW; for DAY in 1 16 31 32 40; do rounds 2 a $NEW; say_yes a $NEW; done; for DAY in 80 120; do wake a; done
[ "$(k a status | jq -r .own.phase)" = deleted ] || die "not deleted"
want "MiB of the owner's values on the phone" "$(k a status | jq '[.held[].bytes] | add / 1048576 | floor')" 0; du -sk a/data
exit $BAD
