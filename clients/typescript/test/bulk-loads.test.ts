// A bulk load would close the cluster that the other tests share, so these followers are imitated.

import { deepEqual, rejects } from "node:assert/strict";
import { test } from "node:test";
import { Attempts } from "../src/attempts.js";
import { Unavailable, query } from "../src/index.js";
import { Reads } from "../src/reads.js";
import type { Region } from "../src/region.js";
import type { Word } from "../src/wire.js";

/** Returns a function that reads one count from each follower. A count is the number of its follower's load. */
function readerOf(loads: Record<string, bigint>): () => Promise<number[]> {
  const region = {
    isKnown: true,
    load: 0n,
    succeeded() {},
    chooser: (attempts: Attempts) => (id: bigint) =>
      [String(id), "1", "2"].find((address) => !attempts.tried.has(address)) ?? "1",
    async send(address: string, _kind: string, words: Word[]) {
      const [origin, load] = [{ address }, loads[address]];
      if (words.at(-1) !== load)
        return { origin, error: new Unavailable(`the shard's last load here is ${load}`) };
      return { origin, reply: [[1n, load]] };
    },
  };
  const reads = new Reads(region as unknown as Region);
  const queries = [1n, 2n].map((id) => ({
    ...query.count(id, "likes"),
    decode: (reply: bigint[]) => reply[1],
  }));
  return async () =>
    (await reads.read(queries, { kind: "read", words: [] }, new Attempts(60_000, 3))).map(Number);
}

test("a batch shows all of a load that one follower has missed", async () => {
  deepEqual(await readerOf({ 1: 0n, 2: 7n })(), [7, 7]);
});

test("a client goes back to before a load only after a read has found no follower with it", async () => {
  const loads = { 1: 7n, 2: 7n };
  const read = readerOf(loads);
  deepEqual(await read(), [7, 7]);
  Object.assign(loads, { 1: 0n, 2: 0n });
  await rejects(read(), Unavailable);
  deepEqual(await read(), [0, 0]);
});
