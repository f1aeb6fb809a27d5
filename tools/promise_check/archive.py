"""Thousands of distinct keys, imported in batches and read back by `list` and `export`.

A key ends in its batch's number and decides its own value, so the record needs only counts.
"""

import hashlib
import itertools
import random
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

from .nodes import Phone

CONTEXT = "archive"
# Batches interleave in each folder. Some names are the start of others, and one is very long.
FOLDERS = ("a", "ab", "ab/c", "photos/2026", "photos/2027", "é ü", "/".join(["deep" * 50] * 4))
BATCH_KEYS = 300
BATCHES_MAX = 12


class Archive:
    def __init__(self) -> None:
        self._batches = itertools.count()

    def use(self, phone: Phone, draw: random.Random) -> None:
        if draw.random() < 0.4 and (batch := next(self._batches)) < BATCHES_MAX:
            self._import(phone, batch, draw)
        else:
            folder = draw.choice(FOLDERS)
            draw.choice([self.scan, self.export])(phone, draw.choice(["", f"{folder}/"]))

    def scan(self, phone: Phone, prefix: str) -> Any:
        def summarize(out: Any) -> Any:
            keys = [entry["key"] for entry in out["keys"]]
            wrong = [
                entry["key"]
                for entry in out["keys"]
                if [version["bytes"] for version in entry["versions"]] != [_size(entry["key"])]
            ]
            wrong += [after for before, after in itertools.pairwise(keys) if before >= after]
            return _summary(prefix, keys, wrong + [k for k in keys if not k.startswith(prefix)])

        return phone.call("list", prefix, "--settled", context=CONTEXT, summarize=summarize)

    def export(self, phone: Phone, prefix: str) -> Any:
        with tempfile.TemporaryDirectory(dir=phone.world.folder) as folder:

            def summarize(_: Any) -> Any:
                paths = (path for path in Path(folder).rglob("*") if path.is_file())
                files = {prefix + str(path.relative_to(folder)): path for path in paths}
                wrong = [key for key, path in files.items() if path.read_bytes() != _value(key)]
                return _summary(prefix, [*files], wrong)

            words = ("export", folder, "--settled", f"--prefix={prefix}")
            return phone.call(*words, context=CONTEXT, summarize=summarize)

    def _import(self, phone: Phone, batch: int, draw: random.Random) -> None:
        keys = [
            f"{draw.choice(FOLDERS)}/{draw.getrandbits(48):x}.{batch}" for _ in range(BATCH_KEYS)
        ]
        with tempfile.TemporaryDirectory(dir=phone.world.folder) as folder:
            for key in keys:
                path = Path(folder, key)
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(_value(key))
            counts = {f"{one}/": sum(key.startswith(f"{one}/") for key in keys) for one in FOLDERS}
            sent = {"batch": str(batch), "counts": counts | {"": len(keys)}}
            phone.call(
                "import", folder, "--wait", context=CONTEXT, summarize=lambda out: out | sent
            )


def _summary(prefix: str, keys: list[str], wrong: list[str]) -> dict[str, Any]:
    batches = Counter(key.rpartition(".")[2] for key in keys)
    return {"prefix": prefix, "batches": batches, "wrong": wrong[:5]}


def _size(key: str) -> int:
    """Mostly small or empty. One in 128 is about 32 KiB, where the store changes its way."""
    kind, size = hashlib.sha256(key.encode()).digest()[:2]
    return size + 32_640 if kind < 2 else size


def _value(key: str) -> bytes:
    return hashlib.shake_128(key.encode()).digest(_size(key))
