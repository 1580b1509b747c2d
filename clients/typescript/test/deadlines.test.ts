// Calls with a timeout or a signal. The cases that every client shares are in clients/cases.

import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  Aborted,
  InvalidCommand,
  LianaError,
  type Limits,
  TimedOut,
  UnknownOutcome,
  query,
} from "../src/index.js";
import { connect, during, followers, graph, newId, newIds, until } from "./cluster.js";

test("every call takes a timeout and a signal, and sends nothing once either has ended", async () => {
  const [session, id] = [graph.session(), newId()];
  const block = session.block();
  block.putObject(id, "post", "never");
  const calls: ((limits: Limits) => Promise<unknown>)[] = [
    (limits) => graph.changes(null, limits),
    (limits) => graph.defineLink("saved", limits),
    (limits) => graph.linkTypes(limits),
    (limits) => graph.topology(limits),
    (limits) => graph.locate(id, limits),
    (limits) => session.get(query.obj(id), limits),
    (limits) => session.links(id, "saved", limits).next(),
    (limits) => session.addObject("post", "never", limits),
    (limits) => session.newId(limits),
    (limits) => session.putObject(id, "post", "never", limits),
    (limits) => session.updateObject(id, "never", limits),
    (limits) => session.mergeObject(id, "{}", limits),
    (limits) => session.deleteObject(id, limits),
    (limits) => session.addLink(id, "saved", 1, limits),
    (limits) => session.incrementLink(id, "saved", 1, 1, limits),
    (limits) => session.deleteLink(id, "saved", 1, limits),
    (limits) => session.retypeLink(id, "likes", 1, "loves", limits),
    (limits) => session.clearLinks(id, "saved", limits),
    (limits) => session.purgeObject(id, limits),
    (limits) => block.commit(limits),
  ];
  for (const call of calls) {
    await rejects(call({ timeoutMs: 0 }), TimedOut);
    await rejects(call({ signal: AbortSignal.abort("why") }), { name: "AbortError", cause: "why" });
  }
  const found = await session.read([query.obj(id), query.count(id, "saved")], { fresh: true });
  deepEqual(found, [null, { version: 0n, count: 0 }]);
  await rejects(session.get(query.obj(id), { timeoutMs: NaN }), TypeError);
  throws(() => block.deleteObject(id, { timeoutMs: 1 }), InvalidCommand);
});

test("a call leaves no listener on its signal, and a very long timeout does not run out", async () => {
  const { signal } = new AbortController();
  await graph.session().putObject(newId(), "post", "x", { signal, timeoutMs: 2 ** 40 });
  equal(getEventListeners(signal, "abort").length, 0);
});

test("an aborted block gives its key, and does not overwrite its session's next write", async () => {
  const session = graph.session();
  const [block, far, near] = [
    session.block(),
    await session.newId({ home: "frankfurt" }),
    await session.newId(),
  ];
  block.putObject(far, "post", "first");
  block.putObject(near, "post", "first");
  const controller = new AbortController();
  const commit = block.commit({ signal: controller.signal, once: `key${far}` });
  await sleep(30);
  controller.abort();
  await rejects(commit, (error) =>
    error instanceof UnknownOutcome ? error.once === `key${far}` : error instanceof Aborted,
  );
  await session.putObject(near, "post", "second");
  await sleep(1000);
  equal(String((await session.get(query.obj(near), { fresh: true }))?.data), "second");
});

test("a write that runs out of time waiting for its turn is never sent", async () => {
  const [session, id] = [graph.session(), newId()];
  const first = session.newId({ home: "frankfurt" });
  await rejects(session.putObject(id, "post", "never", { timeoutMs: 1 }), TimedOut);
  await Promise.all([first, session.newId()]);
  equal(await session.get(query.obj(id), { fresh: true }), null);
});

test("a batch that is cut short gives each write's outcome, and leaves a usable session", async () => {
  const [session, ids] = [graph.session(), newIds(30_000)];
  const batch = session.batch();
  for (const id of ids) batch.putObject(id, "post", "x");
  const results = await batch.send({ timeoutMs: 600 });
  ok(results.at(-1) instanceof TimedOut);
  ok(session.token.length <= 1024);
  const found = await session.read(ids.map(query.obj));
  results.forEach((result, at) => {
    if (result instanceof UnknownOutcome) ok(result.once);
    else equal(found[at] === null, result instanceof LianaError);
  });
});

test("callers that always leave early come to avoid a paused follower", async () => {
  const client = connect({ socketTimeout: 600_000 });
  await Promise.all(newIds(20).map((id) => client.session().deleteObject(id)));
  await during("pause", [followers[0]!.name], () =>
    until("all writes are saved", async () => {
      const writes = newIds(30).map((id) => client.session().deleteObject(id, { timeoutMs: 1000 }));
      return (await Promise.allSettled(writes)).every(({ status }) => status === "fulfilled");
    }),
  );
});

test("a new client whose calls all leave early gets past a paused seed", async () => {
  const client = connect(
    { socketTimeout: 1000 },
    followers.map(({ address }) => address!),
  );
  await during("pause", [followers[0]!.name], () =>
    until("it has found the followers", () =>
      client
        .session()
        .get(query.obj(1), { timeoutMs: 200 })
        .then(
          () => true,
          () => false,
        ),
    ),
  );
});

test("a poll keeps its timeout, and an iteration obeys its signal, while no follower answers", async () => {
  const controller = new AbortController();
  const feed = await connect({ socketTimeout: 60_000 }).changes(null, { signal: controller.signal });
  while ((await feed.poll(300)).length > 0);
  await during(
    "pause",
    followers.map(({ name }) => name),
    async () => {
      const began = Date.now();
      deepEqual(await feed.poll(100), []);
      const next = feed[Symbol.asyncIterator]().next();
      controller.abort();
      await rejects(next, Aborted);
      ok(Date.now() - began < 30_000, "it waited for the paused follower");
    },
  );
});
