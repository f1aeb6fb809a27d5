"""The Python column of `cargo bench --bench cli`, which sends one call on each line of the input."""

import asyncio
import json
import sys
from datetime import timedelta
from pathlib import Path

import kinfold
from kinfold import Item, Key, Phone, Scope

KEYS_MAX = 100_000


async def carry_out(phone: Phone, verb: str, name: str, path: Path) -> None:
    match verb:
        case "put":
            await phone.put(Key(name=name), path.read_bytes())
        case "get":
            path.write_bytes(await phone.value(Key(name=name), Scope.LATEST) or b"")
        case "import":
            files = path.iterdir()
            await phone.put_many(
                [Item(key=Key(name=name + it.name), value=it.read_bytes()) for it in files]
            )
        case "list":
            entries = await phone.list(Scope.LATEST, prefix=name, count=KEYS_MAX)
            path.write_text("".join(f"{it.key.name}\n" for it in entries))
        case "export":
            path.mkdir()
            for entry in await phone.list(Scope.LATEST, prefix=name, count=KEYS_MAX):
                file = path / entry.key.name.removeprefix(name)
                file.write_bytes(await phone.read(entry.versions[0]))
        case "changes":
            pages = [await phone.changes(name)]
            while pages[-1].more:
                pages.append(await phone.changes(pages[-1].token))
            path.write_text("".join(f"{key.name}\n" for it in pages for key in it.keys or []))
        case "pending":
            pending = [await phone.list_pending()]
            while pending[-1].next:
                pending.append(await phone.list_pending(after=pending[-1].next))
            path.write_text("".join(f"{it.key.name}\n" for page in pending for it in page.entries))
        case "sync":
            assert (await phone.sync(timedelta(minutes=5))).caught_up
        case _:
            raise ValueError(verb)


async def main(home: str, name: str, *relays: str) -> None:
    options = kinfold.PhoneOptions(home=home, name=name, relays=list(relays), online=False)
    phone = await kinfold.open_phone(options)
    for line in sys.stdin:
        verb, name, path = json.loads(line)
        await carry_out(phone, verb, name, Path(path))
        print(flush=True)
    await phone.shutdown()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
