// What the scripted cases cannot show of plans: their types, and followers that stall and fall behind.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { InvalidCommand, each, query } from "../src/index.js";
import { connect, during, followers, graph, injectFault, newId, newIds, warmUp } from "./cluster.js";

test("each answer has its step's type, and only links give ids", async () => {
  const [session, id, post] = [graph.session(), newId(), newId()];
  await session.addLink(id, "saved", post);
  const saved = query.newest(id, "saved", 5);
  const [counts, page] = await session.plan([each(saved).count("saved"), saved]);
  deepEqual([counts.get(post)?.count, page.links[0]?.id2], [0, post]);
  // @ts-expect-error
  await rejects(session.plan([each(query.obj(id)).obj()]), InvalidCommand);
  // @ts-expect-error
  await rejects(session.plan([each(saved)]), InvalidCommand);
});

test("a plan that waits for a paused follower is answered by another", async () => {
  const graph = connect({ socketTimeout: 60_000, retryForMs: 0 });
  const [session, id, post] = [graph.session(), newId(), newId()];
  await session.addLink(id, "saved", post);
  for (const follower of followers) {
    await warmUp(graph);
    await during("pause", [follower.name], async () => {
      const began = Date.now();
      deepEqual(await session.plan([each(query.newest(id, "saved", 1)).obj()]), [new Map([[post, null]])]);
      ok(Date.now() - began < 30_000, "it waited for the paused follower");
    });
  }
});

for (const hidden of ["source", "merged list"]) {
  test(`a plan's ${hidden} does not go back`, async () => {
    const [graph, other] = [connect({ socketTimeout: 60_000, retryForMs: 60_000 }), connect()];
    const writer = connect({ region: "oregon" }).session();
    const [current, stale, ids] = [followers[0]!.name, followers[1]!.name, newIds(3)];
    const friends = each(query.newest(ids[0]!, "saved", 5));
    const [step, at] = hidden === "source" ? [friends.obj(), 0] : [friends.merge("saved", 5), 1];
    const size = async (session = graph.session(), fresh = false) =>
      [...(await session.plan([step], { fresh }))[0]].length;
    for (const from of [0, 1]) await writer.addLink(ids[from]!, "saved", ids[from + 1]!);
    await Promise.all([graph, other].map(warmUp));
    await during("pause", [current], async () => equal(await size(other.session(writer.token)), 1));
    const { again } = await during("isolate", [stale], async () => {
      await writer.deleteLink(ids[at]!, "saved", ids[at + 1]!);
      equal(await size(graph.session(), true), 0);
      await injectFault("kill", current);
      const again = size();
      await sleep(500);
      await injectFault("start", current);
      return { again };
    });
    equal(await again, 0);
  });
}
