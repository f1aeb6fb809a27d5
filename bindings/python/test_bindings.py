"""What the story does not reach: errors, the app's vault, metered links and operations."""

import array
import asyncio
import base64
import copy
import dataclasses
import itertools
import json
import multiprocessing
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
import warnings
from collections.abc import Awaitable, Callable
from datetime import timedelta
from pathlib import Path
from unittest import mock

import kinfold
from kinfold import (
    Edit,
    Expected,
    Key,
    KinfoldError,
    Operation,
    OperationState,
    Phase,
    Phone,
    Role,
    SaveState,
    Scope,
)
from story import (
    NOTE,
    NOW,
    PHOTO,
    WAKE,
    acknowledge,
    approve,
    open_phone,
    seat_guardians,
    take_turns,
)


class MemoryVault(kinfold.Vault):
    def __init__(self) -> None:
        self.stored: kinfold.StoredVault | None = None
        self.failure: BaseException | None = None

    def load(self) -> kinfold.StoredVault | None:
        if self.failure:
            raise self.failure
        return self.stored

    def store(self, blob: bytes) -> None:
        if self.failure:
            raise self.failure
        self.stored = kinfold.StoredVault(blob=blob)


class OnePhone(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.vault = MemoryVault()
        self.owner = await self.open("Ada", self.vault)
        self.journal = await self.owner.create_identity()

    async def open(self, name: str, vault: kinfold.Vault | None = None) -> Phone:
        phone = await open_phone(self.folder, name, vault)
        self.addAsyncCleanup(phone.shutdown)
        return phone


class Care(OnePhone):
    async def test_a_draft_has_nothing_to_mend_and_refuses_a_false_revocation(self) -> None:
        self.assertFalse((await self.owner.health()).needs_deal)
        self.assertEqual(await self.owner.keys_to_review(), [])
        self.assertEqual(await self.owner.revocations(), [])
        with self.assertRaises(KinfoldError.Invalid):
            await self.owner.take_revocation("kinfold-revocation-abc")


class Copies(OnePhone):
    async def test_a_copy_shares_its_object_and_none_leaves_the_process(self) -> None:
        upload = await self.owner.begin_put(NOTE)
        for it in self.owner, upload:
            self.assertRaisesRegex(TypeError, "cannot pickle", pickle.dumps, it)
        for make in copy.copy, copy.deepcopy:
            await make(self.owner).put(NOTE, b"v")
            await make(upload).write(b"v")
        await upload.finish()
        self.assertEqual(await self.owner.value(NOTE, Scope.LATEST), b"vv")

    async def test_a_method_takes_no_object_of_another_class(self) -> None:
        with self.assertRaises(AttributeError):
            kinfold.Upload.cancel(self.owner)  # type: ignore[arg-type]


class Data(OnePhone):
    async def test_a_refused_put_many_saves_nothing(self) -> None:
        items = [kinfold.Item(key=key, value=b"v") for key in (NOTE, Key(name=""))]
        with self.assertRaises(KinfoldError.Invalid):
            await self.owner.put_many(items)
        self.assertEqual(await self.owner.get(NOTE, Scope.LATEST), [])

    async def test_values_and_names_cross_unchanged(self) -> None:
        for size in (0, 1, 65_535, 65_536, 65_537, 200_000):
            key, value = Key(name=f"naïve\0🙂 {size}", context="größe"), os.urandom(size)
            await self.owner.put(key, value)
            [version] = await self.owner.get(key, Scope.LATEST)
            self.assertEqual((version.bytes, await self.owner.read(version)), (size, value))
        self.assertEqual(await self.owner.contexts(), ["größe"])

    async def test_listings_are_read_as_uniffi_writes_them(self) -> None:
        await self.owner.put(NOTE, b"")
        [real] = await self.owner.get(NOTE, Scope.LATEST)
        versions = [
            kinfold.Version(
                save=real.save,
                bytes=1 << 40,
                state=state,
                device=real.device,
                device_name=name,
                saved_s=saved_s,
                may_be_outdated=not name,
            )
            for state, name, saved_s in itertools.product(
                SaveState, ("", "Zoë"), (None, 0, 1 << 33)
            )
        ]
        entries = [
            kinfold.Entry(key=Key(name="🙂", context="größe"), versions=versions, more=True),
            kinfold.Entry(key=Key(name=""), versions=[], more=False),
        ]
        converter = sys.modules[Key.__module__]._UniffiFfiConverterSequenceTypeEntry
        # From 1 MiB up, a result is not copied before it is read.
        for listing in ([], entries, entries * 500):
            self.assertEqual(converter.lift(converter.lower(listing)), listing)

    async def test_a_buffer_of_wide_items_or_of_rows_is_saved_as_its_bytes(self) -> None:
        for value in (array.array("i", [1, 2, 3]), memoryview(b"abcdef").cast("B", (2, 3))):
            await self.owner.put(NOTE, value)  # type: ignore[arg-type]
            [version] = await self.owner.get(NOTE, Scope.LATEST)
            self.assertEqual(await self.owner.read(version), bytes(value))

    async def test_a_phone_keeps_to_its_limits_and_warns_before_it_is_full(self) -> None:
        limits = kinfold.Limits(journal_bytes_max=100_000)
        home = str(self.folder / "small")
        options = kinfold.PhoneOptions(home=home, name="small", relays=[], limits=limits)
        phone = await kinfold.open_phone(options)
        self.addAsyncCleanup(phone.shutdown)
        await phone.create_identity()
        watcher = phone.watch()
        await phone.put(PHOTO, bytes(90_000))
        async with asyncio.timeout(60):
            while not isinstance(await watcher.next(), kinfold.Event.SPACE_LOW):
                pass
        space = await phone.space()
        self.assertEqual((space.used_bytes // 10_000, space.quota_bytes), (9, 100_000))
        with self.assertRaises(KinfoldError.Full):
            await phone.put(NOTE, bytes(20_000))

    async def test_a_push_token_is_checked_set_and_removed(self) -> None:
        with self.assertRaisesRegex(KinfoldError.Invalid, "APNs"):
            await self.owner.set_push_token(kinfold.PushToken.APNS(b"short"))
        await self.owner.set_push_token(kinfold.PushToken.APNS(bytes(32)))
        self.assertEqual((await self.owner.push_status()).provider, kinfold.PushProvider.APNS)
        await self.owner.remove_push_token()
        self.assertIsNone((await self.owner.push_status()).provider)

    async def test_a_list_is_paged_and_omits_deleted_keys(self) -> None:
        await self.owner.put_many([kinfold.Item(key=Key(name=n), value=b"v") for n in "abcd"])
        await self.owner.delete(Key(name="c"))
        first = await self.owner.list(Scope.LATEST, count=2)
        rest = await self.owner.list(Scope.LATEST, after=first[-1].key.name)
        self.assertEqual(
            [[e.key.name for e in page] for page in (first, rest)], [["a", "b"], ["d"]]
        )

    async def test_a_batch_is_saved_whole_or_not_at_all(self) -> None:
        first, moved = await self.owner.put(NOTE, b"text"), Key(name="moved")
        changes = [Edit.PUT(key=moved, value=b"text"), Edit.DELETE(key=NOTE)]
        with self.assertRaises(KinfoldError.Conflict):
            await self.owner.apply(changes, [Expected(key=NOTE, saves=[])])
        self.assertIsNone(await self.owner.value(moved, Scope.LATEST))
        await self.owner.apply(changes, [Expected(key=NOTE, saves=[first])])
        values = [await self.owner.value(key, Scope.LATEST) for key in (NOTE, moved)]
        self.assertEqual(values, [None, b"text"])

    async def test_an_upload_that_a_batch_has_taken_is_over(self) -> None:
        upload = await self.owner.begin_put(NOTE)
        await upload.write(bytes(200_000))
        await self.owner.apply([Edit.PUT_UPLOAD(upload)], [])
        self.assertEqual(await self.owner.value(NOTE, Scope.LATEST), bytes(200_000))
        with self.assertRaises(KinfoldError.Invalid):
            await self.owner.apply([Edit.DELETE(NOTE), Edit.PUT_UPLOAD(upload)], [])

    async def test_changes_and_pending_keys_come_in_pages(self) -> None:
        start, keys = await self.owner.changes(), [Key(name=name) for name in "abc"]
        await self.owner.put_many([kinfold.Item(key=key, value=b"v") for key in keys])
        first = await self.owner.changes(start.token, count=2)
        rest = await self.owner.changes(first.token)
        self.assertEqual([start.keys, first.keys, rest.keys], [None, keys[:2], keys[2:]])
        self.assertEqual([first.more, rest.more], [True, False])
        with self.assertRaisesRegex(KinfoldError.Invalid, "cut short"):
            await self.owner.changes(rest.token[:-3])
        page = await self.owner.list_pending(count=2)
        last = await self.owner.list_pending(after=page.next)
        self.assertEqual([it.key for it in page.entries + last.entries], keys)
        self.assertIsNone(last.next)

    async def test_an_edit_replaces_only_the_versions_that_it_names(self) -> None:
        first = await self.owner.put_if(NOTE, b"first", [])
        upload = await self.owner.begin_put_if(NOTE, [first])
        await self.owner.put_if(NOTE, b"second", [first])
        for late in (
            self.owner.put_if(NOTE, b"late", [first]),
            self.owner.delete_if(NOTE, [first]),
            upload.finish(),
        ):
            with self.assertRaises(KinfoldError.Conflict):
                await late
        [version] = await self.owner.get(NOTE, Scope.LATEST)
        self.assertEqual((await self.owner.read(version), version.device_name), (b"second", "Ada"))
        self.assertAlmostEqual(version.saved_s or 0, time.time(), delta=3600)

    async def test_a_history_is_paged_to_its_first_value(self) -> None:
        saves = await self.owner.put_many([kinfold.Item(key=NOTE, value=b"v")] * 100)
        [entry] = await self.owner.list(Scope.HISTORY)
        self.assertTrue(entry.more)
        rest = await self.owner.history(NOTE, after=entry.versions[-1].save)
        self.assertEqual([version.save for version in entry.versions + rest], saves[::-1])

    async def test_an_upload_shows_only_when_finished_and_finishes_once(self) -> None:
        upload = await self.owner.begin_put(PHOTO)
        await upload.write(bytes(100_000))
        self.assertEqual(await self.owner.get(PHOTO, Scope.LATEST), [])
        await upload.finish()
        self.assertEqual((await self.owner.get(PHOTO, Scope.LATEST))[0].bytes, 100_000)
        with self.assertRaises(KinfoldError.Invalid):
            await upload.write(b"more")

    async def test_a_cancelled_write_ends_its_upload_whenever_it_is_cancelled(self) -> None:
        # The first is more than a phone gathers, so the second has to wait for it.
        for steps, before in itertools.product(range(4), (b"", bytes(9 << 20))):
            upload = await self.owner.begin_put(PHOTO)
            first, second = (asyncio.create_task(upload.write(it)) for it in (before, b"piece"))
            for _ in range(steps):
                await asyncio.sleep(0)
            second.cancel()
            await asyncio.gather(first, second, return_exceptions=True)
            if second.cancelled():
                with self.assertRaises(KinfoldError.Invalid):
                    await upload.finish()

    async def test_a_cancelled_wait_for_an_event_loses_none(self) -> None:
        for steps in range(1, 4):
            watcher = self.owner.watch()
            await self.owner.put(NOTE, b"news")
            waiting = asyncio.create_task(watcher.next())
            for _ in range(steps):
                await asyncio.sleep(0)
            event = await asyncio.wait_for(watcher.next() if waiting.cancel() else waiting, 60)
            self.assertIsInstance(event, kinfold.Event.CHANGED)

    async def test_a_watcher_keeps_its_phone_open(self) -> None:
        watcher = (await open_phone(self.folder, "Bob")).watch()
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(watcher.next(), 0.5)

    async def test_a_forked_child_finds_every_object_closed_and_starts_nothing(self) -> None:
        watcher, upload = self.owner.watch(), await self.owner.begin_put(PHOTO)

        async def use() -> None:
            for step in (self.owner.own_journal(), watcher.next(), upload.write(b"more")):
                with self.assertRaises(KinfoldError.Closed):
                    await asyncio.wait_for(step, 60)
            with self.assertRaisesRegex(KinfoldError.Refused, "forked"):
                await open_phone(self.folder, "Bob")

        def call() -> None:
            asyncio.run(use())

        child = multiprocessing.get_context("fork").Process(target=call)
        child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)

    async def test_bad_input_is_a_typed_error(self) -> None:
        calls: list[Callable[[], Awaitable[object]]] = [
            lambda: self.owner.put(Key(name="n" * 1025), b""),
            lambda: self.owner.admit("not an acceptance"),
            lambda: self.owner.status("not a journal"),
            lambda: self.owner.save_state("00"),
            lambda: self.owner.set_relays(["no key"]),
            lambda: self.owner.found(kinfold.Holders(guardians=["not a key"])),
        ]
        for call in calls:
            with self.assertRaises(KinfoldError.Invalid):
                await call()
        with self.assertRaises(KinfoldError.NotFound):
            await self.owner.status("0" * 64)
        with self.assertRaises(KinfoldError.NotFound):
            await self.owner.wait_operation(99, NOW)

    async def test_a_pasted_invitation_survives_wrapping_and_case(self) -> None:
        invitation = await self.owner.invite(Role.GUARDIAN)
        pasted = f" {invitation.text[:40]}\r\n{invitation.text[40:]}\n".upper()
        self.assertEqual(kinfold.parse_invitation(pasted), invitation)
        message = f"Hi! Here it is: {invitation.text}. Thanks, Ada"
        self.assertEqual(kinfold.parse_invitation(message), invitation)

    async def test_a_home_opens_once(self) -> None:
        with self.assertRaises(KinfoldError.InUse):
            await self.open("Ada", self.vault)

    async def test_shutdown_ends_calls_and_watchers(self) -> None:
        watcher = self.owner.watch()
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(watcher.next(), 0.01)
        await self.owner.shutdown()
        self.assertIsNone(await watcher.next())
        with self.assertRaises(KinfoldError.Closed):
            await self.owner.put(NOTE, b"late")


class AppVault(OnePhone):
    async def test_a_locked_vault_does_not_open_as_a_new_phone(self) -> None:
        await self.owner.put(NOTE, b"kept")
        await self.owner.shutdown()
        self.vault.failure = kinfold.VaultError.Locked()
        with self.assertRaisesRegex(KinfoldError.Disk, "locked"):
            await self.open("Ada", self.vault)
        self.vault.failure = None
        again = await self.open("Ada", self.vault)
        self.assertEqual(again.key(), self.owner.key())
        self.assertEqual(await again.read((await again.get(NOTE, Scope.LATEST))[0]), b"kept")
        self.assertFalse((self.folder / "Ada" / "vault").exists())

    async def test_a_vault_key_takes_over_and_notices_a_restored_home(self) -> None:
        await self.owner.put(NOTE, b"kept")
        await self.owner.shutdown()
        home, backup = self.folder / "Ada", self.folder / "backup"

        async def reopen(key: bytes | None, vault: kinfold.Vault | None = None) -> Phone:
            options = kinfold.PhoneOptions(home=str(home), name="Ada", relays=[], vault_key=key)
            return await kinfold.open_phone(options, vault)

        key = os.urandom(32)
        moved = await reopen(key, self.vault)
        self.assertEqual(await moved.value(NOTE, Scope.LATEST), b"kept")
        await moved.shutdown()
        self.assertEqual(self.vault.stored and self.vault.stored.blob, b"")
        for wrong, why in ((key[1:], "32 bytes"), (bytes(32), "another key"), (None, "sealed")):
            with self.assertRaisesRegex(Exception, why):
                await reopen(wrong)

        shutil.copytree(home, backup)
        shutil.rmtree(home)
        backup.rename(home)
        restored = await reopen(key)
        self.assertEqual((await restored.status(self.journal)).phase, Phase.SEAT_LOST)
        [entry] = await restored.list_stale()
        self.assertEqual(await restored.read_stale(entry.versions[0], 0), b"kept")
        await restored.shutdown()

    async def test_a_home_that_is_restored_without_its_vault_key_says_so(self) -> None:
        guardians = [await self.open(name) for name in ("Ben", "Cy", "Di", "Eve", "Flo")]
        identity = await seat_guardians(self.owner, guardians)
        await self.owner.shutdown()

        async def reopen(home: str, key: bytes, vault: kinfold.Vault | None = None) -> Phone:
            options = kinfold.PhoneOptions(home=home, name="Ada", relays=[], vault_key=key)
            return await kinfold.open_phone(options, vault)

        old_home, old_key = str(self.folder / "Ada"), os.urandom(32)
        await (await reopen(old_home, old_key, self.vault)).shutdown()
        new_home, new_key = shutil.copytree(old_home, f"{old_home}-restored"), os.urandom(32)
        for _ in range(2):
            restored = await reopen(new_home, new_key)
            self.assertEqual(await restored.situation(), kinfold.Situation.RESTORED(identity))
            await restored.shutdown()
        restored = await reopen(new_home, new_key)
        await restored.abandon_identity()
        await restored.create_identity()
        self.assertEqual(await restored.situation(), kinfold.Situation.IN_USE())
        await restored.shutdown()

    async def test_a_phone_resumes_after_its_vault_fails(self) -> None:
        undeclared = (RuntimeError(), asyncio.CancelledError(), SystemExit(), KeyboardInterrupt())
        doubts = []
        for failure in (kinfold.VaultError.Locked(), *undeclared):
            self.vault.failure = failure
            with self.assertRaises(KinfoldError.Disk) as failed:
                await self.owner.put(NOTE, b"not confirmed")
            doubts.append(failed.exception.may_have_saved)
            self.vault.failure = None
            await self.resume()
        self.assertIn(True, doubts)

    async def test_a_store_that_nothing_awaits_has_stored_nothing(self) -> None:
        async def store(_: bytes) -> None:
            pass

        with mock.patch.object(self.vault, "store", store), warnings.catch_warnings():
            warnings.simplefilter("ignore")
            with self.assertRaisesRegex(KinfoldError.Disk, "async"):
                await self.owner.put(NOTE, b"not confirmed")
        await self.resume()

    async def resume(self) -> None:
        async with asyncio.timeout(60):
            while not await self.can_save():
                await asyncio.sleep(0.05)

    async def can_save(self) -> bool:
        try:
            await self.owner.put(NOTE, b"confirmed")
        except KinfoldError.Disk:
            return False
        return True


# The phone's thread is inside Python, and without its lock, when the program ends. It asks for the
# lock again while the interpreter is being torn down, which `Slow` draws out.
EXITS_AMID_A_CALLBACK = """
import asyncio, sys, threading, time, kinfold

class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

def linger():
    if armed and threading.current_thread() is not threading.main_thread():
        inside.set()
        time.sleep(0.2)

class Vault(kinfold.Vault):
    def load(self):
        return None
    def store(self, blob):
        if sys.argv[2] == "vault":
            linger()
        elif armed:
            time.sleep(0.1)

class Loop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, *arguments):
        linger()

async def main():
    global armed, phone, call
    options = kinfold.PhoneOptions(home=sys.argv[1], name="Ada", relays=[])
    phone = await kinfold.open_phone(options, Vault())
    armed, asyncio.get_running_loop().__class__ = True, Loop
    call = asyncio.create_task(phone.create_identity())
    while not inside.is_set():
        await asyncio.sleep(0.001)

armed, inside, sys.modules["slow"] = False, threading.Event(), Slow()
asyncio.SelectorEventLoop().run_until_complete(main())
"""


class Exit(unittest.TestCase):
    def test_a_program_may_end_while_the_phone_is_calling_it(self) -> None:
        for callback in ("vault", "continuation"):
            with self.subTest(callback), tempfile.TemporaryDirectory() as home:
                program = [sys.executable, "-c", EXITS_AMID_A_CALLBACK, home, callback]
                here = Path(__file__).parent
                ended = subprocess.run(program, cwd=here, capture_output=True, check=False)
                self.assertEqual(ended.returncode, 0, ended.stderr)


class WithGuardians(OnePhone):
    async def asyncSetUp(self) -> None:
        await super().asyncSetUp()
        self.guardians = [await self.open(f"guardian {index}") for index in range(5)]
        self.phones = [self.owner, *self.guardians]
        await seat_guardians(self.owner, self.guardians)
        await acknowledge(self.phones, self.owner, await self.owner.put(NOTE, b"first"))

    async def finish(self, operation: kinfold.OperationId, phone: Phone | None = None) -> None:
        async def done() -> bool:
            state = await (phone or self.owner).wait_operation(operation, NOW)
            self.assertNotIsInstance(state, OperationState.REFUSED)
            return state.is_done()

        await take_turns(self.phones, done)

    async def test_a_look_up_finds_the_key_of_a_token_until_that_is_replaced(self) -> None:
        token = await self.owner.sign(json.dumps({"aud": "app", "nonce": "1"}))
        header, claims = (
            json.loads(base64.urlsafe_b64decode(part + "==")) for part in token.split(".")[:2]
        )
        relays, earlier = os.environ["KINFOLD_RELAYS"].split(","), None
        for epoch in range(2):
            found = await kinfold.look_up(self.journal, claims["iss"], relays, earlier, WAKE)
            [key] = json.loads(found.key_set)["keys"]
            self.assertEqual((found.epoch, found.doubts), (epoch, []))
            self.assertLess(time.time() - (found.as_of or 0), 3600)
            self.assertEqual(key["kid"] == header["kid"], epoch == 0)
            earlier = found.state
            await self.finish(await self.owner.propose(Operation.REPLACE_KEY()))
        with self.assertRaises(KinfoldError.Invalid):
            await self.owner.sign("{}")
        with self.assertRaises(KinfoldError.Invalid):
            await kinfold.look_up(self.journal, claims["iss"], relays, "damaged")

    async def test_a_complete_sync_waits_for_a_quorum_of_guardians(self) -> None:
        report = await self.owner.sync_complete(timedelta(milliseconds=500))
        self.assertIn(kinfold.Cause.UNPROVEN, {left.cause for left in report.shortfalls})
        for guardian in self.guardians[:3]:
            await guardian.connect()
        report = await self.owner.sync_complete(WAKE)
        self.assertTrue(report.caught_up and report.level)
        assert report.complete_as_of is not None
        self.assertFalse(report.complete_as_of.lacks_large_values)

    async def test_on_a_metered_link_only_the_photo_waits(self) -> None:
        await self.owner.set_metered(True)
        photo = await self.owner.put(PHOTO, os.urandom(1_000_000))
        await acknowledge(self.phones, self.owner, await self.owner.put(NOTE, b"second"))
        self.assertEqual(await self.owner.save_state(photo), SaveState.PENDING)
        self.assertLess(self.owner.traffic().sent_bytes, 500_000)
        report = await self.owner.sync(WAKE)
        self.assertFalse(report.caught_up)
        self.assertEqual({left.cause for left in report.shortfalls}, {kinfold.Cause.METERED})
        await self.owner.set_metered(False)
        await acknowledge(self.phones, self.owner, photo)

    async def test_a_successor_has_the_values_and_guardians_see_whom_it_succeeds(self) -> None:
        former = (await self.owner.status(self.journal)).identity
        save = await self.owner.put(NOTE, b"pending")
        self.assertEqual((await self.owner.succeed()).copied, 1)
        invitation = await self.owner.invite(Role.GUARDIAN)
        known = await self.guardians[0].succession_of(invitation.text)
        assert known is not None
        self.assertEqual((known.former, known.is_held), (former, True))
        self.assertNotEqual(await seat_guardians(self.owner, self.guardians), former)
        [copy] = await self.owner.get(NOTE, Scope.LATEST)
        self.assertNotEqual(copy.save, save)
        await acknowledge(self.phones, self.owner, copy.save)
        self.assertEqual(await self.owner.value(NOTE, Scope.SETTLED), b"pending")

        async def is_safe() -> bool:
            kept = await self.owner.former_journal()
            return kept is not None and not kept.awaits_guardians

        await take_turns(self.phones, is_safe)
        await self.owner.abandon_former()
        self.assertIsNone(await self.owner.former_journal())

    async def test_a_frozen_phone_refuses_calls_until_its_move_is_cancelled(self) -> None:
        await self.owner.move_out((await (await self.open("new")).request_move()).text)
        self.assertIsInstance(await self.owner.situation(), kinfold.Situation.MOVING_OUT)
        with self.assertRaisesRegex(KinfoldError.Refused, "move finish.*move cancel"):
            await self.owner.put(NOTE, b"never")
        self.assertTrue(await self.owner.move_cancel())
        await acknowledge(self.phones, self.owner, await self.owner.put(NOTE, b"again"))

    async def test_a_device_is_added_reads_and_is_removed(self) -> None:
        tablet = await self.open("tablet")
        self.phones.append(tablet)
        acceptance = await tablet.accept((await self.owner.invite(Role.DEVICE)).text)
        await self.owner.admit(acceptance.text)
        await self.finish(await self.owner.propose(Operation.ADD_DEVICE(tablet.key())))
        await self.finish(await self.owner.propose(Operation.ROTATE()))
        [version] = await tablet.get(NOTE, Scope.SETTLED)
        self.assertEqual(await tablet.read(version), b"first")

        await self.finish(await self.owner.propose(Operation.REMOVE_DEVICE(tablet.key())))

        async def removed() -> bool:
            return (await tablet.status(self.journal)).phase == Phase.REMOVED

        await take_turns(self.phones, removed)
        with self.assertRaises(KinfoldError.Refused):
            await tablet.put(NOTE, b"too late")

    async def test_a_removed_phone_shows_its_orphans_until_it_abandons_its_identity(self) -> None:
        tablet = await self.open("Ada's tablet")
        acceptance = await tablet.accept((await self.owner.invite(Role.DEVICE)).text)
        await self.owner.admit(acceptance.text)
        self.phones.append(tablet)
        await self.finish(await self.owner.propose(Operation.ADD_DEVICE(tablet.key())))

        async def is_in(phase: Phase) -> bool:
            return (await tablet.status(self.journal)).phase == phase

        await take_turns(self.phones, lambda: is_in(Phase.ACTIVE))
        self.phones.pop()
        await self.finish(await self.owner.propose(Operation.REMOVE_DEVICE(tablet.key())))
        save = await tablet.put(NOTE, b"too late")
        await take_turns([tablet], lambda: is_in(Phase.REMOVED))
        self.assertEqual((await tablet.status(self.journal)).orphaned_saves, 1)
        self.assertEqual([orphan.save for orphan in await tablet.orphans()], [save])
        with self.assertRaisesRegex(KinfoldError.Refused, "abandon"):
            await tablet.create_identity()
        await tablet.abandon_identity()
        await tablet.create_identity()

    async def test_a_guardian_sees_the_owners_objection_and_declines(self) -> None:
        thief, guardian = await self.open("thief"), self.guardians[0]
        recovery = await thief.recover((await guardian.recovery_link(self.journal)).text)
        asked = await guardian.hand_request(recovery.request)

        async def owner_is_told() -> bool:
            return [question.id for question in await self.owner.questions()] == [asked]

        async def guardian_is_told() -> bool:
            return (await guardian.questions())[0].objections == ["Ada"]

        await take_turns(self.phones, owner_is_told)
        await self.owner.object_to(asked)
        await take_turns(self.phones, guardian_is_told)
        await guardian.decline(self.journal, asked)
        self.assertTrue((await guardian.questions())[0].answer.is_declined())

    async def test_health_shows_proofs_and_a_resigned_guardian_is_replaced(self) -> None:
        leaver, newcomer = self.guardians[0], await self.open("newcomer")
        await self.owner.check_health()
        await leaver.resign(self.journal)

        async def owner_knows() -> bool:
            health = await self.owner.health()
            resigned = [seat.phone for seat in health.guardians if seat.resigned_until_s]
            return health.recoverable is True and resigned == [leaver.key()]

        await take_turns(self.phones, owner_knows)
        self.phones.append(newcomer)
        acceptance = await newcomer.accept((await self.owner.invite(Role.GUARDIAN)).text)
        await self.owner.admit(acceptance.text)
        keys = [phone.key() for phone in (*self.guardians[1:], newcomer)]
        change = await self.owner.propose(Operation.SET_HOLDERS(kinfold.Holders(guardians=keys)))

        async def asked() -> bool:
            return all([await guardian.questions() for guardian in self.guardians])

        await take_turns(self.phones, asked)
        for guardian in self.guardians[:3]:
            [question] = await guardian.questions()
            assert isinstance(question.subject, kinfold.Subject.HOLDERS)
            self.assertIn("newcomer", question.subject.guardians)
            self.assertEqual([holder.phone for holder in question.joining], [newcomer.key()])
            self.assertEqual([holder.phone for holder in question.leaving], [leaver.key()])
            await guardian.approve(self.journal, question.id)
        await self.finish(change)
        self.assertCountEqual((await self.owner.holders()).guardians, keys)

    async def test_a_recovered_phone_knows_whom_it_guarded(self) -> None:
        friend = await self.open("friend")
        ward = await friend.create_identity()
        await seat_guardians(friend, self.phones[:5])
        self.phones.append(friend)
        await acknowledge(self.phones, friend, await friend.put(NOTE, b"the friend's"))
        await acknowledge(self.phones, self.owner, await self.owner.put(NOTE, b"last"))
        await self.owner.shutdown()

        self.phones[0] = phone = await self.open("Ada's new phone")
        recovery = await phone.recover((await self.guardians[0].recovery_link(self.journal)).text)
        self.assertEqual(await phone.recovery(), recovery.id)
        for guardian in self.guardians[:3]:
            await approve(guardian, recovery)
        await self.finish(recovery.id, phone)
        self.assertEqual([(w.journal, w.owner) for w in await phone.wards()], [(ward, "friend")])

        async def friend_knows() -> bool:
            troubles = {it.name: it.trouble for it in (await friend.status(ward)).members}
            return troubles["Ada"] == kinfold.Trouble.REVOKED

        await take_turns([phone, friend], friend_knows)

    async def test_a_new_name_reaches_a_guardian(self) -> None:
        await self.owner.shutdown()
        home, relays = str(self.folder / "Ada"), os.environ["KINFOLD_RELAYS"].split(",")
        options = kinfold.PhoneOptions(home=home, name="Robin", relays=relays, online=False)
        renamed = await kinfold.open_phone(options, self.vault)
        self.addAsyncCleanup(renamed.shutdown)

        async def guardian_knows() -> bool:
            status = await self.guardians[0].status(self.journal)
            return kinfold.same_name(status.owner, "robin ")

        await take_turns([renamed, self.guardians[0]], guardian_knows)

    async def test_a_copied_vault_loses_its_seat(self) -> None:
        await self.owner.shutdown()
        assert self.vault.stored
        self.vault.stored.copied = True
        again = await self.open("Ada", self.vault)
        self.assertEqual((await again.status(self.journal)).phase, Phase.SEAT_LOST)
        with self.assertRaisesRegex(KinfoldError.Refused, "new seat"):
            await again.put(NOTE, b"unsigned")


class Records(unittest.TestCase):
    def test_they_compare_hash_and_print_by_their_fields(self) -> None:
        key, holders = kinfold.Key(name="a"), kinfold.Holders(guardians=["00"])
        self.assertEqual(len({key, kinfold.Key(name="a"), kinfold.Key(name="a", context="b")}), 2)
        self.assertNotIn(key, [None, "a", holders])
        self.assertEqual(repr([key]), "[Key(name='a', context='')]")
        changes = {kinfold.Operation.SET_HOLDERS(holders=holders) for _ in range(2)}
        self.assertEqual(len(changes | {kinfold.Operation.ROTATE()}), 2)
        self.assertIn("guardians=['00']", repr(changes))

    def test_none_claims_to_be_a_dataclass_without_fields(self) -> None:
        self.assertIn("Holders", dir(kinfold))
        for name in dir(kinfold):
            if dataclasses.is_dataclass(record := getattr(kinfold, name)):
                self.assertTrue(dataclasses.fields(record), name)


if __name__ == "__main__":
    unittest.main()
