#!/usr/bin/env python3
# An acknowledged value keeps a name (P1, P402), if the owner deletes or overwrites the orphan of its new name while another device completes a swap of that batch.
import os

from removedbatch import delete_or_discard, judge, leave_orphans

leave_orphans(
    "--put a B --put index 1 --put b A --put will2 precious --delete will",
    {"laptop": os.environ["KINFOLD_090"]},
)
delete_or_discard()
judge(is_online=False)
