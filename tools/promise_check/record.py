"""The record: all that clients sent and got back, and every fault, as JSON Lines."""

import json
import threading
import time
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


class Record:
    def __init__(self, path: Path) -> None:
        self._file = path.open("w", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()
        self._began = time.monotonic()

    def now(self) -> float:
        return time.monotonic() - self._began

    def add(self, event: str, **fields: Any) -> Entry:
        with self._lock:
            entry = {"event": event, "end": self.now(), **fields}
            self._file.write(json.dumps(entry) + "\n")
        return entry


def read(path: Path) -> list[Entry]:
    with path.open(encoding="utf-8") as file:
        return [json.loads(line) for line in file]


def where(entry: Entry) -> str:
    return f"{entry['node']} at {entry['end']:.1f} s"
