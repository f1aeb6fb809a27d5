"""One process of the fleet, with a disk of its own that can lose what was not synced."""

import contextlib
import fcntl
import os
import select
import shutil
import signal
import struct
import subprocess
import tempfile
from pathlib import Path

from .network import Network

DISK_BYTES = 2 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = 2


def signal_all(pid: int, number: signal.Signals) -> list[int]:
    """Signals a process and then all below it, and returns their ids. A twin is its machine's grandchild."""
    try:
        os.kill(pid, number)
        lists = [it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/children")]
    except (ProcessLookupError, FileNotFoundError):
        return []
    return [
        pid,
        *(it for child in " ".join(lists).split() for it in signal_all(int(child), number)),
    ]


class Machine:
    """Its process and its disk's image end with this process, however that ends."""

    def __init__(self, folder: Path, index: int, command: list[str], network: Network) -> None:
        self.index, self.network, self.powered = index, network, False
        self.log, self.out = folder / f"{index}.log", folder / "out" / str(index)
        self.disk = Path(f"/run/disk{index}")
        self.data, self.witness = self.disk / "data", self.disk / "never-synced"
        self.command = [*command, "--data", str(self.data), "--out", str(self.out)]
        descriptor, name = tempfile.mkstemp(dir=folder)
        os.unlink(name)
        self.image = f"/proc/{os.getpid()}/fd/{descriptor}"
        self.disk.mkdir()
        self.destroy_disk()
        self.mount()

    def start(self) -> None:
        self.network.plug(self.index)
        command = ["setpriv", "--pdeathsig", "KILL", *self.network.enter(self.index), *self.command]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(command, stderr=log)
        self.powered = True

    def pause(self) -> None:
        signal_all(self.process.pid, signal.SIGSTOP)

    def resume(self) -> bool:
        """Returns whether the process had stopped."""
        state = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(") ")[2][0]
        signal_all(self.process.pid, signal.SIGCONT)
        return state == "T"

    def kill(self) -> None:
        """Returns once none of its processes has the disk open."""
        if self.process.poll() is not None:
            return
        handles = [os.pidfd_open(it) for it in signal_all(self.process.pid, signal.SIGSTOP)]
        for handle in handles:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle, signal.SIGKILL)
        for handle in handles:
            select.select([handle], [], [])
            os.close(handle)
        self.process.wait()

    def cut_disk(self) -> None:
        """Shuts the file system down without writing anything out. Pause the process first."""
        self.witness.write_text("written")
        descriptor = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)

    def switch_off(self) -> None:
        """Ends the process where no peer sees its connections close."""
        self.powered = False
        self.network.unplug(self.index)
        self.kill()
        subprocess.run(["umount", self.disk], check=True)

    def destroy_disk(self) -> None:
        os.truncate(self.image, 0)
        os.truncate(self.image, DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", self.image], check=True)

    def mount(self) -> None:
        # The file system's own timer must not save what the program did not sync.
        command = ["mount", "--no-canonicalize", "-o", "loop,commit=600", self.image]
        subprocess.run([*command, self.disk], check=True)

    def has_lost_witness(self) -> bool:
        """Whether what was written just before the last cut is gone."""
        lost = not self.witness.exists() or not self.witness.read_text().startswith("written")
        self.witness.unlink(missing_ok=True)
        return lost

    def copy_data(self, to: Path) -> None:
        if self.data.exists():
            shutil.copytree(self.data, to / str(self.index), symlinks=True)
