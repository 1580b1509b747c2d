import { deepEqual, equal, match, ok, rejects, throws } from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { promisify } from "node:util";
import { Redis } from "ioredis";
import { Conflict, InvalidCommand, InvalidToken, query } from "../src/index.js";
import { LIANA_ADDR, connect, graph, newId, newIds, until } from "./cluster.js";

test("an object is added, changed and deleted", async () => {
  const session = graph.session();
  const { id, version } = await session.addObject("post", '{"text": "é"}', { home: "oregon" });
  const read = () => session.get(query.obj(id));
  equal((await graph.locate(id)).home, "oregon");
  deepEqual(await read(), { id, version, type: "post", data: Buffer.from('{"text": "é"}') });

  const merged = await session.mergeObject(id, '{"pinned": true}', { ifVersion: version });
  deepEqual(JSON.parse(String((await read())?.data)), { text: "é", pinned: true });
  await rejects(session.updateObject(id, "late", { ifVersion: version }), Conflict);

  ok((await session.updateObject(id, new Uint8Array([255, 0]), { ifVersion: merged.version })).found);
  deepEqual((await read())?.data, Buffer.from([255, 0]));
  ok((await session.deleteObject(id)).found);
  ok(!(await session.deleteObject(id)).found);
  equal(await read(), null);
});

test("63-bit numbers survive exactly, and a rounded one is refused", async () => {
  const [session, id, largest] = [graph.session(), newId(), 2n ** 63n - 1n];
  await session.addLink(String(id), "saved", largest, { time: largest - 1n });
  const link = await session.get(query.link(id, "saved", largest));
  deepEqual([link?.id2, link?.time], [largest, largest - 1n]);
  await rejects(session.deleteObject(Number(id)), InvalidCommand);
  throws(() => query.obj(""), InvalidCommand);
});

test("one batch answers every kind of query, in order", async () => {
  const [session, id] = [graph.session(), newId()];
  const links = [30n, 20n, 10n].map((time) => ({ id2: time + 1n, time, data: Buffer.from("x") }));
  const writes = await Promise.all(links.map((link) => session.addLink(id, "saved", link.id2, link)));
  const list = { version: writes[2]?.version, count: 3 };

  const answers = await session.read([
    query.count(id, "saved"),
    query.obj(newId()),
    query.newest(id, "saved", 1, { offset: 1 }),
    query.between(id, "saved", 9, { high: 30, low: 20 }),
    query.page(id, "saved", 9, links[1]),
    query.link(id, "saved", 31),
    query.link(id, "saved", 32),
  ]);
  const part = (from: number, to: number) => ({ ...list, links: links.slice(from, to) });
  deepEqual(answers, [list, null, part(1, 2), part(0, 2), part(2, 3), links[0], null]);
  deepEqual(await session.read([]), []);
});

test("a read of thousands of items is split by the client", async () => {
  const [session, list, ids] = [graph.session(), newId(), newIds(3000)];
  await session.putObject(ids[2999]!, "post", "last");
  await session.addLink(list, "saved", 2400);
  const links = Array.from({ length: 2500 }, (_, id2) => query.link(list, "saved", id2));
  const answers = await session.read([...ids.map(query.obj), ...links]);
  deepEqual(
    answers.flatMap((answer, at) => (answer ? [at] : [])),
    [2999, 5400],
  );
  equal(String(answers[2999]?.data), "last");
});

test("a link and its inverse move together", async () => {
  const [session, user, post] = [graph.session(), newId(), newId()];
  const sides = async () =>
    (await session.read([query.count(post, "liked_by"), query.count(post, "loved_by")])).map(
      (side) => side.count,
    );
  ok((await session.addLink(user, "likes", post)).created);
  ok((await session.retypeLink(user, "likes", post, "loves")).found);
  deepEqual(await sides(), [0, 1]);
  ok((await session.deleteLink(user, "loves", post)).found);
  deepEqual(await sides(), [0, 0]);
  equal((await graph.linkTypes()).get("loved_by"), "loves");
});

test("a walk neither skips nor repeats while the list changes", async () => {
  const [session, id, seen] = [graph.session(), newId(), [] as bigint[]];
  const ids = Array.from({ length: 60 }, (_, n) => BigInt(59 - n));
  await Promise.all(ids.map((n) => graph.session().addLink(id, "saved", n, { time: n / 7n })));
  for await (const { id2 } of session.links(id, "saved", { pageSize: 20, fresh: true })) {
    seen.push(id2);
    if (id2 !== 40n) continue;
    await session.deleteLink(id, "saved", 40);
    await session.addLink(id, "saved", 100);
    await session.addLink(id, "saved", 101);
  }
  deepEqual(seen, ids);
});

test("the token of many writes at once fits a cookie, and shows them in another region", async () => {
  const [session, ids] = [graph.session(), newIds(12)];
  await Promise.all(ids.map((id) => session.putObject(id, "note", String(id))));
  match(session.token, /^[\w.-]{1,1024}$/);

  const abroad = connect({ region: "frankfurt" }).session(session.token);
  deepEqual(
    (await abroad.read(ids.map(query.obj))).map((note) => String(note?.data)),
    ids.map(String),
  );
  equal((await graph.locate((await abroad.addObject("note", "")).id)).home, "frankfurt");
});

test("a write repeated with its key happens once", async () => {
  const once = String(newId());
  const add = () => graph.session().addObject("post", "hi", { once });
  deepEqual(await add(), await add());
});

test("bad input is refused, and the session goes on", async () => {
  const [session, id] = [graph.session(), newId()];
  await rejects(session.addLink(id, "no_such_type", 1), { code: "ERR", message: /no_such_type/ });
  // @ts-expect-error: plain JavaScript has no compiler to stop this.
  await rejects(session.putObject(id, "post", { not: "bytes" }), InvalidCommand);
  await rejects(graph.session("a-forged-cookie").get(query.obj(id)), InvalidToken);
  await rejects(connect({ region: "atlantis" }).topology(), /atlantis/);
  throws(() => connect({}, "localhost"), /localhost:7379/);
  ok((await session.putObject(id, "post", "")).created);
  ok(await session.get(query.obj(id), { maxAgeMs: 60_000, priority: 50 }));
});

test("the README runs, and then lets the process end", async () => {
  const outputs = [];
  for (const [, code = ""] of (await readFile("README.md", "utf8")).matchAll(/```js\n(.*?)```/gs)) {
    const script = ["--input-type=module", "--eval", code.replace("127.0.0.1:7379", LIANA_ADDR)];
    outputs.push((await promisify(execFile)(process.execPath, script, { timeout: 60_000 })).stdout);
  }
  match(outputs[0]!, /^Hello 1 true\nHello 1\n7n \d+n\n$/);
  match(outputs[1]!, /^0 failed\n(.*\n)*put \d+n post\n$/);
});

test("an operator finds a named client in the list of clients", async (t) => {
  const connectionName = `job-${newId()}`;
  await connect({ connectionName }).topology();
  const operator = new Redis(LIANA_ADDR);
  t.after(() => operator.disconnect());
  const clients = async () => String(await operator.client("LIST"));
  await until("the name is listed", async () => (await clients()).includes(` name=${connectionName} `));
});
