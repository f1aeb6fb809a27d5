#!/bin/bash
# `list --pending` must name a key whose delete is pending, also beside another device's acknowledged edit.
source "$(dirname "$0")/../family.bash"
two_devices; put a note first; rounds 2 a $G b
[ $CONTROL = 1 ] || { put b note edit; rounds 2 b $G; }                     # the trigger
k a delete note >/dev/null || die delete; wake a
[ "$(k a status | jq .own.pending_facts)" = 1 ] || die "the delete is not pending"
want "the pending keys" "$(k a list --pending | jq -c '[.keys[].key]')" '["note"]'
exit $BAD
