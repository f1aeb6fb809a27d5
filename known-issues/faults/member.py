"""A phone with altered software: it proves the key of a phone that the case has made, and asks for a whole journal."""

import glob
import os

import links
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from links import D, k, need
from stranger import ASK, FOR, message

G = ["g1", "g2", "g3", "g4", "g5"]
# A question of 24 bytes from a phone that holds nothing.
QUESTION = message(ASK, bytes(8) + bytes(5) + b"\1" + b"\0salt" + bytes(3) + b"\1" + bytes(3))


def found_with_notes(owner):
    """Returns the owner's secret key, and the message that names her journal."""
    links.found(owner, G)
    for index in range(4):
        k(owner, "put", f"note{index}", "--file", "-", data=os.urandom(60_000))
    need(links.wake(owner) == [0], "the notes are stored")
    key = bytes.fromhex(k(owner, "status")["phone"])
    public = lambda it: Ed25519PrivateKey.from_private_bytes(it).public_key().public_bytes_raw()
    vault = open(glob.glob(f"{D}/{owner}/vault/vault.*")[0], "rb").read()
    secret = next((it for at in range(4096) if public(it := vault[at : at + 32]) == key), None)
    need(secret, "her key is in her vault")
    return secret, message(FOR, b"\x20" + bytes.fromhex(k(owner, "pass")["journal"]))
