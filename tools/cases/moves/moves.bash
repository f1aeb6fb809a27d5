# Shared by the cases of moves. Source it with the program's path as $1.
# shellcheck shell=bash
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
# The old phone, the new one, and the file to write.
move_out() { local q; q=$(k "$2" move request) && k "$1" move out "$(jq -r .request <<<"$q")" --code "$(jq -r .code <<<"$q")" --parcel "$3" >/dev/null; }
# The rest of a move, once the new phone has the whole parcel.
hand_over() { local key; key=$(k "$1" move finish "$(k "$2" move receipt | jq -r .receipt)") && k "$2" move unlock "$(jq -r .key <<<"$key")" >/dev/null; }
