#!/usr/bin/env python3
"""Plays random, awkward fleet scripts, and looks for wrong answers and for missing ones.

    python3 tools/odd_scripts.py --seeds 1 200            # in `fleet sim`
    python3 tools/odd_scripts.py --seeds 1 10 --real      # in `fleet run`
    python3 tools/odd_scripts.py --returning              # each also adds a removed phone again

Each script ends in a long calm with every phone online, by when all that can finish must have.
The folder of a failed script is kept.
"""

import argparse
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from check_history import value_digest

Line = dict[str, Any]
STORM_S, CALM_S = 600, 3000
SPEED = 60
ENDS = {"done", "refused", "busy"}
OPERATIONS = ("rotate", "add_device", "remove_device", "set_guardians", "recover")


class Script:
    """Only two phones of the pool have their disks harmed, so a quorum always lives."""

    def __init__(self, seed: int, is_returning: bool) -> None:
        self.draw = draw = random.Random(seed)
        self.relays = draw.choice([0, 1, 2, 2, 3])
        self.pool = [f"g{index}" for index in range(9)]
        self.frail = draw.sample(self.pool, 2)
        self.phones = list(self.pool)
        self.identities: list[Line] = []
        self.known: dict[str, list[str]] = {}
        self.recoverers: list[str] = []
        self.backups: dict[str, bool] = {}
        for name in ["ann", "bob"][: draw.randint(1, 2)]:
            count, threshold = draw.choice([(5, 3), (5, 3), (6, 4), (7, 4), (7, 5), (9, 5)])
            holders = draw.sample(self.pool, draw.randint(count, 9))
            self.known[name] = []
            devices = [self._new_phone(name) for _ in range(draw.randint(1, 3))]
            self.identities.append(
                {"identity": name, "devices": devices, "threshold": threshold}
                | {"guardians": holders[:count], "friends": holders[count:]}
            )
        steps: list[Line] = []
        grain = draw.choice([1, 20, 100])
        for at in sorted(draw.randrange(0, STORM_S, grain) for _ in range(draw.randint(8, 70))):
            steps.append({"at": at} | self._step())
        self.away = self._plant_return(steps) if is_returning else None
        steps.append({"at": STORM_S, "do": "relays", "state": "up"})
        for name, phones in self.known.items():
            for phone in phones + self.pool:
                steps.append({"at": CALM_S, "do": "read", "identity": name, "phone": phone})
        steps.append({"at": CALM_S + 120, "do": "end"})
        self.lines = [self._declare(phone) for phone in self.phones] + self.identities + steps

    def _new_phone(self, identity: str) -> str:
        self.phones.append(f"{identity}{len(self.known[identity])}")
        self.known[identity].append(self.phones[-1])
        return self.phones[-1]

    def _plant_return(self, steps: list[Line]) -> str:
        """A device sleeps through the storm, saves, and is removed and added again meanwhile."""
        name, devices = self.identities[0]["identity"], self.identities[0]["devices"]
        away, draw = self._new_phone(name), self.draw
        devices.append(away)
        change = {"identity": name, "phone": devices[0], "device": away}
        steps.insert(0, {"at": 0, "do": "remove_device"} | change)
        steps.append({"at": draw.randrange(STORM_S // 4), "do": "add_device"} | change)
        saves: list[Line] = [{"do": "delete"}, *({"do": "put", "bytes": n} for n in (40, 65537))]
        for _ in range(8):
            save = draw.choice(saves)
            where = {"identity": name, "phone": away, "key": f"k{draw.randrange(8)}"}
            steps.append({"at": draw.randrange(STORM_S)} | save | where)
        steps.sort(key=lambda step: step["at"])
        return away

    def _declare(self, phone: str) -> Line:
        line: Line = {
            "phone": phone,
            "clock": self.draw.choice([0, 0, 90, -86400, 10**8, -(10**9)]),
        }
        if phone == self.away:
            line["online"] = [(STORM_S, 2 * CALM_S)]
        elif self.draw.random() < 0.6:
            edges = sorted(self.draw.sample(range(0, STORM_S, 10), 2 * self.draw.randint(0, 6)))
            line["online"] = [*zip(edges[::2], edges[1::2]), (STORM_S, 2 * CALM_S)]
        return line

    def _step(self) -> Line:
        draw = self.draw
        identity = draw.choice(self.identities)
        name, known = identity["identity"], self.known[identity["identity"]]
        weights = {"put": 20, "delete": 4, "read": 12, "rotate": 4, "add_device": 3}
        weights |= {"remove_device": 3, "set_guardians": 3, "recover": 2, "relays": 2}
        weights |= {"crash": 5, "lose": 1, "wipe": 3, "backup": 3, "restore": 3}
        (do,) = draw.choices(list(weights), list(weights.values()))
        step: Line = {"do": do, "identity": name, "phone": draw.choice(known)}
        if do in ("put", "delete"):
            size = draw.choices([0, 40, 65536, 65537, 700_000], [1, 12, 1, 1, 1])[0]
            return (
                step | {"key": f"k{draw.randrange(5)}"} | ({"bytes": size} if do == "put" else {})
            )
        if do == "read":
            return step | {"phone": draw.choice([step["phone"], draw.choice(known + self.pool)])}
        if do == "add_device":
            # check_history.py would take a loser's later reads for those of its recovery.
            others = [phone for phone in known if phone not in self.recoverers]
            is_new = draw.random() < 0.7
            return step | {"device": self._new_phone(name) if is_new else draw.choice(others)}
        if do == "remove_device":
            return step | {"device": draw.choice(known)}
        if do == "set_guardians":
            count = draw.randint(identity["threshold"] + 2, 2 * identity["threshold"] - 1)
            return step | {"guardians": draw.sample(self.pool, count)}
        if do == "recover":
            approvers = draw.sample(self.pool, draw.choice([2, 5, 9, 9, 9]))
            self.recoverers.append(self._new_phone(name))
            return step | {"phone": self.recoverers[-1], "approvers": approvers}
        if do == "relays":
            index = {"index": draw.randrange(self.relays)} if self.relays else {}
            state = draw.choice(["down", "up", "wipe"])
            return {"do": do, "state": state} | draw.choice([index, {}])
        if do == "rotate":
            return step
        phone = draw.choice(known + self.pool if do == "crash" else known + self.frail * 2)
        if do == "restore" and self.backups:
            phone = draw.choice(sorted(self.backups))
            return {"do": do, "phone": phone, "everything": self.backups[phone]}
        if do in ("backup", "restore"):
            self.backups[phone] = draw.random() < 0.3
            return {"do": "backup", "phone": phone, "everything": self.backups[phone]}
        return {"do": do, "phone": phone}


def unfinished(script: Script, history: list[Line]) -> Iterator[str]:
    """Judges only the phones whose disks were left alone."""
    steps = {number: line for number, line in enumerate(script.lines, 1) if "do" in line}
    harmed = {s["phone"] for s in steps.values() if s["do"] in ("lose", "wipe", "restore")}
    lost = {s["phone"] for s in steps.values() if s["do"] == "lose" or s.get("everything")}
    heard: dict[int, dict[str, Line]] = {number: {} for number in steps}
    for event in history:
        if "line" in event:
            heard[event["line"]][event["event"]] = event
    last = {(s["identity"], s["phone"]): heard[n] for n, s in steps.items() if s["do"] == "read"}
    done = [step for number, step in steps.items() if "done" in heard[number]]
    seats = Counter(device for identity in script.identities for device in identity["devices"])
    seats.update(step["device"] for step in done if step["do"] == "add_device")
    seats.update(step["phone"] for step in done if step["do"] == "recover")
    for number, step in steps.items():
        if "identity" not in step or step["phone"] in harmed:
            continue
        events, where = heard[number], f"line {number}: the {step['do']} on {step['phone']}"
        values = last[step["identity"], step["phone"]].get("view", {}).get("values")
        if "saved" in events and values is not None and not events.keys() & {"acked", "refused"}:
            if seats[step["phone"]] == 1:
                yield f"{where} was never acknowledged"
            elif why := judge_orphan(number, steps, heard, history, values.get(step["key"], [])):
                yield f"{where} {why}"
        if step["do"] in OPERATIONS and not events.keys() & ENDS:
            queue = [n for n, s in steps.items() if n <= number and s.get("phone") == step["phone"]]
            open_steps = [steps[n] for n in queue if not heard[n].keys() & ENDS]
            if not any(may_wait(one, lost, script.pool) for one in open_steps):
                yield f"{where} never ended"
    for name in script.known:
        views = [e["view"] for (i, _), e in last.items() if i == name and "view" in e]
        states = {(view["epoch"], view["state"]) for view in views if "values" in view}
        if len(states) > 1:
            yield f"the devices of {name} end in {len(states)} states"
        for view in views:
            if states and view["epoch"] > max(states)[0]:
                yield f"the devices of {name} end behind {view['phone']}"


def judge_orphan(
    number: int,
    steps: dict[int, Line],
    heard: dict[int, dict[str, Line]],
    history: list[Line],
    shown: list[str],
) -> str | None:
    """Only a save from an earlier seat may go unacknowledged, and the phone saves that again."""
    step, saved_s = steps[number], heard[number]["saved"]["t"]
    adds = [n for n, s in steps.items() if s["do"] == "add_device" and s["device"] == step["phone"]]
    proposals = [heard[n]["proposed"] for n in adds if "done" in heard[n]]
    commits = [e for e in history if e["event"] == "commit" and e["phone"] == step["phone"]]
    added = max(proposals, key=lambda proposal: proposal["t"], default=None)
    if not added or any(e["prior"] == added["prior"] and e["t"] < saved_s for e in commits):
        return "was never acknowledged"
    # What it saved before it was invited back may be a thief's, and is left alone (R11).
    if saved_s <= added["t"]:
        return None
    last_words = {
        value_digest(n, s["bytes"]) if s["do"] == "put" else None
        for n, s in steps.items()
        if (s.get("identity"), s.get("key")) == (step["identity"], step["key"])
        and "saved" in heard[n]
        and (n >= number or s["phone"] != step["phone"])
    }
    return None if last_words.issuperset(shown or [None]) else "was not saved again"


def may_wait(step: Line, lost: set[str], pool: list[str]) -> bool:
    """It names a phone that is gone, or perhaps too few approvers. Later ones queue behind it."""
    names_lost = lost & {step.get("device"), *step.get("guardians", [])}
    return bool(names_lost) or len(step.get("approvers", pool)) < len(pool)


def is_excused(problem: str, script: Script, history: list[Line]) -> bool:
    """check_history.py takes guardian changes to win in line order, but two devices' need not."""
    held = re.fullmatch(r"line (\d+): acknowledged while held only by (.*)", problem)
    if not held:
        return False
    name = script.lines[int(held[1]) - 1]["identity"]
    threshold = next(one["threshold"] for one in script.identities if one["identity"] == name)
    done = [script.lines[event["line"] - 1] for event in history if event["event"] == "done"]
    changes = [one for one in done if one["do"] == "set_guardians" and one["identity"] == name]
    holders = set(re.findall(r"\w+", held[2]))
    return len({change["phone"] for change in changes}) > 1 and any(
        len(holders & set(change["guardians"])) >= threshold for change in changes
    )


def play(binary: str, seed: int, is_real: bool, is_returning: bool) -> list[str]:
    script = Script(seed, is_returning)
    folder = Path(tempfile.mkdtemp(prefix=f"odd-{seed}-"))
    path, history = folder / "script.jsonl", folder / "history.jsonl"
    path.write_text("".join(json.dumps(line) + "\n" for line in script.lines))
    how = ["sim", f"--seed={seed}"]
    if is_real:
        how = ["run", f"--dir={folder}/fleet", f"--speed={SPEED}"]
    command = [
        binary,
        "fleet",
        *how,
        str(path),
        f"--history={history}",
        f"--relays={script.relays}",
    ]
    ran = subprocess.run(command, capture_output=True, text=True, check=False)
    if ran.returncode != 0:
        problems = [f"exit {ran.returncode}: {ran.stderr[-300:].strip()}"]
    else:
        checker = [sys.executable, str(Path(__file__).with_name("check_history.py"))]
        checker += [str(path), str(history), f"--slack={SPEED if is_real else 0}"]
        checked = subprocess.run(checker, capture_output=True, text=True, check=False)
        problems = checked.stdout.splitlines()[:-1] + checked.stderr.splitlines()[-1:]
        events = [json.loads(text) for text in history.read_text().splitlines()]
        problems = [p for p in problems if not is_excused(p, script, events)]
        problems += unfinished(script, events)
    if not problems:
        shutil.rmtree(folder)
    return [f"{folder} (--relays {script.relays}): {problem}" for problem in problems]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--binary", default="target/release/kinfold")
    parser.add_argument("--seeds", type=int, nargs=2, default=[1, 100], metavar=("FIRST", "LAST"))
    parser.add_argument("--real", action="store_true", help="use `fleet run`, about a minute each")
    parser.add_argument("--returning", action="store_true", help="make orphans in most scripts")
    arguments = parser.parse_args()
    seeds = range(arguments.seeds[0], arguments.seeds[1] + 1)
    failed = 0
    for seed in seeds:
        problems = play(arguments.binary, seed, arguments.real, arguments.returning)
        failed += bool(problems)
        for problem in problems[:4]:
            print(problem, flush=True)
    print(f"scripts={len(seeds)} failed={failed}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
