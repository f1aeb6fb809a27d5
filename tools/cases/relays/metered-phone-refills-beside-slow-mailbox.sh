#!/usr/bin/env bash
# A metered phone does not upload an old film to a wiped mailbox, if the other one has it and answers a second later.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
head -c 20000000 /dev/urandom | k ann put film >/dev/null; k ann delete film >/dev/null; rounds 3 ann $G
relay_down 0; rm -rf r0/data; relay_up 0; sleep 1; before=$(du -sm r0/data | cut -f1)
k ann put note hello >/dev/null
[ -n "${CONTROL:-}" ] || kill -STOP ${RPID[1]}
"$K" --home ann serve --metered >/dev/null 2>&1 & sleep ${LATE:-1}; kill -CONT ${RPID[1]}; sleep 6
grown=$(($(du -sm r0/data | cut -f1) - before)); echo "     the wiped relay grew by $grown MB"
want "whether the film crossed the metered link" "$([ $grown -gt 10 ] && echo yes || echo no)" no
exit $BAD
