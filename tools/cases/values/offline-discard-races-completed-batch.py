#!/usr/bin/env python3
# An acknowledged value keeps a name (P1, P402), if the owner discards a removed device's rename of it while another device completes that batch.
import os

from removedbatch import discard, judge, leave_orphans

leave_orphans(
    "--put a B --put b A --put index 1 --put will2 precious --delete will",
    {"laptop": os.environ["KINFOLD_090"]},
)
discard()
judge(is_online=False)
