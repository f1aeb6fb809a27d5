#!/usr/bin/env bash
# Follows docs/import.md from a live service of 0.9.0 (two cells, S3), while phones of 0.9.0 save throughout.
# Usage: import-live.sh NEW_PROGRAM PROGRAM_0.9.0 FOLDER. It needs jq, and that release's servers on PATH.
set -euo pipefail
new=$(realpath "$1") old=$(realpath "$2")
mkdir "$3" && cd "$3"
trap 'jobs -rp | xargs -r kill; wait' EXIT
on() { "$old" --home "$1" --json --quiet "${@:2}"; }
say() { echo "$SECONDS s: $*"; }
service() { "$new" service "$@" --config cells/service.toml; }

"$old" fleet sites sites --cells 2 --relays 0 >ready &
until [[ -s ready ]]; do kill -0 $!; sleep 1; done
host() { jq -r .postgresql.listen "sites/cell$1-$2/patroni.yml"; }
jq -j .secrets.relay_password sites/service.json >sites/password
printf 'AWS_ACCESS_KEY_ID=kinfold\nAWS_SECRET_ACCESS_KEY=%s\n' "$(jq -r .secrets.bucket_secret sites/service.json)" >credentials
bucket="{ url = 'http://$(jq -r .layout.bucket sites/service.json)/kinfold', credentials_file = '$PWD/credentials' }"
sites=(a b c) old_relays=() contact=
for at in 0 1 2; do
    {
        printf "key_file = 'service.key'\nlisten = '127.0.0.1:2745$at'\nbucket = %s\n" "$bucket"
        printf "[service]\nsite = '%s'\nroot_certificate = 'ca.pem'\npassword_file = 'password'\n" "${sites[at]}"
        for cell in 0 1; do for site in "${sites[@]}"; do
            echo "cells.cell$cell.$site = 'postgresql://kinfold@$(host $cell "$site")/kinfold'"
        done; done
    } >sites/old-$at.toml
    ((at > 0)) || "$old" service init --config sites/old-0.toml
    "$old" relay --config sites/old-$at.toml >/dev/null 2>>old.log &
    old_relays+=($!)
done
contact="$("$old" relay --config sites/old-0.toml --contact)+127.0.0.1:27451+127.0.0.1:27452"

owners=(o{1..6}) guardians=(g{1..5})
for phone in "${owners[@]}" "${guardians[@]}"; do on "$phone" init "$phone" --relay "$contact" >/dev/null; done
for owner in "${owners[@]}"; do
    on "$owner" create
    for phone in "${guardians[@]}"; do
        on "$owner" admit "$(on "$phone" accept "$(on "$owner" invite guardian | jq -r .invitation)" | jq -r .acceptance)"
    done
    on "$owner" found
done >/dev/null
for phone in "${owners[@]}" "${guardians[@]}"; do "$old" --home "$phone" serve >/dev/null 2>>phones.log & done
sleep 5
save() {
    mkdir "saved-$1"
    for ((count = 0; ; count++)); do
        [[ ! -e enough ]] || return 0
        head -c $((count % 25 ? 200 : 2000000)) /dev/urandom >"saved-$1/$count"
        on "$1" put $count --file "saved-$1/$count" >/dev/null && sleep 0.3
    done
}
savers=()
for owner in "${owners[@]}"; do save "$owner" & savers+=($!); done
sleep 30

say "step 1"
mkdir cells && cp sites/service.key cells
{
    printf "sites = ['a', 'b', 'c']\nsettings.bucket = %s\n" "$bucket"
    for at in {0..5}; do
        printf "[[relays]]\nname = 'r$at'\nsite = '%s'\ncell = %s\n" "${sites[at % 3]}" $((at / 3))
        printf "address = '127.0.0.1:2746$at'\nsettings.listen = '127.0.0.1:2747$at'\nsettings.metrics = '127.0.0.1:2748$at'\n"
    done
} >cells/service.toml
service init
start() { "$new" relay --config "cells/r$1/relay.toml" >/dev/null 2>>new.log & relays[$1]=$!; }
for at in {0..5}; do start "$at"; done
sleep 3
say "step 3"
"$old" service backup earlier.backup --config sites/old-0.toml
service import earlier.backup
sleep 15

say "step 4"
kill "${old_relays[@]}" && wait "${old_relays[@]}"
for at in 0 1 2; do
    kill "${relays[at]}" && wait "${relays[at]}"
    sed -i "s/:2747$at/:2745$at/" cells/r$at/relay.toml && start $at && sleep 1
done
say "the addresses lead to the cells"
sleep 10
say "a save meanwhile: $(on o1 put meanwhile saved --wait --timeout 20 2>&1 | cut -c -200)"
printf saved >saved-o1/meanwhile
say "a wake meanwhile: $(on g1 sync --at-most 3s 2>&1 | tail -1 | cut -c -200)"
say "step 5"
"$old" service backup final.backup --config sites/old-0.toml
for cell in 0 1; do
    PGPASSWORD=$(cat sites/password) psql -X -c 'select number, generation from kinfold.partitions' >cell$cell.txt \
        "postgresql://kinfold@$(host $cell a),$(host $cell b),$(host $cell c)/kinfold"
done
service import final.backup --copy final --generations cell0.txt cell1.txt
"$new" relay --config cells/r4/relay.toml --mark-bucket
say "imported"
sleep 15 && touch enough && wait "${savers[@]}"

for phone in "${owners[@]}"; do on "$phone" wait --timeout 60 >/dev/null; done
for phone in "${owners[@]}" "${guardians[@]}"; do
    say "$phone: $(on "$phone" sync | jq -c '{caught_up, traffic}')"
done
for owner in "${owners[@]}"; do
    on "new-$owner" init new --relay "$contact" >/dev/null
    asked=$(on "new-$owner" recover "$(on g1 link "$owner" | jq -r .link)")
    for phone in "${guardians[@]::3}"; do
        on "$phone" requests "$(jq -r .request <<<"$asked")" && on "$phone" approve "$(jq -r .code <<<"$asked")"
    done >/dev/null
    on "new-$owner" recover --wait --timeout 120 >/dev/null
    on "new-$owner" export "back-$owner" >/dev/null && diff -r "saved-$owner" "back-$owner"
    say "$owner is recovered, with $(find "back-$owner" -type f | wc -l) values of $(du -sb "back-$owner" | cut -f1) bytes"
done
for at in {0..5}; do curl -s "127.0.0.1:2748$at/metrics" | grep -E '^kinfold_bucket_(put_bytes|missing|objections)' | xargs; done
service status
