#!/usr/bin/env python3
# An acknowledged value keeps a name (P1, P402), if the owner deletes the new name that a removed device's batch gave it, and a device of 0.9.0 has edited a later put of that batch.
import os

from removedbatch import delete_or_discard, judge, leave_orphans

leave_orphans(
    "--put will2 precious --put will fresh --put index 1", {"laptop": os.environ["KINFOLD_090"]}
)
delete_or_discard()
judge(is_online=True)
