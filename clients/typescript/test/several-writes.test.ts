import { deepEqual, equal, match, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { type Block, Conflict, InvalidCommand, type Put, query } from "../src/index.js";
import { connect, graph, newId, newIds } from "./cluster.js";

test("a block creates a post and its links, and the token shows them abroad", async () => {
  const [session, person] = [graph.session(), newId()];
  await session.putObject(person, "person", "before the block");
  const [post, block] = [await session.newId({ home: "oregon" }), session.block()];
  block.putObject(post, "post", Buffer.from("hello"));
  for (const fan of newIds(500)) block.addLink(fan, "likes", post);
  equal(await session.get(query.obj(post)), null);
  deepEqual(
    (await block.commit()).map((result) => (result as Put).created),
    Array(501).fill(true),
  );

  const abroad = connect({ region: "frankfurt" }).session(session.token);
  const [body, likes, earlier] = await abroad.read([
    query.obj(post),
    query.count(post, "liked_by"),
    query.obj(person),
  ]);
  deepEqual([String(body?.data), likes.count, String(earlier?.data)], ["hello", 500, "before the block"]);
});

test("a block repeated with its key happens once", async () => {
  const [block, once] = [graph.session().block(), String(newId())];
  block.addObject("post", "hi");
  block.addLink(newId(), "saved", 1);
  deepEqual(await block.commit({ once }), await block.commit({ once }));
});

test("a refused block changes nothing, and the session goes on", async () => {
  const [session, id] = [graph.session(), newId()];
  const commitWith = (spoil: (block: Block) => void) => {
    const block = session.block();
    block.putObject(id, "post", "never");
    spoil(block);
    return block.commit();
  };
  await rejects(
    commitWith((block) => block.putObject(newId(), "post", "", { ifVersion: 5 })),
    Conflict,
  );
  await rejects(
    commitWith((block) => block.addLink(id, "no_such_type", 1)),
    /no_such_type/,
  );
  await rejects(
    commitWith((block) => newIds(1000).forEach((id) => block.deleteObject(id))),
    InvalidCommand,
  );
  equal(await session.get(query.obj(id), { fresh: true }), null);
  deepEqual(await session.block().commit(), []);
});

test("a batch gives each write its result or error", async () => {
  const batch = graph.session().batch();
  batch.putObject(newId(), "post", "saved");
  batch.updateObject(newId(), "late", { ifVersion: 5 });
  batch.addLink(newId(), "no_such_type", 1);
  batch.newId();
  const [saved, late, undefinedType, id] = await batch.send();
  ok((saved as Put).created && late instanceof Conflict && undefinedType instanceof InvalidCommand);
  equal(typeof id, "bigint");
  deepEqual(await batch.send(), []);
});

test("the token of a large batch fits a cookie, and shows it abroad", async () => {
  const [session, ids] = [graph.session(), newIds(1200)];
  const batch = session.batch();
  for (const id of ids) batch.putObject(id, "note", String(id));
  ok((await batch.send()).every((result) => (result as Put).created));
  match(session.token, /^[\w-]{1,1024}$/);

  const abroad = connect({ region: "frankfurt" }).session(session.token);
  deepEqual(
    (await abroad.read(ids.map(query.obj))).map((note) => String(note?.data)),
    ids.map(String),
  );
});

test("a batch of several rounds counts each increment, and its token shows them", async () => {
  const [session, ids] = [graph.session(), newIds(6)];
  const batch = session.batch();
  for (const id of ids) for (let n = 0; n < 1000; n++) batch.incrementLink(id, "saved", 1, 2);
  equal((await batch.send()).length, 6000);
  const abroad = connect({ region: "frankfurt" }).session(session.token);
  const counters = await abroad.read(ids.map((id) => query.link(id, "saved", 1)));
  ok(counters.every((link) => link?.time === 2000n));
  equal((await session.incrementLink(ids[0]!, "saved", 1, -5)).time, 1995n);
});

test("a link can be added once, capped and checked", async () => {
  const [session, id] = [graph.session(), newId()];
  ok((await session.addLink(id, "saved", 1, { time: 1, ifAbsent: true })).created);
  ok(!(await session.addLink(id, "saved", 1, { time: 9, ifAbsent: true })).created);
  const block = session.block();
  block.checkLink(id, "saved", 1, { exists: true });
  block.addLink(id, "saved", 2, { time: 5, keep: 1 });
  deepEqual((await block.commit())[0], { found: true, version: 0n });
  await rejects(block.commit(), Conflict);
});

test("the objects of a block expire", { timeout: 30_000 }, async () => {
  const [session, id] = [graph.session(), newId()];
  const block = session.block();
  block.addObject("story", "", { ttlMs: 1 });
  block.putObject(id, "story", "", { ttlMs: 1 });
  const [added] = (await block.commit()) as { id: bigint }[];
  while ((await session.read([query.obj(id), query.obj(added!.id)])).some(Boolean));
});
