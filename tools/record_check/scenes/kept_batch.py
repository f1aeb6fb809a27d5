"""A removed device leaves a batch as orphans, and the owner keeps it by naming one of its keys."""

from __future__ import annotations

from ..world import World
from .person import Person, insist

NOTE_BYTES, FILM_BYTES = 200, 100_000


def keep_a_batch(w: World) -> None:
    person = Person(w, "keeper")
    person.found()
    (lead, lost), guardians = person.devices, person.seated()
    person.save(lead, "old", 100, "--wait")
    person.await_copies(lost, *guardians)
    for p in person.phones:
        p.stop()
    w.save_batch(lost, "", {"note": NOTE_BYTES, "film": FILM_BYTES, "old": None}, must=True)
    for p in (lost, lead):
        insist(p, "sync")
    lost.off = True
    lead.serve()
    for g in guardians:  # So none of them fetches the batch.
        g.serve(metered=True)
    person.remove_device(lost)
    for p in person.phones:
        p.stop()
    lead.call("orphans", "note", "--keep", ctx="", key="note", orphaned=[NOTE_BYTES], must=True)
    shown = {key: [v[1:3] for v in it] for key, it in w.view(lead, "", "latest")["out"].items()}
    wanted = {"film": [[FILM_BYTES, "p"]], "note": [[NOTE_BYTES, "p"]]}
    w.expect("batch in part", "what is kept", shown, wanted)
    person.leave()
