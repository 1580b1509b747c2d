// Compares this client with raw READ commands through ioredis. `make measure-clients` runs it, after the Python
// program that loads the graph.
//
// A render is ten reads in three rounds. The raw commands all go to one follower, and their replies are not decoded.

import { Redis } from "ioredis";
import { Client, query } from "../src/index.js";

const [USERS, FRIENDS, RUNS] = [2000, 10, 3];
// The two sides alternate in short slices, because a machine's speed drifts from second to second.
const [SLICES, SLICE_MS] = [30, 100];
const address = process.argv[2]!;
const [client, raw] = [new Client(address), new Redis(`redis://${address}`, { stringNumbers: true })];
const user = () => 1 + Math.floor(Math.random() * USERS);

async function render(): Promise<void> {
  const [session, me, a, b, c] = [client.session(), user(), user(), user(), user()];
  const { obj, count, newest, link } = query;
  await session.read([obj(me), newest(me, "knows", FRIENDS), count(me, "knows")]);
  await session.read([obj(a), obj(b), newest(a, "knows", FRIENDS), link(me, "knows", a)]);
  await session.read([newest(b, "knows", FRIENDS), newest(c, "knows", FRIENDS), link(me, "knows", c)]);
}

async function renderRaw(): Promise<void> {
  const [me, a, b, c] = [user(), user(), user(), user()];
  const range = (id: number) => ["RANGE", id, "knows", 0, FRIENDS];
  await raw.callBuffer("READ", ["OBJ", me, ...range(me), "COUNT", me, "knows"]);
  await raw.callBuffer("READ", ["OBJ", a, "OBJ", b, ...range(a), "LINK", me, "knows", a]);
  await raw.callBuffer("READ", [...range(b), ...range(c), "LINK", me, "knows", c]);
}

async function rate(once: () => Promise<void>, tasks: number): Promise<number> {
  const began = performance.now();
  let renders = 0;
  const keepRendering = async () => {
    for (; performance.now() < began + SLICE_MS; renders++) await once();
  };
  await Promise.all(Array.from({ length: tasks }, keepRendering));
  return (1000 * renders) / (performance.now() - began);
}

async function meanRates(tasks: number): Promise<[number, number]> {
  let [ours, theirs] = [0, 0];
  for (let slice = 0; slice < SLICES; slice++) {
    ours += await rate(render, tasks);
    theirs += await rate(renderRaw, tasks);
  }
  return [Math.round(ours / SLICES), Math.round(theirs / SLICES)];
}

for (const tasks of [1, 32]) {
  const pairs = [];
  for (let run = 0; run <= RUNS; run++) {
    const [ours, theirs] = await meanRates(tasks);
    // The first pair warms the compiler.
    if (run > 0) pairs.push(`${ours} against ${theirs} renders/s (${Math.round((100 * ours) / theirs)}%)`);
  }
  console.log(`TypeScript, ${tasks} at a time: ${pairs.join(", ")}`);
}
client.close();
raw.disconnect();
