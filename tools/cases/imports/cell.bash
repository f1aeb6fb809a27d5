# A cell that imports the two relays of json.bash. `cell` starts it, and its relays are numbers 10 to 12.
relay_stop() { if jobs -rp | grep -qx "${RPID[$1]}"; then kill "${RPID[$1]}"; fi; wait "${RPID[$1]}"; } 2>/dev/null
op() { "$K" service "$@" --config "$D/service.toml"; }
whole() { for _ in $(seq 200); do [ "$(op status --json | jq -r '.cells["0"]')" = whole ] && return; sleep 0.1; done; op status; exit 2; }
cell() { local i; { echo 'sites = ["s0", "s1", "s2"]'; echo "${EXTRA:-}"
    for i in 0 1 2; do printf '[[relays]]\nname = "r1%s"\nsite = "s%s"\ncell = 0\naddress = "127.0.0.1:%s"\nsettings.listen = "127.0.0.1:%s"\n' $i $i "$(port)" "$(port)"; done; } >service.toml
  op init --quiet >/dev/null || exit 2; for i in 10 11 12; do relay_up $i; done; whole; }
# Phones that are made from now on know only the cell.
use_cell() { RELAYS=(--relay "$(cut -d@ -f1 r10/out)@$(cut -d@ -f2 r1[012]/out | paste -sd+)"); }
# For each of these old relays, one of the cell's takes its address, and answers for all their keys.
take_over() { local keys= i; for i; do keys+="\"$D/r$i/relay.key\","; done
  for i; do relay_stop 1$i; sed -i -e '/^old_key_files/d' -e "s|^listen = .*|$(grep '^listen' r$i/relay.toml)\nold_key_files = [$keys]|" r1$i/relay.toml; relay_up 1$i; done; whole; }
syncs() { k "$1" sync --at-most "${2:-10s}" >sync.out 2>&1; echo $?; }
need() { [ "$2" = "$3" ] || { echo "set-up failed, $1: got '$2', wanted '$3'"; exit 2; }; }
held() { op status --json | jq "[.relays[].status.$1] | max"; }
sleep 1
