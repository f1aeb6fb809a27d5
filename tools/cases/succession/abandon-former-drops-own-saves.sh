#!/bin/bash
# `abandon --former` must be refused while the phone has yet to fetch and copy its own saves of the former identity.
source "$(dirname "$0")/../family.bash"
two_devices; put a first 1; rounds 2 a $G b
put b note precious; rounds 2 b $G; [ "$(state b note)" = acknowledged ] || die "not acknowledged"
k a succeed >/dev/null || die succeed; refound a b      # a has not heard of the note
former=$(k a status | jq -r .former.journal); rounds 3 a $NEW
# The trigger: b loses its data folder while the former mailboxes are empty. g1 and g2 could refill them, but sleep.
[ $CONTROL = 1 ] || rm -rf b/data
rm -rf a; wipe_relays
for _ in 1 2 3 4; do for h in n1 n2 n3 b; do k $h sync --at-most 2s >/dev/null 2>&1; done; done
[ "$(k b status | jq -r .own.phase)" = active ] || die "b has not joined"
k b status | jq -c '{former: (.former | {has_uncopied, awaits_guardians}), pending: .own.pending_facts, lost: .own.lost_facts}'
show b wait --timeout 1s; show b abandon --former
for _ in 1 2 3; do for h in g1 g2 b; do k $h sync --at-most 2s >/dev/null 2>&1; done; done
[ "$(k b status | jq -r .former.journal)" != "$former" ] || show b succeed
rounds 2 b n1 n2 n3; show b wait --timeout 2s
want "b's acknowledged note" "$(values b note)" precious
exit $BAD
