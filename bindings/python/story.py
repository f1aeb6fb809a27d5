"""The whole story: create, invite, save, change phones, lose some, recover, delete.

Run it with `bindings/run python story`, which starts the relays.
"""

import asyncio
import os
import shutil
import tempfile
from collections.abc import Awaitable, Callable
from datetime import timedelta
from pathlib import Path

import kinfold
from kinfold import Event, Key, KinfoldError, OperationState, Phone, Role, SaveState, Scope

WAKE = timedelta(seconds=20)
NOW = timedelta(0)
NOTE, PHOTO = Key(name="note"), Key(name="beach.jpg", context="photos")


async def open_phone(
    folder: Path, name: str, vault: kinfold.Vault | None = None, days_later: int = 0
) -> Phone:
    """Opens a phone that is online only during `sync`."""
    home, relays = str(folder / name), os.environ["KINFOLD_RELAYS"].split(",")
    options = kinfold.PhoneOptions(home=home, name=name, relays=relays, online=False)
    options.simulated_sleep_s = days_later * 24 * 3600
    return await kinfold.open_phone(options, vault)


async def take_turns(phones: list[Phone], done: Callable[[], Awaitable[bool]]) -> None:
    """Wakes one phone at a time until `done`. No two are ever online together."""
    for _ in range(20):
        for phone in phones:
            await phone.sync(WAKE)
        if await done():
            return
    raise TimeoutError("20 turns were not enough")


async def acknowledge(phones: list[Phone], owner: Phone, *saves: kinfold.SaveId) -> None:
    async def done() -> bool:
        return all([await owner.save_state(save) == SaveState.ACKNOWLEDGED for save in saves])

    await take_turns(phones, done)


async def seat_guardians(owner: Phone, guardians: list[Phone]) -> kinfold.IdentityId:
    """The texts go from phone to phone by hand: as a message, or a QR code."""
    invitation = await owner.invite(Role.GUARDIAN)
    for guardian in guardians:
        acceptance = await guardian.accept(invitation.text)
        admitted = await owner.admit(acceptance.text)
        assert admitted.code == acceptance.code  # The two people compare it by voice.
    return await owner.found(kinfold.Holders(guardians=[phone.key() for phone in guardians]))


async def lose_draft(folder: Path, draft: Phone) -> Phone:
    """Until guardians have joined, only a backup and its printed key outlast the phone."""
    key, file = kinfold.new_backup_key(), str(folder / "draft.backup")
    await draft.backup(key, file)
    await draft.shutdown()
    phone = await open_phone(folder, "Ada")
    assert (await phone.restore(key.lower().replace("-", " "), file)).values == 1
    assert (await phone.backup(key, file)).values == 1
    return phone


async def guard_again(phone: Phone, ward: Phone) -> None:
    """The ward's app tells that this is the same person's new phone, with no call."""
    [invitation] = await phone.wards()
    acceptance = await phone.accept(invitation.text)

    async def is_known() -> bool:
        return (old := await ward.same_person(acceptance.text)) is not None and old.name == "Ada"

    await take_turns([phone, ward], is_known)


async def save_in_pieces(phone: Phone, key: Key, value: bytes) -> kinfold.SaveId:
    upload = await phone.begin_put(key)
    for start in range(0, len(value), 1 << 20):
        await upload.write(value[start : start + (1 << 20)])
    return await upload.finish()


async def read_in_pieces(phone: Phone, key: Key) -> bytes:
    [version] = await phone.get(key, Scope.SETTLED)
    pieces: list[bytes] = []
    while (piece := await phone.read_chunk(version, len(pieces))) is not None:
        pieces.append(piece)
    return b"".join(pieces)


async def rename(phone: Phone, old: Key, new: Key) -> kinfold.SaveId:
    """No device and no recovery finds the value under both names, or under neither."""
    token = (await phone.changes()).token
    [version] = await phone.get(old, Scope.LATEST)
    upload, index = await phone.begin_put_if(new, []), 0
    while (piece := await phone.read_chunk(version, index)) is not None:
        await upload.write(piece)
        index += 1
    edits = [kinfold.Edit.PUT_UPLOAD(upload), kinfold.Edit.DELETE(old)]
    saves = await phone.apply(edits, [kinfold.Expected(key=old, saves=[version.save])])
    assert (await phone.changes(token)).keys == [old, new]
    pending = await phone.list_pending(context=new.context)
    assert [len(entry.versions) for entry in pending.entries] == [0, 1]
    return saves[0]


async def approve(guardian: Phone, recovery: kinfold.Recovery) -> None:
    asked = await guardian.hand_request(recovery.request)
    [question] = [question for question in await guardian.questions() if question.id == asked]
    assert question.code == recovery.code  # The two people compare it by voice.
    await guardian.approve(question.journal, question.id)


async def move(folder: Path, old: Phone, name: str) -> Phone:
    """The request, the receipt and the key go by hand, and the pages over any link."""
    new = await open_phone(folder, f"{name}'s new phone")
    assert isinstance(await new.situation(), kinfold.Situation.NEW)
    request = await new.request_move()
    assert kinfold.parse_move_request(request.text).code == request.code  # The user compares it.
    await old.move_out(request.text)
    index = 0
    while (page := await old.parcel_page(index)) is not None:
        await new.move_in(page)
        index += 1
    receipt = await new.move_receipt()  # Up to here `old.move_cancel()` would undo the move.
    await new.move_unlock(await old.move_finish(receipt.text))
    assert isinstance(await new.situation(), kinfold.Situation.IN_USE)
    assert isinstance(await old.situation(), kinfold.Situation.MOVED_OUT)
    await old.shutdown()
    shutil.rmtree(folder / name)
    return new


async def restore(folder: Path, backup: Path, identity: kinfold.IdentityId) -> Phone:
    """A backup brings the home back, and not the vault."""
    shutil.copytree(backup, folder / "Ada's new phone" / "data")
    phone = await open_phone(folder, "Ada's new phone")
    situation = await phone.situation()
    assert isinstance(situation, kinfold.Situation.RESTORED)
    assert situation.identity == identity
    try:
        await phone.create_identity()
    except KinfoldError.Refused:
        return phone
    raise AssertionError("a restored phone made a second identity")


async def ask_to_delete(owner: Phone, guardians: list[Phone]) -> None:
    deletion = await owner.propose(kinfold.Operation.DELETE_FINALLY())

    async def agreed() -> bool:
        for guardian in guardians:
            for question in await guardian.questions():
                assert isinstance(question.subject, kinfold.Subject.DELETION)
                await guardian.approve(question.journal, question.id)  # After a call to the owner.
        return isinstance(await owner.wait_operation(deletion, NOW), OperationState.DONE)

    await take_turns([owner, *guardians], agreed)


async def see_deleted(
    folder: Path, journal: kinfold.JournalId, owner: str, guardians: list[str]
) -> None:
    """The guardians finish a deletion by themselves, and the owner's phone hears of it later."""
    phones: list[Phone] = []

    async def deleted() -> bool:
        statuses = [await phone.status(journal) for phone in phones]
        return all((it.phase, it.bytes) == (kinfold.Phase.DELETED, 0) for it in statuses)

    for names in (guardians, [owner]):
        phones += [await open_phone(folder, name, days_later=31) for name in names]
        await take_turns(phones, deleted)
    for phone in phones:
        await phone.shutdown()


async def story(folder: Path) -> None:
    draft = await open_phone(folder, "Ada's first phone")
    await draft.create_identity()
    await draft.put(Key(name="first"), b"from the first minute")
    owner = await lose_draft(folder, draft)
    journal = await owner.own_journal()
    assert journal is not None
    guardians = [await open_phone(folder, name) for name in ("Ben", "Cy", "Di", "Eve", "Flo")]
    watcher = owner.watch()
    note = await owner.put(NOTE, b"saved before any guardian accepted")
    assert await owner.wait_acknowledged(note, NOW) == SaveState.PENDING
    while not isinstance(event := await watcher.next(), Event.CHANGED):
        assert event is not None
    assert event.keys == [NOTE]

    identity = await seat_guardians(owner, guardians)
    await guardians[4].create_identity()  # Ada guards Flo in turn.
    await seat_guardians(guardians[4], [owner, *guardians[:4]])
    picture = os.urandom(3_000_000)
    unnamed = Key(name="IMG_1.jpg", context="photos")
    await save_in_pieces(owner, unnamed, picture)
    photo = await rename(owner, unnamed, PHOTO)
    await acknowledge([owner, *guardians], owner, note, photo)
    print(f"identity {identity[:8]}: a note and a photo are acknowledged")

    for name, lost in (("Ben", guardians.pop(0)), ("Cy", guardians.pop(0))):
        await lost.shutdown()
        shutil.rmtree(folder / name)
    names = ["Di", "Eve", "Flo"]
    guardians = [await move(folder, old, name) for old, name in zip(guardians, names, strict=True)]
    await acknowledge([owner, *guardians], owner, await owner.put(Key(name="later"), b"too"))
    print("three guardians changed phones, and saves are still acknowledged")

    await owner.shutdown()
    (folder / "Ada" / "data").rename(folder / "backup")
    shutil.rmtree(folder / "Ada")
    print("the owner's phone and two guardians are gone")

    phone = await restore(folder, folder / "backup", identity)
    link = await guardians[0].recovery_link(journal)
    recovery = await phone.recover(link.text)
    for guardian in guardians[:2]:
        await approve(guardian, recovery)

    async def two_approved() -> bool:
        return (await phone.recovery_progress()).approvals == 2

    await take_turns([*guardians, phone], two_approved)
    [holdup] = await phone.waits_for(recovery.id)
    assert (holdup.step, holdup.needed) == (kinfold.HoldupStep.YES, 1)
    assert "Flo's new phone" in [person.name for person in holdup.people]
    try:
        await phone.get(NOTE, Scope.LATEST)
    except KinfoldError.Recovering as error:
        print(f"reads are refused at {error.progress.approvals} of {error.progress.threshold}")
    else:
        raise AssertionError("two guardians were enough to read")

    async def recovered() -> bool:
        return isinstance(await phone.wait_operation(recovery.id, NOW), OperationState.DONE)

    async def whole() -> bool:
        return (await phone.recovery_progress()).whole

    await approve(guardians[2], recovery)
    await take_turns([*guardians, phone], whole)
    assert await phone.value(NOTE, Scope.RESTORED) == b"saved before any guardian accepted"
    steps = [guardian.step for guardian in (await phone.recovery_progress()).guardians]
    assert kinfold.RecoveryStep.CLOSED in steps
    await take_turns([*guardians, phone], recovered)
    assert (await phone.status(journal)).identity == identity
    assert await read_in_pieces(phone, NOTE) == b"saved before any guardian accepted"
    assert await read_in_pieces(phone, PHOTO) == picture
    print("three guardians restored the identity, the note and the photo")

    assert await phone.value(Key(name="first"), Scope.SETTLED) == b"from the first minute"
    await guard_again(phone, guardians[2])

    await ask_to_delete(phone, guardians)
    assert (await phone.status(journal)).deleting_s is not None
    for survivor in (phone, *guardians):
        await survivor.shutdown()
    await see_deleted(folder, journal, "Ada's new phone", [f"{name}'s new phone" for name in names])
    print("30 days after their yeses, the guardians deleted the identity")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        asyncio.run(story(Path(temporary)))
