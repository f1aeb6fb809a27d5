"""Runs the stages of a plan side by side. Usage: stages.py PLAN COMMAND...

Each stage is COMMAND with the stage's name as its last argument. .ci/run has the plan.
"""

import contextlib
import ctypes
import os
import signal
import sys
import tempfile
import time
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

# A stage that runs for longer has hung. It is ended, and fails the run.
STAGE_S_MAX = 30 * 60
# How long processes have to end by themselves, once asked.
GRACE_S = 10
PROGRESS_EVERY_S = 60
# How much of a failed stage's output is shown again at the very end.
LAST_LINES = 60
PR_SET_CHILD_SUBREAPER = 36


class State(Enum):
    WAITING = "not started"
    RUNNING = "stopped"
    PASSED = "passed"
    FAILED = "FAILED"
    HUNG = "HUNG"
    SKIPPED = "skipped"


@dataclass
class Stage:
    name: str
    needs: list["Stage"]
    niceness: int
    log: Path
    state: State = State.WAITING
    pid: int = 0
    start_s: float = 0
    end_s: float = 0
    cpu_s: float = 0

    def is_over(self) -> bool:
        return self.state not in (State.WAITING, State.RUNNING)

    def output(self) -> list[str]:
        return self.log.read_text(errors="replace").splitlines()

    def row(self) -> str:
        took_s = self.end_s - self.start_s
        times = f"from {self.start_s:4.0f} s, took {took_s:4.0f} s and {self.cpu_s:4.0f} CPU s"
        return f"{self.name:16} {self.state.value:8} {times if self.pid else ''}"


def parse(plan: str, logs: Path) -> list[Stage]:
    stages: dict[str, Stage] = {}
    for line in plan.strip().splitlines():
        name, *words = line.replace(":", " ").split()
        needs = [stages[word] for word in words if word != "nice"]
        niceness = 10 if "nice" in words else 0
        stages[name] = Stage(name, needs, niceness, logs / f"{name}.log")
    return list(stages.values())


def descendants(root: int) -> list[int]:
    """The living processes below `root`."""
    children: dict[int, list[int]] = {}
    for stat in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            state, parent, *_ = (stat / "stat").read_bytes().rpartition(b")")[2].split()
            if state != b"Z":
                children.setdefault(int(parent), []).append(int(stat.name))
    found = [root]
    for pid in found:
        found += children.get(pid, [])
    return found[1:]


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def end_all_processes() -> None:
    """Ends all that any stage has started. Orphans count, since this process adopts them."""
    send(descendants(os.getpid()), signal.SIGTERM)
    deadline = time.monotonic() + GRACE_S
    while left := descendants(os.getpid()):
        if time.monotonic() > deadline:
            send(left, signal.SIGKILL)
        time.sleep(0.05)


class Run:
    def __init__(self, stages: list[Stage], command: list[str], stage_s_max: float) -> None:
        self.stages, self.command, self.stage_s_max = stages, command, stage_s_max
        self.began = time.monotonic()

    def now_s(self) -> float:
        return time.monotonic() - self.began

    def say(self, text: str) -> None:
        print(f"== [{self.now_s():.0f} s] {text}", flush=True)

    def those(self, *states: State) -> list[Stage]:
        return [stage for stage in self.stages if stage.state in states]

    def play(self) -> None:
        progress_s = PROGRESS_EVERY_S
        while self.those(State.WAITING, State.RUNNING):
            self.start_the_ready()
            time.sleep(0.05)
            self.reap()
            self.end_the_hung()
            if self.now_s() > progress_s:
                progress_s += PROGRESS_EVERY_S
                self.say(f"running: {', '.join(it.name for it in self.those(State.RUNNING))}")

    def start_the_ready(self) -> None:
        for stage in self.those(State.WAITING):
            if any(it.is_over() and it.state is not State.PASSED for it in stage.needs):
                stage.state = State.SKIPPED
            elif all(it.is_over() for it in stage.needs):
                self.start(stage)

    def start(self, stage: Stage) -> None:
        command = ["nice", "-n", str(stage.niceness), *self.command, stage.name]
        files = [
            (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
            (os.POSIX_SPAWN_OPEN, 1, stage.log, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644),
            (os.POSIX_SPAWN_DUP2, 1, 2),
        ]
        # Python ignores two of these, a background job the others, and tests would inherit that.
        signals = [signal.SIGPIPE, signal.SIGXFSZ, signal.SIGINT, signal.SIGQUIT]
        stage.pid = os.posix_spawnp(
            command[0], command, os.environ, file_actions=files, setpgroup=0, setsigdef=signals
        )
        stage.state, stage.start_s = State.RUNNING, self.now_s()

    def reap(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (ended := os.wait4(-1, os.WNOHANG))[0]:
                pid, status, usage = ended
                for stage in self.those(State.RUNNING):
                    if stage.pid == pid:
                        stage.cpu_s = usage.ru_utime + usage.ru_stime
                        self.finish(stage, State.FAILED if status else State.PASSED)

    def end_the_hung(self) -> None:
        for stage in self.those(State.RUNNING):
            if self.now_s() - stage.start_s > self.stage_s_max:
                pids = descendants(stage.pid)
                with stage.log.open("a") as log:
                    print(f"\nStill running after {self.stage_s_max:.0f} s:", file=log)
                    for pid in pids:
                        with contextlib.suppress(OSError):
                            words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace")
                            print(pid, words.replace("\0", " ")[:200], file=log)
                send([stage.pid, *pids], signal.SIGKILL)
                self.finish(stage, State.HUNG)

    def finish(self, stage: Stage, state: State) -> None:
        stage.state, stage.end_s = state, self.now_s()
        self.say(stage.row())
        print(*stage.output(), sep="\n", flush=True)

    def report(self) -> bool:
        """Prints each stage's time, and then what went wrong. Returns whether all passed."""
        print(*(stage.row() for stage in self.stages), sep="\n")
        bad = self.those(State.RUNNING, State.HUNG, State.FAILED)
        for stage in bad:
            self.say(f"{stage.name} {stage.state.value}. The end of {stage.log}:")
            print(*stage.output()[-LAST_LINES:], sep="\n")
        has_passed = self.those(State.PASSED) == self.stages
        self.say("passed" if has_passed else f"FAILED: {', '.join(it.name for it in bad)}")
        return has_passed


def main(plan: str, command: list[str], logs: Path, stage_s_max: float = STAGE_S_MAX) -> int:
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        sys.exit("error: this process cannot adopt what its stages leave running")
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    logs.mkdir(parents=True, exist_ok=True)
    run = Run(parse(plan, logs), command, stage_s_max)
    with tempfile.TemporaryDirectory(prefix="", ignore_cleanup_errors=True) as scratch:
        # Some cases run a program as another user.
        os.chmod(scratch, 0o1777)
        os.environ["TMPDIR"] = scratch
        try:
            with contextlib.suppress(KeyboardInterrupt):
                run.play()
        finally:
            end_all_processes()
    return 0 if run.report() else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], sys.argv[2:], Path("target/ci-logs")))
