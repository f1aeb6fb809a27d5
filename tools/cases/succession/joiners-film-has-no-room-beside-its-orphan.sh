#!/bin/bash
# A joining device's pending film is copied though the founder has made an orphan of it, if the quota holds that film once (R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; for p in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$p/phone.toml; done
head -c 5M /dev/urandom >film; put b film --file film; wake b
[ $CONTROL = 1 ] || wake a                            # the trigger: the founder has heard of the film
k a succeed >/dev/null || die succeed; refound a b; rounds 4 a b $NEW; wake a b
show b succeed; show b orphans --keep; rounds 2 b $NEW a; wake b
for p in a b; do want "$p: the film" "$(state $p film)" acknowledged; done
want "b: wait, and abandon --former" "$(code b wait --timeout 3s) $(code b abandon --former)" "0 0"
exit $BAD
