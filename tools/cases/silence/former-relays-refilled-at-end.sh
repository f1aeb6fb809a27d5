#!/bin/bash
# After a deletion's end, relays that left the list a month before hold none of its data.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"; source "$F/days.bash"; source "$F/lists.bash"
new_relay 2 3; follow 0 1 2 3; sign 0 1; for i in 0 1 2 3; do relay_up $i; done; app 0 1
export RPID
day_relays() { for i in 0 1 2 3; do relay_down $i; unshare --time --boottime $((DAY*86400)) env AHEAD_S=$((DAY*86400)) LD_PRELOAD=$DAYS_SO "$K" relay --config r$i/relay.toml >/dev/null 2>>r$i/log & RPID[$i]=$!; done; sleep 4; }
big() { echo "     day $DAY, KB on relays 0 to 3: $(du -sk r?/data | cut -f1 | xargs)" >&2; du -sk r?/data | awk '$1 > 3000' | wc -l; }
G="g1 g2 g3"; phone ann $G g4 g5; found ann $G g4 g5; head -c 3000000 /dev/urandom >album; k ann put album --file album >/dev/null; k ann put note precious >/dev/null; rounds 2 ann $G g4 g5
start_deletion ann $G; sign 1 2; sign 2 3; DAY=1; wake ann g1 g2; [ -z "${CONTROL:-}" ] || wake g3; day_relays   # g3 sleeps until day 31
DAY=5; day_relays; [ "$(big)" = 2 ] || exit 2                               # 0 and 1 have forgotten the journal
DAY=31; day_relays; rounds 4 $G ann; [ "$(fate ann note)" != kept ] || exit 2; sleep 4
DAY=32; day_relays; want "relays that hold the album a day after the end" "$(big)" 0
DAY=35; day_relays; big >/dev/null
exit $BAD
