#!/bin/bash
# A mark must not settle without its copies, also when its device is removed and added again (R20).
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; head -c 1M /dev/urandom >film; put b film --file film; rounds 2 b $G a
[ "$(state a film)" = acknowledged ] || die "not acknowledged"
k a succeed >/dev/null || die succeed; refound a b
for _ in 1 2 3; do sleep 1 | k a serve --metered --until-stdin-ends >/dev/null 2>&1; wake $NEW b; done   # the film's copy waits on a
k b devices remove a >/dev/null || die remove; rounds 4 b $NEW; wake b      # a is mislaid
add_device b a                                                              # and turns up again
[ $CONTROL = 1 ] || show a succeed                    # the trigger: `succeed` between `accept` and its next wake
rounds 4 b $NEW; rounds 4 a b $NEW
[ "$(k a status | jq -r .own.phase)" = active ] || die "a is not seated again"
for p in a b; do k $p succeed || k $p succeed --partial; done; rounds 3 a b $NEW
for p in a b; do show $p wait --timeout 2s; show $p abandon --former; done; show a orphans; show b orphans
for p in a b; do want "$p: the film" "$(state $p film)" acknowledged; done
exit $BAD
