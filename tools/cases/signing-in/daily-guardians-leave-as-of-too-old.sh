#!/bin/bash
# Guardians who wake each day must keep `as_of` under two days old, also if one wake comes a little earlier than the day before.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"; source "$F/days.bash"
G="g1 g2 g3 g4 g5"; CONTROL=${CONTROL:-0}; NOW=$K
die() { echo "SET-UP FAILED: $*"; exit 2; }
# Runs the relays, and all that starts from now on, so many minutes after the founding.
at_minute() {
  relay_down 0; relay_down 1; K=$D/at$1
  printf '#!/bin/sh\nexec unshare --time --boottime %s env AHEAD_S=%s LD_PRELOAD=%s %s "$@"\n' $(($1 * 60)) $(($1 * 60)) "$DAYS_SO" "$NOW" > "$K"; chmod +x "$K"
  relay_up 0; relay_up 1
}
all_wake() { for h in a $G; do for _ in $(seq 20); do k $h sync --at-most 20s >/dev/null 2>&1 && continue 2; sleep 0.2; done; die "$h cannot sync"; done; }
phone a $G; found a $G; all_wake                                              # Monday, 9:00
read -r J I < <(k a status | jq -r '.own | "\(.journal) \(.identity)"')
at_minute $((24 * 60 + (CONTROL == 1 ? 30 : -30))); all_wake; all_wake        # Tuesday, 8:30, which is the trigger, or else 9:30
at_minute $((49 * 60))                                                        # Wednesday, 10:00, before that day's wakes
for _ in $(seq 20); do as_of=$("$K" keys "$J" "$I" "${RELAYS[@]}" 2>/dev/null | jq '.as_of // empty'); [ -n "$as_of" ] && break; sleep 0.2; done
[ -n "$as_of" ] || die "no quorum has spoken"
hours=$((($(date +%s) + 49 * 3600 - as_of) / 3600)); echo "     as_of is $hours hours old"
want "it is under two days old" $((hours < 48)) 1
exit $BAD
