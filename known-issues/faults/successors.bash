# An owner with two devices, and how far her successor has come.
source "$(dirname "$(realpath "${BASH_SOURCE[0]}")")/../../tools/cases/family.bash"
NOW=$K; former() { k "$1" status | jq -c '[.former.has_uncopied, .former.awaits_guardians, .own.pending_facts, .own.lost_facts]'; }
metered() { on_day $DAY timeout 1.5 "$K" --home "$D/$1" --quiet serve --metered >/dev/null 2>&1; }
