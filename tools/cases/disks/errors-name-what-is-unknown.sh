#!/bin/bash
# A failed put that may have saved must say so, and the sync of a copied draft must succeed and name a way out that works. Needs strace.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
phone ann; k ann create >/dev/null && k ann put note one >/dev/null || exit 2
said=$(strace -fqq -o /dev/null -e trace=fdatasync -e inject=fdatasync:error=EIO "$K" --home ann put note two 2>&1) && exit 2
want "the put exits with" $? 8
want "the put says that it may have saved" "$(grep -c 'may or may not have been saved' <<<"$said")" 1
k ann put note three >/dev/full 2>&1; want "a put that cannot print exits with" $? 8
cp -a ann copy
k copy sync >/dev/null; want "the sync exits with" $? 0
want "the sync names the way out" "$("$K" --home copy sync 2>&1 | grep -c 'kinfold abandon')" 1
k copy export-stale out >/dev/null && k copy abandon >/dev/null && k copy sync >/dev/null
want "the way out ends with" $? 0
exit $BAD
