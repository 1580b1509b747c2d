import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { decodeCursor, encodeCursor, encodePosition } from "../src/cursor.js";
import { type Change, type Changes, InvalidCommand, Trimmed, query } from "../src/index.js";
import { connect, graph, newId, newIds } from "./cluster.js";

async function take(feed: Changes, count: number, ids: bigint[]): Promise<Change[]> {
  const taken: Change[] = [];
  for await (const change of feed) if (ids.includes(change.id) && taken.push(change) === count) break;
  return taken;
}

test("the feed tells of every kind of change from now on", async () => {
  const [session, id, data] = [graph.session(), newId(), Buffer.from([255])];
  await session.putObject(id, "post", "too early");
  const feed = await graph.changes();
  ok((await feed.poll(0)).every((change) => change.id !== id));
  const put = await session.putObject(id, "post", data);
  const linked = await session.addLink(id, "saved", 7, { time: 5, data });
  const unlinked = await session.deleteLink(id, "saved", 7);
  const deleted = await session.deleteObject(id);
  deepEqual(await take(feed, 4, [id]), [
    { op: "put", id, type: "post", version: put.version, data },
    { op: "link", id, type: "saved", version: linked.version, id2: 7n, time: 5n, data },
    { op: "unlink", id, type: "saved", version: unlinked.version, id2: 7n },
    { op: "del", id, type: "post", version: deleted.version },
  ]);
});

test("clearing a list and purging an object delete links and their inverses", async () => {
  const [session, post, fan] = [graph.session(), newId(), newId()];
  await session.putObject(post, "post", "doomed");
  await session.addLink(fan, "likes", post);
  await session.addLink(fan, "loves", post);
  const feed = await graph.changes();
  const nextOfFan = async () => (await take(feed, 1, [fan])).map(({ op, type }) => `${op} ${type}`);

  equal((await session.clearLinks(post, "liked_by")).count, 1);
  deepEqual(await nextOfFan(), ["unlink likes"]);
  ok((await session.purgeObject(post)).found);
  equal(await session.get(query.obj(post)), null);
  deepEqual(await nextOfFan(), ["unlink loves"]);
});

test("a cursor from the middle of a page resumes exactly in another region", async () => {
  const [feed, block, ids] = [await graph.changes(), graph.session().block(), newIds(60)];
  for (const id of ids) block.putObject(id, "note", "");
  await block.commit();
  const first = await take(feed, 25, ids);
  const rest = await take(await connect({ region: "frankfurt" }).changes(feed.cursor), 35, ids);
  deepEqual([...first, ...rest].map((change) => change.id).sort(), ids.sort());
});

test("a busy shard does not hold up a quiet one", async () => {
  const [session, busy] = [graph.session(), newId()];
  let quiet = newId();
  while ((await graph.locate(quiet)).shard === (await graph.locate(busy)).shard) quiet = newId();
  const [feed, block] = [await graph.changes(null, { pageSize: 10 }), session.block()];
  for (let id2 = 0; id2 < 200; id2++) block.addLink(busy, "saved", id2);
  await block.commit();
  await session.putObject(quiet, "note", "");
  ok((await take(feed, 50, [busy, quiet])).some((change) => change.id === quiet));
});

test("the feed can start in the past", async () => {
  const id = newId();
  const { version } = await graph.session().putObject(id, "post", "earlier");
  for (const start of ["oldest", "beginning"] as const)
    equal((await take(await graph.changes(null, { start }), 1, [id]))[0]?.version, version);
});

test("a garbled cursor is refused", async () => {
  const { cursor } = await graph.changes();
  for (const garbled of ["", cursor.slice(0, -1), cursor.slice(1), `é${cursor}`])
    await rejects(graph.changes(garbled), InvalidCommand);
});

test("a cursor has the form that all clients share", () => {
  const positions = [
    { version: 0n, sequence: 0n },
    { version: 1_800_000_000_000_000n, sequence: 0n },
    { version: 2n ** 63n - 1n, sequence: 37n },
  ];
  const cursor = encodeCursor(positions.map(encodePosition), "ours");
  equal(cursor, "0.hq1ol1dkw0.1y2p0ij32e8e7-11_pos");
  deepEqual(decodeCursor(cursor, "ours", 3), positions);
  throws(() => decodeCursor(cursor, "theirs", 3), InvalidCommand);

  const stamped = [0n, 2n ** 32n - 1n].map((stamp) => ({ version: 36n, sequence: 0n, stamp }));
  equal(encodeCursor(stamped.map(encodePosition), "ours"), "10-0-0.10-0-1z141z3_18q7");
  deepEqual(decodeCursor("10-0-0.10-0-1z141z3_18q7", "ours", 2), stamped);
});

test("a cursor with the same ids from another history is trimmed", async () => {
  await graph.session().putObject(newId(), "post", "");
  const fromTheBeginning = await graph.changes(null, { start: "beginning" });
  await fromTheBeginning.poll();
  const { id, shards } = fromTheBeginning["cluster"];
  for (const { cursor } of [fromTheBeginning, await graph.changes()]) {
    await (await graph.changes(cursor)).poll(0);
    const positions = decodeCursor(cursor, id, shards).map((it) => ({
      ...it,
      stamp: it.stamp && it.stamp ^ 1n,
    }));
    await rejects((await graph.changes(encodeCursor(positions.map(encodePosition), id))).poll(0), Trimmed);
  }
});
