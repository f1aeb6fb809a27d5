"""Reads the fleet's records: did each fault meet each role at work, and did every fact return?"""

import json
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from .injector import Hit
from .plan import HOSTS, RELAYS, Kind

CHECK_HISTORY = Path(__file__).parent.parent / "check_history.py"
ROLES = ("origin", "guardian", "relay")
# Columns of series.jsonl.
TIME_S, SAVES, STORED = 0, 6, 8
# How long before a fault a machine's work shows that it was under load.
LATELY_S = 15


def failures(binary: str, folder: Path, hits: list[Hit], load_end_s: float) -> Iterator[str]:
    """Prints the report and the figures on which the verdict rests."""
    out, samples = folder / "out", folder / "samples"
    report = [binary, "fleet", "report", str(out), "--html", str(folder / "report.html")]
    if subprocess.run([*report, "--samples", str(samples)], check=False).returncode:
        yield "the report has violations"
    for script in sorted(samples.glob("*.script.jsonl")):
        history = script.with_name(script.name.replace(".script.", ".history."))
        check = [sys.executable, str(CHECK_HISTORY), str(script), str(history), "--slack", "0.1"]
        checked = subprocess.run(check, capture_output=True, text=True, check=False)
        if checked.returncode:
            yield f"{history}: {checked.stdout}{checked.stderr}".strip()
    yield from missing_faults(out, hits, load_end_s)
    yield from missing_facts(out)


def missing_faults(out: Path, hits: list[Hit], load_end_s: float) -> Iterator[str]:
    """Prints how often each kind of fault hit each role during the load."""
    timely = [hit for hit in hits if hit.time_s <= load_end_s]
    counts = Counter((hit.kind, role) for hit in timely for role in roles(out, hit))
    print(" " * 18, *(f"{role:>9}" for role in ROLES))
    for kind in Kind:
        print(f"{kind.value:18}", *(f"{counts[kind, role]:9}" for role in ROLES))
    for kind in Kind:
        yield from (f"no {kind.value} hit any {role}" for role in ROLES if not counts[kind, role])
    if not any("guardian" in roles(out, hit) for hit in timely if hit.time_s > load_end_s - 1):
        yield "the last power loss hit no guardian"


def roles(out: Path, hit: Hit) -> Iterator[str]:
    """What a machine had lately done. A host has both origins and guardians among its phones."""
    lines = (out / str(hit.machine) / "series.jsonl").read_text().splitlines()
    rows = [json.loads(line) for line in lines if line.endswith("]")]
    rows = [row for row in rows if 0 <= hit.time_s - row[TIME_S] <= LATELY_S]
    saved, stored = (sum(row[column] for row in rows) for column in (SAVES, STORED))
    if saved:
        yield "origin"
    if stored > saved:
        yield "relay" if hit.machine in RELAYS else "guardian"


def missing_facts(out: Path) -> Iterator[str]:
    """The report counts no violation for an identity whose recovery never ended. This does."""
    counts: Counter[str] = Counter()
    for host in HOSTS:
        figures = json.loads((out / str(host) / "figures.json").read_text())
        last = str(len(figures["scenario"]["phase"]))
        counts.update(figures["phases"].get(last, {}).get("counts", {}))
    identities, recovered = (
        figures["scenario"]["identities"] * len(HOSTS),
        counts["identities_restored"],
    )
    facts, restored = counts["facts_audited"], counts["facts_restored"]
    print(f"identities={identities} recovered={recovered} acknowledged={facts} restored={restored}")
    if recovered != identities:
        yield f"{recovered} of {identities} identities were recovered"
    if restored != facts or not facts:
        yield f"{restored} of {facts} acknowledged facts were restored"
