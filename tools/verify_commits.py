#!/usr/bin/env python3
"""Checks a chain's threshold signatures with py_ecc, which shares no code with Kinfold.

    kinfold verify CHAIN --identity ID --json | python3 tools/verify_commits.py

Reads `identity`, `state` and `signatures` as JSON. Each commit must be signed for that identity and
for the state that the commit before it gave. Which key signs in which epoch is taken as given.
Needs the packages py_ecc and blake3.
"""

import hashlib
import json
import sys
from dataclasses import dataclass, replace

from blake3 import blake3
from eth_typing import BLSPubkey, BLSSignature
from py_ecc.bls.g2_primitives import pubkey_to_G1, signature_to_G2, subgroup_check
from py_ecc.bls.hash_to_curve import hash_to_G1
from py_ecc.fields import optimized_bls12_381_FQ12
from py_ecc.optimized_bls12_381.optimized_curve import G2, is_inf, neg
from py_ecc.optimized_bls12_381.optimized_pairing import final_exponentiate, pairing

CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
COMMIT_NAMESPACE = b"kinfold 1 commit"
STATE_DOMAIN = b"kinfold 1 state"


@dataclass(frozen=True)
class Commit:
    public_key: bytes
    namespace: bytes
    message: bytes
    signature: bytes

    def is_signed(self) -> bool:
        # py_ecc names its decoders for the scheme with keys in G1. Kinfold has keys in G2.
        key = signature_to_G2(BLSSignature(self.public_key))
        signature = pubkey_to_G1(BLSPubkey(self.signature))
        if is_inf(key) or not subgroup_check(key) or not subgroup_check(signature):
            return False
        signed = with_length(self.namespace) + self.message
        # py_ecc declares a hash object here, but calls it as a constructor.
        hashed = hash_to_G1(signed, CIPHERSUITE, hashlib.sha256)  # type: ignore[arg-type]
        product = pairing(neg(G2), signature, False) * pairing(key, hashed, False)
        return final_exponentiate(product) == optimized_bls12_381_FQ12.one()


def with_length(short: bytes) -> bytes:
    """A length below 128 is one byte as a varint."""
    return bytes([len(short)]) + short


def check(identity: bytes, commits: list[Commit], last_state: bytes) -> None:
    if not commits:
        raise ValueError("the chain has no commit to check")
    state = identity
    for number, commit in enumerate(commits, 1):
        prefix, proposal = commit.message[:64], commit.message[64:]
        if (commit.namespace, prefix, len(proposal)) != (COMMIT_NAMESPACE, identity + state, 32):
            raise ValueError(f"commit {number} is not for this identity and prior state")
        if not commit.is_signed():
            raise ValueError(f"commit {number} has a bad signature")
        state = blake3(b"".join(map(with_length, [STATE_DOMAIN, state, proposal]))).digest()
    if state != last_state:
        raise ValueError("the commits do not lead to the stated state")
    if replace(commits[0], message=bytes(96)).is_signed():
        raise ValueError("the check accepts a signature on another message")


def main() -> None:
    try:
        summary = json.loads(sys.stdin.buffer.read())
        commits = [
            Commit(**{name: bytes.fromhex(value) for name, value in parts.items()})
            for parts in summary["signatures"]
        ]
        check(bytes.fromhex(summary["identity"]), commits, bytes.fromhex(summary["state"]))
    except KeyError as missing:
        sys.exit(f"verify_commits: the input lacks {missing}")
    except (AttributeError, TypeError, ValueError) as error:
        sys.exit(f"verify_commits: {error}")
    print(f"py_ecc verified {len(commits)} commits of {summary['identity']}")


if __name__ == "__main__":
    main()
