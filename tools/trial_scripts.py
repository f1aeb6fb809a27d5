#!/usr/bin/env python3
"""Print a fleet script in which each identity is one trial of a single question.

recovery: an identity saves some megabytes, loses its device, and recovers on a phone that stays
online. photo: an identity saves some megabytes as one value, and a short note right after it.
Windows are drawn as in contact_model.py, and every identity has guardians of its own.
"""

import argparse
import json
import random
from collections.abc import Iterator
from typing import Any

from contact_model import windows

Record = dict[str, Any]
DAY_S = 86_400
RECOVERY_VALUE_BYTES = 1_000_000


class Trials:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.rng = args, random.Random(args.seed)
        self.day_s: float = DAY_S if args.wakes else 300
        self.end: float = 10 * self.day_s

    def script(self) -> list[Record]:
        names = [f"u{number}" for number in range(self.args.identities)]
        records = [record for name in names for record in self._trial(name)]
        steps = sorted((record for record in records if "do" in record), key=lambda s: s["at"])
        return [*(r for r in records if "do" not in r), *steps, {"at": self.end, "do": "end"}]

    def _trial(self, name: str) -> Iterator[Record]:
        device, guardians = f"{name}-1", [f"{name}-g{number}" for number in range(5)]
        phones = [self._phone(phone) for phone in (device, *guardians)]
        yield from phones
        yield {"identity": name, "devices": [device], "guardians": guardians}
        at = phones[0]["online"][0][0] if self.args.wakes else 0
        put = {"at": at, "do": "put", "identity": name, "phone": device}
        size = round(self.args.megabytes * 1e6)
        if self.args.question == "photo":
            yield put | {"key": "photo", "bytes": size}
            yield put | {"key": "note", "bytes": 300}
            return
        for offset in range(0, size, RECOVERY_VALUE_BYTES):
            yield put | {"key": f"file/{offset}", "bytes": min(RECOVERY_VALUE_BYTES, size - offset)}
        at = round((4 + self.rng.uniform(7, 23) / 24) * self.day_s, 3)
        yield {"phone": f"{name}-new", "mbit": self.args.mbit}
        yield {"at": at, "do": "lose", "phone": device}
        recover = {"at": at, "do": "recover", "identity": name, "phone": f"{name}-new"}
        yield recover | {"approvers": guardians}

    def _phone(self, name: str) -> Record:
        phone: Record = {"phone": name, "mbit": self.args.mbit}
        if not self.args.wakes:
            return phone
        online: list[list[float]] = []
        for window in windows(self.rng, self.args.wakes):
            start, end = (round(minutes * 60, 3) for minutes in window)
            if online and start <= online[-1][1]:
                online[-1][1] = end
            elif start < self.end:
                online.append([start, end])
        return phone | {"online": online}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("question", choices=("recovery", "photo"))
    parser.add_argument("--identities", type=int, default=1)
    parser.add_argument("--megabytes", type=float, default=50)
    parser.add_argument("--wakes", type=int, default=0, help="in a day; 0 is always online")
    parser.add_argument("--mbit", type=float, default=20, help="the speed of every link")
    parser.add_argument("--seed", type=int, default=1)
    for record in Trials(parser.parse_args()).script():
        print(json.dumps(record))


if __name__ == "__main__":
    main()
