"""Finds the process at the other end of a connection over loopback. It needs Linux."""

import os
import socket
import struct
from collections.abc import Iterable
from contextlib import suppress

# From <linux/netlink.h>, <linux/sock_diag.h> and <linux/inet_diag.h>.
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
HEADER = struct.Struct("=IHHII")
ANY_STATE, NO_COOKIE, INODE_OFFSET = 0xFFFFFFFF, b"\xff" * 8, 68


def far_inode(near: socket.socket) -> int:
    """The inode of the caller's socket, or 0 once the caller has closed it."""
    (far_host, far_port), (host, port) = near.getpeername(), near.getsockname()
    request = struct.pack("=BBBxI", socket.AF_INET, socket.IPPROTO_TCP, 0, ANY_STATE)
    hosts = socket.inet_aton(far_host), socket.inet_aton(host)
    request += struct.pack("!HH16s16sI8s", far_port, port, *hosts, 0, NO_COOKIE)
    header = HEADER.pack(HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        answer = kernel.recv(4096)
    if HEADER.unpack_from(answer)[1] != SOCK_DIAG_BY_FAMILY:
        return 0
    return int(struct.unpack_from("=I", answer, HEADER.size + INODE_OFFSET)[0])


def hold(pids: Iterable[int], inode: int) -> bool:
    """Whether one of these processes has that socket open."""
    for pid in pids:
        with suppress(OSError):
            for number in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    if os.readlink(f"/proc/{pid}/fd/{number}") == f"socket:[{inode}]":
                        return True
    return False
