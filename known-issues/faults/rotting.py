"""Flips one bit of a large value in a phone's store."""

from links import *


def blocks(home):
    data = open(f"{D}/{home}/data/store-tree", "rb").read()
    return [data[at : at + 4096] for at in range(0, len(data), 4096)]


def put_large(home, key, size):
    """Returns the value, and the blocks that it has added to the store."""
    value, before = os.urandom(size), set(blocks(home))
    open(f"{D}/value", "wb").write(value), k(home, "put", key, "--file", f"{D}/value")
    return value, [it for it in blocks(home) if it not in before and it.count(0) < 60]


def rot(home, piece):
    with open(f"{D}/{home}/data/store-tree", "r+b") as file:
        data, at = file.read(), -1
        while (at := data.find(piece, at + 1)) >= 0:
            file.seek(at), file.write(bytes([data[at] ^ 1]))
    need(k(home, "scrub")["damage"], "the scrub finds the damage")


def value(home, key):
    return subprocess.run(
        [K, "--home", f"{D}/{home}", "get", key], capture_output=True, check=False
    )
