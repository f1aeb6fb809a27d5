#!/bin/bash
# A `compact --cancel` that `sync` has passed on keeps deleted values for 90 more days, also if two recoveries in a row overtake it.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"; source "$H/../../faults/days.bash"
DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
small() { phone "$@"; for h; do printf '\n[limits]\njournal_bytes_max = 2000000\n' >> $h/phone.toml; done; }
G="g1 g2 g3"; small ann new1 new2 $G g4 g5; found ann $G g4 g5
head -c 800000 /dev/urandom > album; k ann put album --file album >/dev/null      # over a third of the quota
k ann put note "$(printf 'precious%.0s' $(seq 5000))" >/dev/null; k ann delete note >/dev/null; rounds 2 ann $G
DAY=8; rounds 5 ann $G                                                            # a routine compaction begins its 90 days
[ "$(k ann space | jq '.waiting_bytes > 0')" = true ] || exit 2
DAY=80; rounds 2 ann $G
r=$(ask new1 g1 ann); yes_to "$r" $G; wake g1 g2 g3 g1                              # the vote on a recovery is nearly over
k ann compact --cancel >/dev/null && k ann sync >/dev/null || exit 2
rounds 4 $G
if [ -n "${CONTROL:-}" ]; then rounds 6 new1 $G; fi                                # or else this phone is lost too
r=$(ask new2 g1 ann); yes_to "$r" $G; rounds 8 $G new2; show new2 space
for DAY in 81 111 112 113; do rounds 4 new2 $G; done
want "the deleted note, 33 days after the cancel" "$(k new2 get note --history 2>&1 | jq -r '.error.kind // "kept"')" kept
exit $BAD
