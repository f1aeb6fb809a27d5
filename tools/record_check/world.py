"""The load, the faults and what people do, in storms and calms."""

from __future__ import annotations

import argparse
import asyncio
import ctypes
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from .common import (
    ARCHIVE_BATCH_KEYS,
    ARCHIVE_BATCHES_MAX,
    CONTEXTS,
    FEATURES,
    FIRST_TO_NAME_WRITES,
    FOLDERS,
    HOT_SCENES,
    QUOTA,
    SCENES,
    STALLS_MAX,
    WEEK_ROUNDS,
    Entry,
    Stop,
    value_of,
)
from .nodes import Node, Owner, Phone, Relay
from .sites import Sites
from .wires import Wire

SHIM = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *); static long ahead;
  if (!real) { ahead = atol(getenv("AHEAD_S")); real = dlsym(RTLD_NEXT, "clock_gettime"); }
  int result = real(id, t);
  if (!result && id == CLOCK_REALTIME) t->tv_sec += ahead;
  return result;
}"""


class World:
    events: list[Entry]
    shim: Path | None
    phones: list[Phone]
    extras: list[Phone]  # The phones of scenes.
    relays: list[Relay]
    owners: list[Owner]
    by_key: dict[str, Phone]
    by_journal: dict[str, str]
    undo: list[tuple[float, Callable[[], None]]]
    count: Counter[str]

    def __init__(self, args: argparse.Namespace, folder: Path, can_mount: bool) -> None:
        self.new_binary, self.folder, self.can_mount, self.r = (
            os.path.abspath(args.kinfold),
            folder,
            can_mount,
            random.Random(args.seed),
        )
        self.start_s, self.day, self.writing, self.events = (
            time.monotonic(),
            0,
            threading.Lock(),
            [],
        )
        for part in ("logs", "backups", "scratch"):
            (folder / part).mkdir()
        self.file = (folder / "record.jsonl").open("w")
        self.has = {name for name, share in FEATURES.items() if self.r.random() < share}
        self.has = (self.has | set(args.add.split(","))) - set(args.without.split(",")) - {""}
        if self.has & {"two_cells", "blackouts"}:
            self.has.add("cell")
        self.sites = Sites(self)
        self.shim = folder / "days.so"
        if (
            not shutil.which("cc")
            or subprocess.run(
                ["cc", "-shared", "-fPIC", "-o", self.shim, "-xc", "-", "-ldl"],
                input=SHIM.encode(),
                check=False,
            ).returncode
        ):
            self.shim = None
        self.missing = set() if can_mount else {"disk"}
        if (
            not self.shim
            or subprocess.run(
                ["unshare", "--time", "--boottime", "1", "true"], capture_output=True, check=False
            ).returncode
        ):
            self.missing |= {"days", "clocks", "deletion", "regret"}
        self.has |= (
            {"days", "compact", "large", "metered", "serve"} - set(args.without.split(","))
            if "ages" in self.has
            else set()
        )
        if args.upgrade_from:
            self.has.add("upgrade")
        if self.has & {"upgrade", *SCENES}:  # They need room, and phones that meet through relays.
            self.has -= {"quota", "tight", "listen"}
        if self.has & set(HOT_SCENES):
            self.has.discard("quota")
        self.has -= self.missing
        limits = [f"journal_bytes_max = {QUOTA}"] * ("quota" in self.has)
        limits += ["transfers_max = 2", "window_bytes = 262144", "cached_journals_max = 2"] * (
            "narrow" in self.has
        )
        self.limits = "\n[limits]\n" + "\n".join(limits) + "\n" if limits else ""
        limits += ["links_max = 9", "channels_max = 16", "link_window_bytes = 131072"] * (
            "tight" in self.has
        )
        # A crowd that fits one machine is too small to shut a gate of the usual size.
        limits += ["transfers_max = 2"] * ("slow" in self.has and "narrow" not in self.has)
        limits += ["total_bytes_max = 8000000"] * ("forget" in self.has)
        self.relay_limits = "\n[limits]\n" + "\n".join(limits) + "\n"
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.phones, self.relays, self.owners, self.by_key, self.by_journal = [], [], [], {}, {}
        self.rounds, self.extras = 0, []
        self.undo, self.count, self.loading, self.pool = [], Counter(), False, ThreadPoolExecutor(8)
        self.note(
            "profile",
            seed=args.seed,
            has=sorted(self.has),
            missing=sorted(self.missing),
            wall_s=time.time() - self.now(),
        )
        self.install(os.path.abspath(args.upgrade_from or args.kinfold))

    def install(self, binary: str) -> None:
        """Whatever starts from now on runs this program."""
        self.binary, self.is_old = binary, binary != self.new_binary
        said = subprocess.check_output([binary, "--version"], text=True)
        self.version = [int(number) for number in re.findall(r"\d+", said)[:3]]
        self.note("program", version=self.version, is_old=self.is_old)

    def expect(self, rule: str, what: str, got: object, wanted: object = True) -> None:
        self.note("expected", rule=rule, what=what, got=got, wanted=wanted)

    def now(self) -> float:
        return round(time.monotonic() - self.start_s, 4)

    def note(self, event: str, **entry: Any) -> None:
        with self.writing:
            entry = dict(e=event, t=self.now(), day=self.day, **entry)
            self.events.append(entry)
            self.file.write(json.dumps(entry) + "\n")

    def mount(self, path: Path, flags: int, options: str) -> int:
        return int(
            ctypes.CDLL(None).mount(b"tmpfs", bytes(path), b"tmpfs", flags, options.encode())
        )

    def program(self, node: Node) -> tuple[list[str], dict[str, str]]:
        env, ahead = dict(os.environ, TOKIO_WORKER_THREADS="2"), self.day * 86400
        if ahead or node.skew_s:
            env.update(AHEAD_S=str(ahead + node.skew_s), LD_PRELOAD=str(self.shim))
        return ["unshare", "--time", "--boottime", str(ahead)] * bool(ahead) + [self.binary], env

    def learn(self, status: Entry) -> None:
        for j in filter(None, [status["own"], *status["held"]]):
            owner = next((o for o in self.owners if o.name == j["I"]), None)
            if (
                owner
                and j["members"]
                and j["epoch"] is not None
                and j["epoch"] > owner.epoch
                and j["phase"] != "draft"
            ):

                def role(role: str, j: Entry = j) -> list[Phone]:
                    return [
                        p for p in self.phones if [p.name, role] in [m[:2] for m in j["members"]]
                    ]

                owner.epoch, owner.threshold = j["epoch"], j["threshold"]
                for p in set(owner.devices) - set(role("device")):
                    p.removed_s, p.removed_round = self.now(), self.rounds
                owner.devices, owner.guardians, owner.friends = (
                    role("device"),
                    role("guardian"),
                    role("friend"),
                )

    def new_phone(self, owner: Owner | None = None) -> Phone:
        prefix = owner.name.lower() if owner else "g"
        self.count[prefix] += 1
        return Phone(self, f"{prefix}{self.count[prefix]}", owner)

    def alive(self) -> list[Phone]:
        return [p for p in self.phones if not p.gone and not p.off]

    # ---- The load: what one phone does in one turn.

    def load(self, r: random.Random) -> None:
        while self.loading:
            phones = self.alive()
            p = r.choices(phones, [x.pace * (2.5 if x.owner else 1) for x in phones])[0]
            if p.paused or not p.lock.acquire(blocking=False):
                time.sleep(0.002)
                continue
            try:
                self.turn(p, r)
            except Exception:  # noqa: BLE001
                self.note("harness", what=traceback.format_exc())
            finally:
                p.lock.release()

    def turn(self, p: Phone, r: random.Random) -> None:
        x = r.random() * (0.92 if self.is_old else 1)
        if not p.owner or x < 0.3:
            if r.random() < 0.15:
                p.call("status")
            elif not p.process or r.random() < 0.2:
                kill_s = (
                    r.uniform(0.003, 0.06) if "kill" in self.has and r.random() < 0.12 else None
                )
                p.call(
                    "sync",
                    "--at-most",
                    r.choice(["5ms", "30ms", "200ms", "200ms", "500ms"]),
                    *["--complete"] * bool(p.owner and not self.is_old and r.random() < 0.1),
                    kill_s=kill_s,
                )
        elif x < 0.33 and "archive" in self.has:
            self.use_archive(p, r)
        elif x < 0.6:
            self.write(p, r)
        elif x < 0.66:
            self.apply(p, r) if "apply" in self.has else self.write(p, r)
        elif x < 0.69 and "changes" in self.has:
            self.follow_changes(p, r)
        elif x < 0.71 and "look_ups" in self.has:
            self.look_up(p, r)
        elif x < 0.8:
            self.view(
                p, r.choice(CONTEXTS), r.choice(["latest", "settled", "history"]), self.key(r)[:2]
            )
        elif x < 0.87:
            context, key, scope = r.choice(CONTEXTS), self.key(r), r.choice(["latest", "settled"])
            scope = r.choice([scope, scope, "history"])
            p.call(
                "get",
                key,
                "-c",
                context,
                *[f"--{scope}"] * (scope != "latest"),
                "--nth",
                r.choice("1112" if scope != "history" else "1235"),
                ctx=context,
                key=key,
            )
        elif x < 0.92:
            p.call("status")
        elif x < 0.95:
            self.view(p, "", "latest", "k0")
            if p.call("wait", limit=r.choice(["50ms", "600ms"]))["rc"] == 0:
                self.view(p, "", "latest", "k0")
        elif x < 0.965:
            p.call("health", *["--check"] * (r.random() < 0.3))
        elif x < 0.975:
            p.call("chain", of=p.owner.name)
        elif x < 0.985 and "orphans" in self.has:
            if found := (p.call("orphans")["out"] or {}).get("orphans"):
                it = r.choice(found)
                p.call(
                    "orphans",
                    it["key"],
                    "-c",
                    it["context"],
                    r.choice(["--keep", "--discard"]),
                    ctx=it["context"],
                    key=it["key"],
                    orphaned=[x["bytes"] for x in found if x["key"] == it["key"]],
                )
        elif x < 0.99 and "batches" in self.has:
            self.batch(p, r)
        elif x < 0.995 and p.process:
            self.race(p, r)

    def key(self, r: random.Random) -> str:
        return f"k{min(int(r.paretovariate(0.6)) - 1, r.randrange(300)):03}"

    def size(self, owner: Owner, context: str, key: str, r: random.Random) -> int:
        x, large = max(r.random(), r.random() * ("ages" in self.has)), "large" in self.has
        size = (
            r.randrange(300)
            if x < 0.82
            else r.randrange(9000)
            if x < 0.9 or not large
            else 65536 + r.randint(-3, 3)
            if x < 0.93
            else r.randrange(65537, 260000)
            if x < 0.998
            else r.randrange(1 << 20, 3 << 20)
        )
        with self.writing:
            while size in owner.sizes[context, key]:
                size += 1
            owner.sizes[context, key].add(size)
        return size

    def view(self, p: Phone, context: str, scope: str, prefix: str = "", **notes: Any) -> Entry:
        return p.call(
            "list",
            prefix,
            "-c",
            context,
            *[f"--{scope}"] * (scope != "latest"),
            ctx=context,
            scope=scope,
            prefix=prefix,
            **notes,
        )

    def write(self, p: Phone, r: random.Random) -> None:
        notes: Entry
        context, key, looks, words, notes = (
            r.choice(CONTEXTS),
            self.key(r),
            r.random() < 0.5,
            [],
            {},
        )
        tag = f"{p.name}@{self.now()}"
        if looks:
            self.view(p, context, "history", key, before=tag)
            if not p.process:  # Nothing can arrive before the write.
                self.view(p, context, "latest", key, shown_to=tag)
        deletes = r.random() < 0.15
        names = r.random() < 0.2 and self.version >= FIRST_TO_NAME_WRITES
        if names and (seen := self.view(p, context, "latest", key)["out"]) is not None:
            now = [v[0] for v in seen.get(key, [])]
            named = r.choice([now, now, now, now[1:], now + ["0" * 12]])
            if named or not deletes:
                words = ["--replaces", ",".join(named)] if named else ["--new"]
                notes = {"named": named, "had": now}
        if r.random() < 0.08:
            words.append("--wait")
        kill_s = r.uniform(0.002, 0.03) if "kill" in self.has and r.random() < 0.04 else None
        size = None if deletes else self.size(p.owner, context, key, r)
        p.call(
            "delete" if deletes else "put",
            key,
            "-c",
            context,
            *words,
            limit="400ms",
            kill_s=kill_s,
            tag=tag,
            ctx=context,
            key=key,
            size=size,
            data=b"" if size is None else value_of(p.owner.name, context, key, size),
            **notes,
        )
        if looks:
            self.view(p, context, "history", key, after=tag)

    def apply(self, p: Phone, r: random.Random) -> None:
        """A batch of puts and deletes, which mostly names what it replaces."""
        context, keys = r.choice(CONTEXTS), sorted({self.key(r) for _ in range(r.randint(2, 6))})
        sizes = {k: None if r.random() < 0.25 else self.size(p.owner, context, k, r) for k in keys}
        words, notes = ["--wait"] * (r.random() < 0.08), Entry()
        if r.random() < 0.7 and (seen := self.view(p, context, "latest", "k")["out"]) is not None:
            expected = {key: [v[0] for v in seen.get(key, [])] for key in keys}
            had = [fact for facts in expected.values() for fact in facts]
            if r.random() < 0.15:
                expected[r.choice(keys)].append("0" * 12)
            for key, facts in expected.items():
                words += ["--expect", key, ",".join(facts) or "none"]
            named = [fact for facts in expected.values() for fact in facts]
            notes = {"had": had, "named": named, "expected": expected}
        kill_s = r.uniform(0.002, 0.03) if "kill" in self.has and r.random() < 0.1 else None
        self.save_batch(p, context, sizes, *words, limit="400ms", kill_s=kill_s, **notes)

    def save_batch(
        self, p: Phone, context: str, sizes: dict[str, int | None], *words: str, **notes: Any
    ) -> None:
        with tempfile.TemporaryDirectory(dir=self.folder / "scratch") as folder:
            for key, size in sizes.items():
                if size is not None:
                    Path(folder, key).write_bytes(value_of(p.owner.name, context, key, size))
                words += ("--delete", key) if size is None else ("--file", key, f"{folder}/{key}")
            notes.update(ctx=context, edits=sizes, size=sum(filter(None, sizes.values())))
            p.call("apply", "-c", context, *words, **notes)

    def follow_changes(self, p: Phone, r: random.Random) -> None:
        """The app keeps its tokens whatever befalls the phone, and at times uses an older one."""
        context, scope = r.choice(CONTEXTS), r.choice(["latest", "settled"])
        since = p.tokens[-1:] if r.random() < 0.8 else r.sample(p.tokens, len(p.tokens))[:1]
        self.view(p, context, scope)
        if page := p.call("changes", *since, since=since)["out"]:
            p.tokens.append(page["token"])
            self.view(p, context, scope)

    def look_up(self, p: Phone, r: random.Random) -> None:
        """As a server would, over this phone's wires. Half of the servers keep their state."""
        o, has_state = p.owner, r.random() < 0.5
        journal = next(journal for journal, name in self.by_journal.items() if name == o.name)
        state = ["--state", str(self.folder / "scratch" / f"{o.name}.keys")] * has_state
        p.call("keys", journal, o.identity, *p.contacts(), *state, limit="500ms", kept=has_state)

    def race(self, p: Phone, r: random.Random) -> None:
        """Three edits of one version at once, through `serve`."""
        key = self.key(r)
        if (seen := self.view(p, "", "latest", key)["out"]) and (
            named := [v[0] for v in seen[key]]
        ):

            def edit(size: int) -> None:
                p.call(
                    "put",
                    key,
                    "--replaces",
                    ",".join(named),
                    locked=False,
                    ctx="",
                    key=key,
                    size=size,
                    named=named,
                    data=value_of(p.owner.name, "", key, size),
                )

            threads = [
                threading.Thread(target=edit, args=[self.size(p.owner, "", key, r)])
                for _ in range(3)
            ]
            for t in threads:
                t.start()
            for t in threads:
                t.join()

    def batch(self, p: Phone, r: random.Random) -> None:
        keys = [f"f{i:03}" for i in r.sample(range(250), r.choice([10, 70, 200]))]
        sizes: Entry = {
            key: self.size(p.owner, "b", key, r) if r.random() < 0.05 else None for key in keys
        }
        with self.writing:
            for key in keys:
                if sizes[key] is None:
                    sizes[key] = next(s for s in range(1 << 20) if s not in p.owner.sizes["b", key])
                    p.owner.sizes["b", key].add(sizes[key])
        kill_s = r.uniform(0.005, 0.05) if "kill" in self.has and r.random() < 0.2 else None
        self.import_files(p, sizes, kill_s)
        self.view(p, "b", r.choice(["latest", "settled"]))

    def import_files(self, p: Phone, sizes: dict[str, int], kill_s: float | None = None) -> None:
        with tempfile.TemporaryDirectory(dir=self.folder / "scratch") as folder:
            for key, size in sizes.items():
                (path := Path(folder, key)).parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(value_of(p.owner.name, "b", key, size))
            p.call("import", folder, "-c", "b", ctx="b", sizes=sizes, kill_s=kill_s)

    def use_archive(self, p: Phone, r: random.Random) -> None:
        """Thousands of distinct keys in folders, mostly small or empty.

        One in 128 has about 32 KiB, where the store changes its way.
        """
        if r.random() < 0.4 and p.owner.batches < ARCHIVE_BATCHES_MAX:
            p.owner.batches += 1
            keys = (f"{r.choice(FOLDERS)}/{r.getrandbits(48):x}" for _ in range(ARCHIVE_BATCH_KEYS))
            self.import_files(
                p, {key: r.randrange(256) + 32_640 * (r.random() < 1 / 128) for key in keys}
            )
        else:
            self.view(p, "b", "settled", r.choice(FOLDERS) + r.choice(["", "/"]))

    # ---- Faults. At no time may more guardians of one identity have failed than its threshold allows.

    def unsound(self, owner: Owner, p: Phone) -> bool:
        return p.gone or p.hurt or p.away or p in owner.bad

    def may_fail(self, *phones: Phone) -> bool:
        return all(
            sum(self.unsound(o, g) or g in phones for g in guardians) <= len(guardians) - threshold
            for o in self.owners
            for guardians, threshold in o.sets
        )

    def fail(self, p: Phone, why: str) -> None:
        for o in self.owners:
            if p in o.friends or any(p in guardians for guardians, _ in o.sets):
                o.bad[p] = (why, self.now())

    def later(self, seconds: float, action: Callable[[], None]) -> None:
        self.undo.append((self.now() + seconds, action))

    def fault(self) -> None:
        r, p, relay = self.r, self.r.choice(self.alive()), self.r.choice(self.relays)
        weights = {
            "serve": 5,
            "kill": 3,
            "pause": 1,
            "cut": 3,
            "relays": 2,
            "data": 2.5,
            "rot": 0.7,
            "home": 1,
            "lose": 0.35,
            "disk": 1.5,
            "moves": 0.5,
            "clocks": 0.5,
            "away": 0.6,
            "two_left": 0.3,
            "sites": 3,
            "bucket": 1,
        }
        kind = r.choices(list(weights), list(weights.values()))[0]
        if kind not in self.has:
            return
        if kind == "sites":
            self.sites.fault()
            return
        if kind == "bucket":
            self.sites.spoil_objects()
            return
        if kind == "two_left":
            self.leave_two(r.choice(self.owners))
            return
        if kind == "relays":
            what = r.choice(
                [
                    "kill",
                    "kill",
                    "term",
                    "pause",
                    "wipe",
                    "backup",
                    "old_data",
                    "flip",
                    "tear",
                    "disk",
                    "wipe_all",
                ]
            )
            if what == "pause":
                relay.pause(True)
                self.later(r.uniform(0.1, 1.5), lambda: relay.pause(False))
                return
            if what == "disk":
                if "disk" in self.has:
                    relay.squeeze(r.choice([0, 20000]))
                    self.later(r.uniform(0.3, 2), lambda: relay.squeeze(None))
                return
            for one in self.relays if what == "wipe_all" else [relay]:
                self.note("fault", kind="relay_stop", n=one.name)
                one.stop(signal.SIGTERM if what == "term" else signal.SIGKILL)
                if what == "backup":
                    one.back_up("data")
                elif (
                    what not in ("kill", "term")
                    and (what != "old_data" or one.backups)
                    and (what not in ("flip", "tear") or "rot" in self.has)
                ):
                    one.harm(what.replace("_all", ""), r)
                self.later(r.choice([0, 0.3, 1]), one.start)
            return
        with p.lock:
            served, metered = (
                bool(p.process),
                "metered" in self.has and r.random() < (0.7 if "ages" in self.has else 0.4),
            )
            if kind == "serve":
                if served:
                    p.stop(signal.SIGTERM)
                elif sum(bool(x.process) for x in self.phones) < 9:
                    p.serve(metered)
            elif kind == "kill" and (up := [x for x in self.alive() if x.process]):
                with (x := r.choice(up)).lock:
                    self.note("fault", kind="kill", n=x.name)
                    x.stop()
                    x.serve(metered)
            elif kind == "pause":
                p.pause(True)
                self.later(r.uniform(0.1, 2), lambda: p.pause(False))
            elif kind == "cut":
                modes: list[str | int] = ["refuse", "hole", "slow", 4000, 20000, 200000]
                mode = r.choice([*modes, "mute", "deaf"])
                self.cut(p, mode, r.sample(p.wires, r.randint(1, len(p.wires))), r.uniform(0.3, 4))
            elif kind == "clocks":
                p.stop()
                p.skew_s = r.choice([0, 0, -400 * 86400, 400 * 86400, -3600, 5 * 86400])
                self.note("fault", kind="clock", n=p.name, skew_s=p.skew_s)
            elif kind == "away" and self.may_go_away(p):
                p.stop()
                p.squeeze(None)
                self.mend(p)
                p.away = p.off = True
                self.note("fault", kind="away", n=p.name)
            elif kind == "disk":
                p.squeeze(r.choice([0, 0, 4096, 20000, 100000]))
                self.later(r.uniform(0.3, 3), lambda: p.squeeze(None))
            elif (
                kind == "moves"
                and not p.rotten
                and not p.stale
                and not any(o.bad.get(p, [0])[0] == "seat_lost" for o in self.owners)
            ):
                self.move(p)
            elif kind in ("data", "home") and (kind not in p.backups or r.random() < 0.3):
                p.stop()
                p.back_up(kind)
            elif kind in ("data", "rot") and self.may_fail(p):
                p.stop()
                p.hurt, p.rotten = True, p.rotten or kind == "rot"
                p.harm(
                    r.choice(["wipe", "old_data"] if kind == "data" else ["flip", "flip", "tear"]),
                    r,
                )
            elif (
                kind in ("home", "lose")
                and self.may_fail(p)
                and self.may_lose_device(p)
                and not self.is_newcomer(p)
            ):
                p.stop()
                if kind == "home":
                    self.fail(p, "seat_lost")
                    p.stale, p.rotten = bool(p.owner), True
                    p.harm("old_home", r)
                    del p.backups["home"]
                else:
                    self.destroy(p)
            if served and kind not in ("serve", "pause"):
                p.serve(metered)

    def cut(self, p: Phone, mode: str | int, wires: list[Wire], seconds: float) -> None:
        """The record calls a wire closed only while it surely is."""
        self.mend(p)
        p.is_cut = True
        for wire in wires:
            wire.set(mode)
        self.note("fault", kind="cut", n=p.name, mode=mode, all=len(wires) == len(p.wires))
        self.later(seconds, partial(self.mend, p))

    def leave_two(self, o: Owner) -> None:
        """For 3 s just two of its guardians are in reach, so nothing new may be acknowledged."""
        for g in self.r.sample(o.guardians, len(o.guardians))[2:]:
            self.cut(g, "refuse", g.wires, 3)

    def may_go_away(self, p: Phone) -> bool:
        busy = (
            p.hurt
            or p.stale
            or any(p in o.bad or (o.deal and o.deal["lead"] is p) for o in self.owners)
            or self.is_newcomer(p)
        )
        seated = not p.owner or p.out or p in p.owner.devices
        return (
            not busy
            and seated
            and self.may_fail(p)
            and self.may_lose_device(p)
            and p.call("status")["rc"] == 0
            and not p.status["operations"]
        )

    def come_back(self, share: float) -> None:
        for p in self.phones:
            if p.away and self.r.random() < share:
                p.away = p.off = False
                self.note("fault", kind="back", n=p.name)

    def is_newcomer(self, p: Phone) -> bool:
        return any(o.deal and p in o.deal["fresh"] for o in self.owners)

    def may_lose_device(self, p: Phone) -> bool:
        o = p.owner
        return not o or (
            not (o.recovery and p in o.recovery["phones"])
            and (
                p.out
                or any(
                    d is not p and not (d.gone or d.out or d.stale or d.hurt or d.away)
                    for d in o.devices
                )
            )
        )

    def destroy(self, p: Phone) -> None:
        with p.lock:
            p.stop()
            self.fail(p, "gone")
            p.gone = True
            self.note("fault", kind="destroy", n=p.name)
            shutil.rmtree(p.home, ignore_errors=True)
            for path in p.backups.values():
                shutil.rmtree(path, ignore_errors=True)

    def mend(self, p: Phone) -> None:
        if p.is_cut:
            p.is_cut = False
            self.note("fault", kind="mend", n=p.name)
            for wire in p.wires:
                wire.set("open")

    def move(self, p: Phone) -> None:
        p.stop()
        p.squeeze(None)
        old, new = p.home, p.new_home()
        self.note("fault", kind="move", n=p.name)
        before = p.call("status")["out"]
        p.home = new
        p.init()
        if not (receipt := self.copy_over(p, old, new)):
            return
        if "cancel" in self.has and self.r.random() < 1 / 3:  # The receipt is then of no use.
            self.try_to_save(p, old)
            self.move_step(p, old, "cancel")
            p.call("move", "finish", receipt, forbidden=True)
            if self.r.random() < 0.5:
                self.move_step(p, new, "cancel")
            receipt = self.copy_over(p, old, new)
        key = self.move_step(p, old, "finish", receipt)["whole"]["key"]
        self.try_to_save(p, old)
        left = p.call("status")["out"]
        self.move_step(p, new, "unlock", key)
        self.note("moved", n=p.name, before=before, left=left, after=p.call("status")["out"])
        shutil.rmtree(old)
        p.backups.clear()

    def copy_over(self, p: Phone, old: Path, new: Path) -> str:
        """Takes a parcel to the new home. Gives the receipt, or "" if there is nothing to move."""
        p.home, parcel = new, str(self.folder / "scratch" / "parcel")
        asked = p.call("move", "request")["whole"]
        words = ["out", asked["request"], "--code", asked["code"], "--parcel", parcel]
        if not self.move_step(p, old, *words):
            return ""
        self.move_step(p, new, "in", parcel)
        return str(self.move_step(p, new, "receipt")["whole"]["receipt"])

    @staticmethod
    def try_to_save(p: Phone, home: Path) -> None:
        p.home = home
        p.call("put", "amid/move", data=b"never", ctx="", key="amid/move", size=5, forbidden=True)

    def move_step(self, p: Phone, home: Path, *words: str) -> Any:
        """Runs one step in `home`, maybe after a try that is killed. Gives None if there is nothing to move."""
        p.home = home
        for kill_s in [self.r.uniform(0.003, 0.04)] * (
            "kill" in self.has and self.r.random() < 0.5
        ) + [None]:
            if words[0] == "out":
                Path(words[-1]).unlink(missing_ok=True)
            done = p.call("move", *words, kill_s=kill_s, limit="30s")
            if done["rc"] == 0 or (kill_s is None and "moved in already" in done["err"]):
                return done
            if "nothing to move" in done["err"]:
                return None
        self.note("stall", what=f"{p.name}: move {words[0]} gave {done['rc']}: {done['err']}")
        raise Stop

    def purge(self) -> None:
        """Just after a calm, every data folder is lost or put back, but for one holder of each journal."""
        keep = {
            self.r.choice(
                [p for p in o.devices + o.guardians + o.friends if not p.away]
                + self.relays[:1] * (len(self.relays) == 2)
            )
            for o in self.owners
        }
        self.note("purge", keep=[node.name for node in keep])
        for node in (node for node in [*self.relays, *self.alive()] if node not in keep):
            node.stop()
            node.hurt = True
            node.harm(
                self.r.choice(["wipe", "old_data"]) if "data" in node.backups else "wipe", self.r
            )
        for relay in self.relays:
            relay.start()

    def pass_days(self, days: int, has_relays: bool = True) -> None:
        with_serve = []
        nodes = [*self.alive(), *self.extras, *self.relays]
        for node in nodes:
            node.lock.acquire()
            if node.process and isinstance(node, Phone):
                with_serve.append(node)
            node.stop(signal.SIGTERM)
        self.day += days
        self.note("days", days=days)
        for relay in self.relays if has_relays else ():
            relay.start()
        for p in with_serve:
            p.serve(p.metered)
        for node in nodes:
            node.lock.release()

    # ---- What owners and guardians do by hand.

    def lead(self, o: Owner, any_of: Phone | None = None) -> Phone | None:
        for d in self.r.sample(o.devices, len(o.devices)):
            if (
                not (d.gone or d.out or d.stale or d.off)
                and d is not any_of
                and d.call("status")["rc"] == 0
                and d.own().get("phase") == "active"
            ):
                return d
        return None

    def admit(self, lead: Phone, p: Phone, role: str) -> Any:
        if invitation := lead.call("invite", role)["whole"]:
            return p.call("accept", invitation["invitation"], role=role, of=lead.owner.name)[
                "whole"
            ]

    def add_device(self, o: Owner, lead: Phone, p: Phone | None = None) -> None:
        p = p or self.new_phone(o)
        if (it := self.admit(lead, p, "device")) and (
            lead.call("devices", "add", it["acceptance"], "--code", it["code"], who=p.name)["rc"]
            == 0
        ):
            p.out = p.stale = False

    def remove_device(self, lead: Phone, p: Phone) -> None:
        self.fail(p, "revoked")
        p.out = True
        lead.call("devices", "remove", p.key, who=p.name)

    def change(self, o: Owner, lead: Phone, extra: bool = False) -> None:
        """Replaces or reseats the failed guardians, and with `extra` changes something else too."""
        r, seen = self.r, {m[0]: m for m in lead.own()["members"]}
        if lead.status["operations"] or lead.own()["epoch"] != o.epoch:
            return
        failed = [g for g in o.guardians + o.friends if g.gone or g in o.bad or seen[g.name][3]]

        def usable(g: Phone) -> bool:
            return not (g.gone or g.out or g.stale or g.hurt or g.away or (g.owner is o)) and (
                not g.owner or (g in g.owner.devices and (not g.owner.recovery))
            )

        fresh = [
            g
            for g in failed
            if g in o.guardians
            and usable(g)
            and o.bad.get(g, [0])[0] != "resigned"
            and r.random() < 0.7
        ]
        leave = [g for g in failed if g not in fresh]
        friends: list[Phone]
        count, friends = len(o.guardians), []
        if extra:
            leave += r.sample(
                [g for g in o.guardians + o.friends if g not in failed], r.choice([0, 1, 1, 2])
            )
            count = r.choice([5, 5, 6, 7]) if "wide" in self.has else 5
            leave += [g for g in o.guardians if g not in leave + fresh][
                : max(0, len([g for g in o.guardians if g not in leave]) - count)
            ]
        stay = [g for g in o.guardians if g not in leave]
        for wanted in [fresh] * (count - len(stay)) + [friends] * (
            "wide" in self.has and extra and not o.friends
        ):
            free = [
                g
                for g in self.alive()
                if usable(g)
                and g not in o.guardians + o.friends + fresh + friends
                and (not g.owner or sum(bool(x.owner) for x in {*stay, *fresh}) < 2)
            ]
            wanted.append(r.choice(free) if free else self.new_phone())
        guardians = list(dict.fromkeys(stay + fresh))
        threshold = len(guardians) // 2 + 1
        if sum(g.hurt or g.away for g in guardians) > len(guardians) - threshold:
            return
        since = self.now()
        for g in fresh + friends:
            it = self.admit(lead, g, "friend" if g in friends else "guardian")
            if not it or lead.call("admit", it["acceptance"], "--code", it["code"])["rc"]:
                return
        words = [w for g in fresh + friends for w in ("--add", g.key)] + [
            w for g in leave for w in ("--remove", g.key)
        ]
        o.sets.append((guardians, threshold))
        done = lead.call(
            "guardians", *(["change", *words, "--threshold", str(threshold)] if words else ["deal"])
        )
        if done["rc"] == 0:
            o.deal = {
                "lead": lead,
                "id": done["out"]["operation"],
                "fresh": fresh + friends,
                "mends": failed + fresh,
                "since": since,
                "guardians": guardians,
                "weeks": 0,
            }

    def say_yes(self, o: Owner, share: float) -> None:
        for g in o.guardians:
            if self.r.random() < share and not g.gone:
                for q in (g.call("requests")["out"] or {}).get("requests", []):
                    if (
                        self.by_journal.get(q["journal"]) == o.name
                        and q["answer"] == "open"
                        and q["subject"] != "recovery"
                    ):
                        g.call(
                            "approve",
                            q["code"],
                            of=o.name,
                            subject=q["subject"]
                            if isinstance(q["subject"], str)
                            else next(iter(q["subject"])),
                        )

    def start_recovery(self, o: Owner, rivals: int, among: list[Phone] | None = None) -> bool:
        links = [
            g.call("link", o.identity)["whole"]
            for g in among or o.guardians
            if not self.unsound(o, g)
        ]
        for link in sorted(filter(None, links), key=lambda it: it["generation"])[-1:]:
            o.recovery = {
                "phones": {},
                "yes": defaultdict(set),
                "old": [p for p in self.phones if p.owner is o],
                "among": among,
                "generation": link["generation"],
            }
            for p in o.recovery["old"]:
                p.out = True
                self.fail(p, "revoked")
            for _ in range(rivals):
                used = [
                    p
                    for p in o.recovery["old"]
                    if not (among or p.gone or p.off or p.hurt or p in o.recovery["phones"])
                    and p.own().get("phase") in ("removed", "seat_lost")
                ]
                for p in used[: self.r.random() < 0.6] + [None]:
                    p = p or self.new_phone(o)
                    if request := p.call(
                        "recover", link["link"], generation=link["generation"], used=p in used
                    )["whole"]:
                        o.recovery["phones"][p] = request
                        break
            return True
        return False

    def push_recovery(self, o: Owner, share: float) -> None:
        it = o.recovery
        for p, request in list(it["phones"].items()):
            p.call("status", recovering=True)
            state = p.call("recover")
            if state["rc"] == 4 or p.gone:
                del it["phones"][p]
                p.out = True
            elif state["rc"] == 0 and state["out"]["state"] == "done":
                self.note("recovered", n=p.name, I=o.name)
                p.call("status")
                for context in ("", "c", "b"):
                    self.view(p, context, "history", heir=True)
                    self.view(p, context, "settled", heir=True)
                it["winner"], p.out, p.stale = p, False, False
                del it["phones"][p]
            elif state["rc"] == 0 and state["out"]["state"] != "committed":
                for g in it["among"] or o.guardians:
                    is_asked = (
                        not g.gone and self.r.random() < share and (g not in it["yes"][p] or g.hurt)
                    )
                    if (
                        is_asked
                        and g.call("requests", request["request"])["rc"] == 0
                        and g.call(
                            "approve",
                            request["code"],
                            of=o.name,
                            subject="recovery",
                            who=p.name,
                        )["rc"]
                        == 0
                    ):
                        it["yes"][p].add(g)
        if not it["phones"]:
            o.recovery = None
            if "winner" not in it:
                self.note("no_winner", I=o.name)

    def follow(self, o: Owner, share: float) -> None:
        if o.recovery:
            self.push_recovery(o, share)
        self.say_yes(o, share)
        if deal := o.deal:
            listed = deal["lead"].call("operations")
            state = next(
                (
                    x["state"]
                    for x in (listed["out"] or {}).get("operations", [])
                    if x["operation"] == deal["id"]
                ),
                None,
            )
            if state == "done":
                deal["lead"].call("status")
                o.bad = {
                    g: why
                    for g, why in o.bad.items()
                    if g not in deal["mends"] or why[1] > deal["since"]
                }
            if (
                state in ("done", "refused")
                or deal["lead"].gone
                or (listed["rc"] == 0 and not state)
            ):
                o.deal = None

    def act(self, tail: bool) -> None:
        r, o = self.r, self.r.choice(self.owners)
        self.follow(o, 0.5)
        if o.recovery and not tail and r.random() < 0.4:
            if r.random() < 0.12 and "lose" in self.has:  # The recovering phone dies.
                self.destroy(r.choice(list(o.recovery["phones"])))
                return
            if old := [
                p for p in o.recovery["old"] if p in o.devices and p not in o.recovery["phones"]
            ]:  # A thief resists.
                thief, other = r.choice(old), r.choice(old)
                if "cancel" in self.has:
                    thief.call("object", r.choice(list(o.recovery["phones"].values()))["code"])
                words = r.choice([["rotate"], ["replace-key"], ["devices", "remove", other.key]])
                thief.call(*words, who=other.name)
                return
        weights = {
            "rotate": 3,
            "devices": 3,
            "deals": 1,
            "recover": 0.4,
            "compact": 2.5 if "ages" in self.has else 0.5,
            "resign": 0.15,
            "none": 2,
        }
        kind = r.choices(list(weights), list(weights.values()))[0]
        if (
            (kind not in self.has and kind != "resign")
            or (tail and kind not in ("rotate", "devices"))
            or not (lead := self.lead(o))
        ):
            return
        mine = [
            p
            for p in self.alive()
            if p.owner is o and not (o.recovery and p in o.recovery["phones"])
        ]
        if len(lead.status["operations"]) > 2:
            return
        if kind == "rotate":
            made = lead.call(r.choice(["rotate", "replace-key"]))["out"]
            if (
                made and "cancel" in self.has and r.random() < 0.4
            ):  # Once it is published, it may still win.
                lead.call("sync", "--at-most", "200ms")
                lead.call("operations", "cancel", str(made["operation"]))
        elif kind == "devices" and not o.recovery:
            p = r.choice(mine)
            if p is not lead and (p.out or p.stale) and r.random() < 0.7:
                self.add_device(o, lead, p)
            elif sum(not x.out for x in mine) < r.choice([2, 3, 4]):
                self.add_device(o, lead)
            elif (
                p is not lead
                and p in o.devices
                and self.may_fail(p)
                and not self.is_newcomer(p)
                and not lead.hurt
                and r.random() < 0.5
            ):
                if (
                    not p.out
                    and r.random() < 0.2
                    and self.may_fail(p, lead)
                    and not self.is_newcomer(lead)
                    and not o.deal
                ):
                    self.remove_device(p, lead)  # Each removes the other.
                self.remove_device(lead, p)
        elif kind == "deals" and not o.deal and not o.recovery:
            self.change(o, lead, extra=True)
        elif (
            kind == "resign"
            and "deals" in self.has
            and self.may_fail(g := r.choice(o.guardians))
            and not self.is_newcomer(g)
        ):
            o.bad[g] = ("resigned", self.now())
            g.call("resign", o.identity)
        elif kind == "compact":
            lead.call("compact", *["--cancel"] * (r.random() < 0.15))
        elif (
            kind == "recover"
            and not o.recovery
            and self.may_fail(*mine)
            and not any(map(self.is_newcomer, mine))
            and self.may_fail(*[p for p in self.phones if p.owner is o])
        ) and (
            self.start_recovery(o, r.choice([1, 2, 2]))
            and "lose" in self.has
            and r.random() < 0.5
            and not o.deal
        ):
            for p in mine:
                self.destroy(p)

    # ---- Calm: the faults end, and everything must come right.

    def end_faults(self) -> None:
        for _, action in self.undo:
            action()
        self.undo = []
        for relay in self.relays:
            relay.start()
        for p in self.alive():
            if p.process and (p.metered or p.process.poll() is not None):
                p.stop(signal.SIGTERM)
                p.serve()
            if p.rotten:
                p.rotten = all(p.call("scrub", limit="30s")["rc"] for _ in range(3))

    def round(self, passive: bool = False, status: bool = True) -> dict[Phone, Entry]:
        def wake(p: Phone) -> Entry:
            woke = (
                p.call("sync", "--at-most", "8s", limit="20s")
                if not (p.process and passive)
                else {"rc": 0}
            )
            if status:
                p.call("status")
            return woke

        phones, self.rounds = self.r.sample(self.alive(), len(self.alive())), self.rounds + 1
        return dict(zip(phones, self.pool.map(wake, phones)))

    def complaints(self, o: Owner, woke: dict[Phone, Entry]) -> list[str]:
        found = ["a recovery is open"] * bool(o.recovery) + ["a guardian change is open"] * bool(
            o.deal
        )
        for p in o.devices + o.guardians + o.friends:
            j = p.own() if p in o.devices else p.held(o)
            if (
                p.gone
                or (p in o.bad and p not in o.devices)
                or (p in o.devices and (p.out or p.stale))
            ):
                found.append(f"{p.name} is to be replaced")
            elif p.away:
                continue
            elif (
                j.get("phase") == "active"
                and j["pending_facts"]
                and j["bytes"] > QUOTA * 9 // 8
                and "quota" in self.has
                and self.rounds > self.calm_round + 30
            ):
                self.note(
                    "stall",
                    what=f"{p.name} has taken saves that can never fit: {j['bytes']} B",
                    rule="saves past the quota",
                )
                raise Stop
            elif j.get("phase") != "active" or j["epoch"] != o.epoch or j["pending_facts"]:
                found.append(
                    f"{p.name} is {j.get('phase')} in epoch {j.get('epoch')} of {o.epoch} with {j.get('pending_facts')} pending"
                )
            elif p in o.devices:
                found += [f"{p.name} has {x}" for x in p.status["operations"]]
                found += [
                    f"{p.name} sees {m[0]} as {m[2]}"
                    for m in j["members"]
                    if m[2] and not any(x.away and x.name == m[0] for x in self.phones)
                ]
            if p in woke and woke[p]["rc"] not in (0, -1):
                causes = (woke[p]["out"] or {}).get("causes")
                if causes is None or any(o.name in c[2] or not c[2] for c in causes):
                    found.append(
                        f"sync on {p.name} gave {woke[p]['rc']}: {causes or woke[p]['err']}"
                    )
        return found

    def repair(self, o: Owner, rounds: int) -> None:
        self.follow(o, 1)
        if o.recovery:
            return
        lead = self.lead(o)
        if not lead:
            usable = [d for d in o.devices if not (d.gone or d.out or d.stale)]
            if usable and all(d.away for d in usable):
                self.come_back(1)
            if not usable and rounds > 4:
                self.start_recovery(o, 1)
            return
        if (
            lead.status["operations"]
            or lead.own()["epoch"] != o.epoch
            or any(
                d.status and d.status["operations"]
                for d in o.devices
                if not (d.gone or d.out or d.away)
            )
        ):
            return
        for d in o.devices:
            if d.stale and not d.gone and not d.out and not d.away and self.r.random() < 0.7:
                self.add_device(o, lead, d)
                return
            if d.gone or d.out or d.stale:
                self.remove_device(lead, d)
                return
        needy = {m[0] for m in lead.own()["members"] if m[3]}
        o.bad = {g: why for g, why in o.bad.items() if g in o.guardians + o.friends or o.deal}
        if (
            not o.deal
            and rounds > 4
            and any(g.gone or g in o.bad or g.name in needy for g in o.guardians + o.friends)
        ):
            revoked = [
                g
                for g, why in o.bad.items()
                if why[0] == "revoked" and g in o.guardians and g.name not in needy
            ]
            if rounds < 25 and any(
                g in g.owner.devices
                and g.out
                or g.owner.recovery
                or g.removed_s
                and self.rounds < g.removed_round + 8
                for g in revoked
            ):
                return  # The owner is to hear of a revocation before anyone acts on it.

            def due(g: Phone, why: Any) -> bool:
                return (
                    not (g.gone or g.away)
                    if why[0] != "revoked"
                    else rounds < 25 and (g.removed_s or 0) > why[1]
                )

            self.note(
                "told",
                I=o.name,
                n=lead.name,
                bad={g.name: why for g, why in o.bad.items() if due(g, why)},
                members=lead.own()["members"],
            )
            for (
                g
            ) in o.guardians:  # A guardian that has healed, or needs a seat, may be seated afresh.
                g.hurt = g.hurt and not (g.name in needy or g.held(o).get("phase") == "active")
            self.change(o, lead)
        elif len(o.devices) < 2:
            self.add_device(o, lead)

    def awaits_sleeper(self, o: Owner) -> bool:
        """Whether a guardian change may still wait a week: for a seal key, and then for a `Ready`."""
        return bool(
            o.deal and o.deal["weeks"] < 2 and any(g.away or g.gone for g in o.deal["guardians"])
        )

    def calm(self, may_go_direct: bool = True) -> None:
        self.end_faults()
        passive, start, rounds, clean = "passive" in self.has, self.now(), 0, 0
        self.note("calm_begins")
        self.sites.settle()
        self.calm_round, was_served = self.rounds, [p for p in self.alive() if p.process]
        direct = (
            "listen" in self.has and may_go_direct and self.rounds and self.r.random() < 0.6
        )  # No relay: phones must find each other.
        for relay in self.relays if direct else ():
            self.note("fault", kind="relay_stop", n=relay.name)
            relay.stop()
        stalls: list[dict[str, list[str]]] = []
        while clean < 2:
            for p in self.alive():
                if direct:
                    p.serve()
            woke, rounds = self.round(passive), rounds + 1
            for o in self.owners:
                self.repair(o, rounds)
            found = {o.name: c for o in self.owners if (c := self.complaints(o, woke))}
            clean = 0 if found else clean + 1
            if found and rounds > 45 and self.now() > start + (130 if passive else 45):
                self.note(
                    "stall",
                    rule="stall with no relay" if direct else "stall",
                    what=f"after {rounds} calm rounds: {found}",
                )
                if not direct:
                    raise Stop
                # The run has failed. If a week ends the stall, the rest can still be checked.
                if found in stalls or len(stalls) == STALLS_MAX:
                    self.note("stall", rule="stall that outlasts a week", what=str(found))
                    raise Stop
                stalls.append(found)
                self.pass_days(7, has_relays=False)
                start = self.now()
            if rounds % WEEK_ROUNDS == 0 and (
                waiting := list(filter(self.awaits_sleeper, self.owners))
            ):
                for o in waiting:
                    o.deal["weeks"] += 1
                self.pass_days(7)
            if passive and rounds > 10:
                time.sleep(0.3)
        if direct:
            for p in self.alive():
                if p not in was_served:
                    p.stop(signal.SIGTERM)
            self.note("direct", rounds=rounds)
            for relay in self.relays:
                relay.start()
            self.calm(False)
            return
        for o in self.owners:
            o.sets, o.bad = [(o.guardians, o.threshold)], {}
        for p in self.alive():
            p.hurt = False
            seated = any(p in o.devices + o.guardians + o.friends for o in self.owners)
            p.out = bool(p.owner) and p not in p.owner.devices
            if not seated and self.r.random() < (0.6 if p.owner else 0.3):
                self.destroy(p)
        self.note("calm", rounds=rounds, seconds=round(self.now() - start, 1))
        mark = self.now()
        for o in self.owners:
            here = [d for d in o.devices if not d.away]
            for d in here:
                for context in ("", "c", "b"):
                    self.view(d, context, "settled", calm=mark)
                    self.view(d, context, "history", calm=mark)
                d.call("health", "--check")
            self.export(self.r.choice(here))
            chain = self.r.choice(here).call("chain", of=o.name)["whole"]
            (self.folder / "scratch" / "chain").write_text(json.dumps(chain))
            here[0].call(
                "verify",
                str(self.folder / "scratch" / "chain"),
                "--identity",
                o.identity,
                must=True,
            )
            for g in o.guardians:
                g.call("chain", o.identity, of=o.name)
        for _ in range(3):
            self.round(status=False)
        for o in self.owners:
            for d in o.devices:
                d.call("health", calm=mark)

    def export(self, p: Phone) -> None:
        parts = [("", ""), ("c", ""), ("b", "")]
        if "archive" in self.has:
            parts.append(("b", prefix := self.r.choice(FOLDERS) + "/"))
            self.view(p, "b", "settled", prefix)
        for context, prefix in parts:
            folder = tempfile.mkdtemp(dir=self.folder / "scratch")
            words = ["export", folder, "-c", context, "--settled", f"--prefix={prefix}"]
            p.call(*words, ctx=context, prefix=prefix, limit="30s", must=True)
            shutil.rmtree(folder)

    @contextmanager
    def loaded(self) -> Iterator[None]:
        self.loading = True
        threads = [
            threading.Thread(target=self.load, args=[random.Random(self.r.random())])
            for _ in range(4)
        ]
        for t in threads:
            t.start()
        try:
            yield
        finally:
            self.loading = False
            for t in threads:
                t.join()

    def storm(self, seconds: float, tail: bool = False) -> None:
        self.come_back(0.3)
        if not tail:
            self.sites.begin_move()
        end = self.now() + seconds
        with self.loaded():
            while self.now() < end:
                due = [u for u in self.undo if u[0] < self.now()]
                self.undo = [u for u in self.undo if u not in due]
                for _, action in due:
                    action()
                x = self.r.random()
                if (
                    x < (0.035 if "ages" in self.has else 0.008)
                    and "days" in self.has
                    and not any(why[0] == "resigned" for o in self.owners for why in o.bad.values())
                ):
                    self.pass_days(self.r.choice([1, 2, 4, 9, 16, 31, 47]))
                if x < 0.6:
                    self.fault()
                else:
                    self.act(tail)
                time.sleep(0.01)

    def found(self) -> None:
        self.owners = [Owner(name) for name in "ABC"]
        pool, firsts = (
            [self.new_phone() for _ in range(6)],
            [self.new_phone(o) for o in self.owners],
        )
        for o, first in zip(self.owners, firsts):
            first.call("create")
            self.by_journal[first.call("status")["whole"]["own"]["journal"]] = o.name
            for _ in range(3):
                self.write(first, self.r)
            for g in self.r.sample(pool, 3) + [p for p in firsts if p is not first]:
                first.call("admit", self.admit(first, g, "guardian")["acceptance"])
            first.call("found")
            o.identity = first.call("status")["whole"]["own"]["identity"]

    def settle_as_of_old(self) -> None:
        """The founding reaches everyone. A calm would ask more than earlier releases promise."""
        for _ in range(4):
            self.round()
        for o in self.owners:
            o.sets = [(o.guardians, o.threshold)]

    def wipe_relays(self) -> None:
        for relay in self.relays:
            relay.stop()
            relay.harm("wipe", self.r)
            relay.start()

    def disaster(self) -> None:
        """For each identity: no device, empty relays, and first one guardian too few, then just enough."""
        self.end_faults()
        self.come_back(1)
        everyone = self.alive()
        for p in everyone:
            p.call("status")
        for p in everyone:
            p.stop()
            p.off = True
        for o in self.r.sample(self.owners, len(self.owners)):
            sound = [g for g in o.guardians if not self.unsound(o, g)]
            if len(sound) < o.threshold:
                self.note("skipped", I=o.name)
                continue
            few = self.r.sample(sound, o.threshold)
            self.wipe_relays()
            self.note("disaster", I=o.name, guardians=[g.name for g in few])
            for g in few:
                g.off = False
            it, phones = self.recover_among(o, few)
            if "winner" not in it and self.has_newer_link(o, few, it["generation"]):
                # Those who gave the link had slept through a guardian change, which makes it void.
                for p in phones:
                    p.off = True
                it, phones = self.recover_among(o, few)
            if "winner" not in it:
                self.note("stall", what=f"{o.name} was not recovered by {[g.name for g in few]}")
                raise Stop
            self.export(it["winner"])
            self.note("restored", I=o.name)
            if "deletion" in self.has and all(
                x is o or x.identity is None or not x.guardians for x in self.owners
            ):
                self.delete(o, it["winner"], few)
            o.guardians = []
            for p in few + phones:
                p.off = True

    def recover_among(self, o: Owner, few: list[Phone]) -> tuple[Entry, list[Phone]]:
        if not self.start_recovery(o, self.r.choice([1, 2]), few[1:]):
            self.note("stall", what=f"no guardian of {o.name} gives a link")
            raise Stop
        phones, it = list(o.recovery["phones"]), o.recovery
        for rounds in range(30):
            if rounds == 4:
                for p in phones:
                    self.view(p, "", "settled")
                it["among"] = few
            self.round()
            self.push_recovery(o, 0.7)
            if not o.recovery:
                break
        return it, phones

    def has_newer_link(self, o: Owner, few: list[Phone], generation: int) -> bool:
        """Whether each request was refused for a guardian change, and the guardians now give another link."""
        last = [e for e in self.events if e["e"] == "call" and e["a"] == ["recover"]][-1]
        if o.recovery or "lost to a guardian change" not in last["err"]:
            return False
        link = few[-1].call("link", o.identity)["whole"]
        return bool(link and link["generation"] > generation)

    def delete(self, o: Owner, p: Phone, few: list[Phone]) -> None:
        p.call("delete-account", must=True)
        for _ in range(
            40
        ):  # Another commit may come first, and then the guardians are asked again.
            if not p.own().get("deleting_s"):
                self.round()
                self.say_yes(o, 1)
        for days in (0, 29, 2):
            if days == 2:
                self.note("may_end", I=o.name)
            self.pass_days(days)
            for _ in range(8):
                self.round()
                self.say_yes(o, 1)
            self.note(
                "deletion",
                I=o.name,
                due=days == 2,
                phases=[p.own().get("phase"), *[g.held(o).get("phase") for g in few]],
            )
