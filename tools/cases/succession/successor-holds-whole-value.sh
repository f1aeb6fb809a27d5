#!/bin/bash
# A device that joins a successor copies a large value in less memory than that value takes.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
MIB=100; [ $CONTROL = 0 ] || MIB=8                    # the trigger
two_devices; head -c ${MIB}M /dev/urandom >film; put b film --file film
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; wake a
TOKIO_WORKER_THREADS=2 prlimit --data=$((96 << 20)) --core=0 "$K" --home "$D/b" --json --quiet sync >/dev/null 2>&1
want "the copy" "$(k b list | jq -r '.keys[].key')" film
exit $BAD
