#!/bin/bash
# If health says recoverable, a recovery with the same guardians restores the acknowledged note. Needs root and unshare.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; umount "$D/disk"; rm -rf "$D"' EXIT
mkdir disk; mount -t tmpfs -o size="$([ -z "${CONTROL:-}" ] && echo 20m || echo 90m)" none disk || exit 2; mkdir disk/g5; ln -s disk/g5 g5
G="g1 g2 g3 g4 g5"; LEFT="g3 g4 g5"; phone ann one two $G; found ann $G; k ann put note hi >/dev/null; rounds 2 ann $G
short() { for _ in $(seq 10); do for h; do k $h sync --at-most 3s >/dev/null 2>&1; done; done; }
head -c 25M /dev/urandom > film; k ann put film --file film >/dev/null; wake ann g3 g4   # Ann's phone, g1 and g2 are lost
yes_to "$(ask one g3 ann)" $LEFT; short $LEFT one
HEALTH=$(k one health | jq -c '{recoverable, margin, lacks_room}'); echo "     $HEALTH"
[ "$(jq .recoverable <<<"$HEALTH")" = true ] || exit 0
yes_to "$(ask two g3 ann)" $LEFT; short $LEFT two                      # the new phone is lost too
k two recover | jq -c '[.state, (.progress.guardians[]? | [.name, .step])]'
want "the note" "$(val two note --restored)" hi
exit $BAD
