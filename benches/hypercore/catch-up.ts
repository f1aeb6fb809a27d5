// Times a new Hypercore replica fetching 100,000 blocks of 256 bytes from another process, over
// its encrypted stream on loopback. Hypercore verifies the blocks, and does not sync them to disk.

import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pipeline } from "node:stream";
import Hypercore from "hypercore";

const BLOCKS = 100_000;
const BLOCK_BYTES = 256;
const APPEND_BLOCKS = 1000;
const ROUNDS = 3;

type Source = { key: string; port: number };
type Setting = { name: string; inflightRange?: [number, number] };

const SETTINGS: Setting[] = [
  { name: "defaults" },
  { name: "512 in flight", inflightRange: [512, 512] },
];

function block(index: number): Buffer {
  return createHash("shake256", { outputLength: BLOCK_BYTES }).update(`${index}`).digest();
}

function link(core: Hypercore, socket: Socket, isInitiator: boolean): void {
  // Each round ends by cutting the link, which the pipeline reports as an error.
  pipeline(socket.setNoDelay(), core.replicate(isInitiator), socket, () => {});
}

async function serve(dir: string): Promise<void> {
  const core = new Hypercore(dir);
  for (let first = 0; first < BLOCKS; first += APPEND_BLOCKS) {
    await core.append(Array.from({ length: APPEND_BLOCKS }, (_, index) => block(first + index)));
  }
  const server = createServer((socket) => link(core, socket, false)).listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  process.send?.({ key: core.key.toString("hex"), port } satisfies Source);
}

async function catchUpSeconds(dir: string, source: Source, setting: Setting): Promise<number> {
  const { inflightRange } = setting;
  const core = new Hypercore(dir, Buffer.from(source.key, "hex"), { inflightRange });
  await core.ready();
  const start = performance.now();
  const socket = connect(source.port, "127.0.0.1");
  link(core, socket, true);
  await core.download({ start: 0, end: BLOCKS }).done();
  const seconds = (performance.now() - start) / 1000;
  assert.equal(core.contiguousLength, BLOCKS);
  assert.deepEqual(await core.get(BLOCKS - 1), block(BLOCKS - 1));
  socket.destroy();
  await core.close();
  return seconds;
}

async function measure(): Promise<void> {
  const dir = await mkdtemp(join(tmpdir(), "hypercore-"));
  const writer = fork(import.meta.filename, [join(dir, "source")]);
  try {
    const [source] = (await once(writer, "message")) as [Source];
    for (const setting of SETTINGS) {
      const rates: number[] = [];
      for (let round = 0; round < ROUNDS; round++) {
        const seconds = await catchUpSeconds(
          join(dir, `${setting.name} ${round}`),
          source,
          setting,
        );
        rates.push(Math.round(BLOCKS / seconds));
      }
      console.log(`${setting.name}: ${rates.sort((a, b) => a - b).join(", ")} blocks a second`);
    }
  } finally {
    writer.kill();
    await once(writer, "exit");
    await rm(dir, { recursive: true });
  }
}

const sourceDir = process.argv[2];
await (sourceDir === undefined ? measure() : serve(sourceDir));
