#!/bin/bash
# A metered phone uploads no settled film for a guardian change that all have declined, and whose newcomer has a whole copy (P118).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../tools/cases/family.bash"
phone a n1 $G; found a $G; head -c 10M /dev/urandom >film; put a film --file film; rounds 3 a $G
if [ $CONTROL != 1 ]; then                             # the trigger
  enlist a n1; k a guardians change --add n1 --remove g5 >/dev/null || die change; rounds 3 a n1 $G
  [ "$(k n1 status | jq '.held[0].bytes > 1e7')" = true ] || die "no copy"
  id=$(k a requests | jq -r '.requests[0].id'); for g in $G; do k $g decline $id >/dev/null || die decline; done
fi
rounds 3 $G a n1; DAY=35; rounds 3 a $G n1; wipe_relays
on_day $DAY timeout 4 "$K" --home g1 serve --metered >/dev/null 2>&1
for i in 0 1; do want "relay $i got the film from the metered guardian" "$(( $(du -sm r$i/data | cut -f1) > 9 ))" 0; done
exit $BAD
