#!/bin/bash
# A relay that has been told of stopped relays, as the manual asks, keeps the mailboxes that phones have on it for 90 idle days (P133).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"; source "$H/../../faults/days.bash"
DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
relay_up() { unshare --time --boottime $((DAY * 86400)) env AHEAD_S=$((DAY * 86400)) LD_PRELOAD="$DAYS_SO" "$K" relay --config r$1/relay.toml >/dev/null 2>>r$1/log & RPID[$1]=$!; sleep 0.3; }
mkdir old; echo "listen = \"127.0.0.1:$(port)\"" >old/relay.toml; OLD=$("$K" relay --config old/relay.toml --contact)
# The trigger: "tell a new relay of the old ones, even of those that you have stopped".
for i in 0 1; do relay_down $i; [ -n "${CONTROL:-}" ] || echo "relays = [\"$OLD\"]" >>r$i/relay.toml; relay_up $i; done
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
k ann put note hello >/dev/null; k ann sync >/dev/null || exit 2; rm -rf ann   # the relays have it; then the phone is lost
sleep 2; DAY=23; for i in 0 1; do relay_down $i; relay_up $i; done; sleep 4
rounds 2 $G; R=$(ask new g1 ann); yes_to "$R" $G; rounds 5 new $G
want "the last save, after 23 idle days" "$(val new note)" hello
exit $BAD
