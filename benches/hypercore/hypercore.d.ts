// Hypercore ships no types. These cover what the benchmark calls.
declare module "hypercore" {
  import type { Duplex } from "node:stream";

  export default class Hypercore {
    constructor(dir: string, key?: Buffer, options?: { inflightRange?: [number, number] });
    readonly key: Buffer;
    readonly contiguousLength: number;
    ready(): Promise<void>;
    append(blocks: Buffer[]): Promise<unknown>;
    get(index: number): Promise<Buffer>;
    download(range: { start: number; end: number }): { done(): Promise<void> };
    replicate(isInitiator: boolean): Duplex;
    close(): Promise<void>;
  }
}
