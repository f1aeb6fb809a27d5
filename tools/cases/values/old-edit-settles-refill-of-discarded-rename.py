#!/usr/bin/env python3
# An acknowledged value keeps a name (P1, P402), if the owner discards a removed device's rename of it and a device of 0.9.0 has edited a later put of that batch.
import os

from removedbatch import discard, judge, leave_orphans

leave_orphans(
    "--put will2 precious --put will fresh --put index 1", {"laptop": os.environ["KINFOLD_090"]}
)
discard()
judge(is_online=True)
