#!/usr/bin/env python3
"""If the first name server is silent and the second answers, `service status` must still find a whole cell whole."""

from machines import etc, saves

import socket
import sys
import threading

from cell import addresses, becomes_whole, found_family, init, start, summary
from links import CONTROL, need
from ports import free_port


def name_server(address, answers):
    """Every name is 127.0.0.1."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((address, 53))

    def serve():
        while answers:
            query, asker = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            record = (
                bytes.fromhex("c00c 0001 0001 0000003c 0004 7f000001") if question[-3] == 1 else b""
            )
            server.sendto(
                query[:2]
                + bytes([0x81, 0x80, 0, 1, 0, bool(record), 0, 0, 0, 0])
                + question
                + record,
                asker,
            )

    threading.Thread(target=serve, daemon=True).start()
    return server


servers = name_server("127.0.0.2", answers=False), name_server("127.0.0.3", answers=True)
etc("resolv.conf", "nameserver 127.0.0.3\n")
addresses.update({name: f"{name}.relays.test:{free_port()}" for name in ("a0", "b0", "c0")})
start(*init())
need(becomes_whole(), summary())
found_family()
CONTROL or etc("resolv.conf", "nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
need(saves("ann", "note"), "the cell confirms")
need(socket.getaddrinfo("a0.relays.test", 1), "other programs find the name")
if not becomes_whole(20):
    sys.exit(summary())
