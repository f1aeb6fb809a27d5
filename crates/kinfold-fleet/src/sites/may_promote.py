#!/usr/bin/env python3
"""Patroni's `pre_promote`: lets a copy of a cell become its primary only if it has every confirmed write.

Usage: may_promote.py LOGIN ETCD OWN OTHER OTHER

LOGIN is a connection string for the superuser, with no host. ETCD is four words: the URL of the cell's keys,
and the files of the authority, the certificate and its key. The rest are the `connect_address` of this copy
and of the other two. It needs Python 3.11, and `psql` on PATH. docs/protocol/promotion.md has the rule.
"""

import asyncio
import json
import ssl
import sys
import time
from asyncio.subprocess import PIPE
from base64 import b64decode, b64encode
from contextlib import closing, suppress
from dataclasses import dataclass
from http.client import HTTPException, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

# Patroni keeps the cell's lock meanwhile. After that, another copy may try.
PATIENCE_S = 120
ANSWER_S = 5
# How long a copy that has its votes still waits to hear whether the third is ahead.
THIRD_S = 1
POLL_S = 0.1
# A candidate's Patroni may replace the primary's last report with its own, so this many count.
REPORTS = 6
LOG_PAGE_BYTES = 8192

# In this order, so that a copy which has left its primary and applied its log shows where that ends.
QUESTIONS = """
    select pg_is_in_recovery(),
        array['host=' || :'host', 'port=' || :'port'] <@ string_to_array(current_setting('primary_conninfo'), ' ')
        and not exists(select from pg_stat_wal_receiver where (sender_host, sender_port) <> (:'host', :port));
    select exists(select from pg_stat_activity where backend_type = 'startup'
        and wait_event in ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'));
    select max(('x' || left(name, 8))::bit(32)::bigint), coalesce(pg_last_wal_replay_lsn(), '0/0')
    from pg_ls_waldir() where name ~ '^[0-9A-F]{24}$';
    select note from unnest(array[
        pg_read_file('last_as_primary', true),
        -- A copy that was refilled from a standby has lost all that it had of that timeline.
        substring(pg_read_file('backup_label.old', true) from 'FROM: standby.*TIMELINE: ([0-9]+)') || ' 0/0'
    ]) note where note <> '' order by split_part(note, ' ', 1)::bigint desc, length(note) limit 1;
"""

# A timeline, and a count of bytes.
Place = tuple[int, int]


@dataclass(frozen=True)
class Standby:
    """What a standby says of itself."""

    follows_candidate: bool
    has_applied_all: bool
    log_end: Place
    last_as_primary: Place | None

    def has_gone_back(self, known: Place) -> bool:
        """Whether it was the primary that wrote the log up to `known`, and has returned with less."""
        return (last := self.last_as_primary) is not None and last[0] == known[0] and last < known


class Etcd:
    """The cell's keys. In each turn, the primary's Patroni reports there how much log each copy has flushed."""

    def __init__(self, url: str, authority: str, certificate: str, key: str) -> None:
        self.url = urlsplit(url)
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(authority)
        self.tls.load_cert_chain(certificate, key)

    def floor(self) -> int:
        """How much log two copies are known to have had. It is noted for the next candidate."""
        if not self.get("leader"):
            raise OSError(f"no Patroni has a lock under {self.url.path}")
        if not (report := self.get("status")):
            return 0
        last = int(report["version"])
        since, floor = max(last - REPORTS, 0), 0
        if (note := self.get("floor")) and since <= note["value"]["report"] <= last:
            since, floor = note["value"]["report"], note["value"]["floor"]
        while report and int(report["version"]) > since:
            flushed = sorted(it or 0 for it in report["value"].get("slots", {}).values())
            # The end of a page may lie within a record, which no copy can apply without the rest.
            if len(flushed) >= 2 and flushed[-2] % LOG_PAGE_BYTES:
                floor = max(floor, flushed[-2])
            report = self.get("status", revision=int(report["mod_revision"]) - 1)
        return self.note(floor)

    def note(self, floor: int) -> int:
        """Has `floor` stand for all reports so far, and returns it."""
        note = {"report": int(self.get("status").get("version", 0)), "floor": floor}
        self.call("put", "floor", value=b64encode(json.dumps(note).encode()).decode())
        return floor

    def get(self, name: str, revision: int = 0) -> dict[str, Any]:
        """Is empty if there is no such key, or etcd has dropped that revision."""
        for found in self.call("range", name, revision=revision).get("kvs", []):
            text = b64decode(found["value"])
            return {**found, "value": json.loads(text) if text.startswith(b"{") else {}}
        return {}

    def call(self, verb: str, name: str, **rest: int | str) -> Any:
        key = b64encode(f"{self.url.path.rstrip('/')}/{name}".encode()).decode()
        with closing(HTTPSConnection(self.url.netloc, timeout=ANSWER_S, context=self.tls)) as link:
            link.request("POST", f"/v3/kv/{verb}", json.dumps({"key": key, **rest}))
            answer = link.getresponse()
            text = answer.read().decode()
        if answer.status != 200 and "has been compacted" not in text:
            raise OSError(text)
        return json.loads(text)


def place(timeline: str, position: str) -> Place:
    """Reads a place in the log, as PostgreSQL prints it."""
    high, low = position.split("/")
    return int(timeline), int(high, 16) << 32 | int(low, 16)


async def ask(login: str, address: str, candidate: str) -> Standby | str:
    """Returns why not, unless the copy at `address` answers as a standby."""
    (host, port), (its_host, its_port) = address.rsplit(":", 1), candidate.rsplit(":", 1)
    words = [
        "-XAtw",
        "-F",
        " ",
        "-d",
        f"dbname=postgres {login} host={host.strip('[]')} port={port}",
    ]
    words += [
        "-v",
        "ON_ERROR_STOP=1",
        "-v",
        f"host={its_host.strip('[]')}",
        "-v",
        f"port={its_port}",
    ]
    psql = await asyncio.create_subprocess_exec(
        "psql", *words, stdin=PIPE, stdout=PIPE, stderr=PIPE
    )
    try:
        answers, error = await asyncio.wait_for(psql.communicate(QUESTIONS.encode()), ANSWER_S)
    except TimeoutError:
        return "it is silent"
    finally:
        with suppress(ProcessLookupError):
            psql.kill()
        await psql.wait()
    if psql.returncode:
        return error.decode(errors="replace").strip()
    is_standby, follows, has_applied, timeline, position, *last = answers.decode().split()
    if is_standby != "t":
        return "it is a primary"
    last_as_primary = place(*last) if len(last) == 2 else None
    return Standby(follows == "t", has_applied == "t", place(timeline, position), last_as_primary)


async def refusal(login: str, etcd: Etcd, own: str, others: list[str]) -> str | None:
    """Waits for two votes. Returns why this copy must not be promoted, if so."""
    start = time.monotonic()
    heard: dict[str, Standby | str] = {}
    asked = {address: asyncio.create_task(ask(login, address, own)) for address in others}
    floor, lack = None, "a second vote"
    while time.monotonic() < start + PATIENCE_S:
        await asyncio.sleep(POLL_S)
        try:
            floor = await asyncio.to_thread(etcd.floor) if floor is None else floor
        except (OSError, HTTPException) as error:
            lack = f"an answer from etcd ({error})"
            continue
        lack = "a second vote"
        for address in others:
            if asked[address].done():
                heard[address] = asked[address].result()
                asked[address] = asyncio.create_task(ask(login, address, own))
        standbys = {
            address: it for address in others if isinstance(it := heard.get(address), Standby)
        }
        # This one is asked last, since it may still be receiving the old primary's log.
        mine = heard[own] = await ask(login, own, own)
        if not isinstance(mine, Standby) or not mine.has_applied_all:
            continue
        ahead = [address for address, it in standbys.items() if it.log_end > mine.log_end]
        if any(standbys[address].follows_candidate for address in ahead):
            return f"it lacks log of {' and '.join(ahead)}. If no other copy takes over, use `patronictl failover`"
        voters = [it for it in standbys.values() if it.follows_candidate and it.has_applied_all]
        votes = sum(not it.has_gone_back(mine.log_end) for it in [mine, *voters])
        has_waited = len(heard) > len(others) or time.monotonic() > start + THIRD_S
        if votes < 2 or not has_waited or ahead:
            continue
        if mine.log_end[1] >= floor:
            return None
        lack = "log that two copies have had"
        if len(voters) == len(others):
            with suppress(OSError, HTTPException):
                etcd.note(mine.log_end[1])
                print(f"Every copy lacks {lack}: run `kinfold service renew`", file=sys.stderr)
                return None
    return f"it lacks {lack}. Start the other sites' etcd and Patroni. Last heard: {heard}"


if __name__ == "__main__":
    if len(sys.argv) != 6 or len(sys.argv[2].split()) != 4 or len(set(sys.argv[3:])) != 3:
        sys.exit(__doc__)
    if why := asyncio.run(
        refusal(sys.argv[1], Etcd(*sys.argv[2].split()), sys.argv[3], sys.argv[4:])
    ):
        sys.exit(f"This copy is not promoted: {why}")
