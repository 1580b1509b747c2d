// Hedged reads: the policy alone, and then the client against followers that stall and fall behind.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Unavailable, query } from "../src/index.js";
import { Budget, Monitor } from "../src/monitor.js";
import { KEPT, Versions } from "../src/versions.js";
import { connect, during, followers, newId, newIds, injectFault, until, warmUp } from "./cluster.js";

const [A, B] = [{ address: "a" }, { address: "b" }];

function fourFollowers(): Monitor {
  const monitor = new Monitor();
  monitor.watch(["a", "b", "c", "d"]);
  return monitor;
}

/** Reads from every follower that is not avoided, in each tick. Says in which ticks `a` was avoided. */
function run(monitor: Monitor, ticks: number, stalled: string): boolean[] {
  return Array.from({ length: ticks }, () => {
    for (const [address, { progress, ping }] of monitor.followers) {
      progress.sent += Number(!monitor.avoided.has(address)) + Number(ping);
      if (!stalled.includes(address)) progress.replied = progress.finished = progress.sent;
    }
    monitor.tick();
    return monitor.avoided.has("a");
  });
}

const count = (ticks: boolean[]) => ticks.filter(Boolean).length;

test("a stalled follower is avoided after 20 ms, until just after it answers", () => {
  const monitor = fourFollowers();
  const stall = run(monitor, 40, "a");
  deepEqual([stall.indexOf(true), count(stall), count(run(monitor, 100, ""))], [4, 36, 9]);
  ok(monitor.isIdle());
});

test("a follower that stays slow is avoided nearly always", () => {
  const monitor = fourFollowers();
  const minute = Array.from({ length: 600 }, () => [...run(monitor, 14, "a"), ...run(monitor, 6, "")]).flat();
  ok(count(minute) > 0.98 * minute.length);
});

test("nothing moves while most are late, or for a second after many others shed load", () => {
  equal(count(run(fourFollowers(), 40, "abc")), 0);
  const movesAt = (followers: string, shedding: string) => {
    const monitor = new Monitor();
    monitor.watch([...followers]);
    for (const address of shedding) monitor.progress(address).overloaded++;
    return run(monitor, 400, "a").indexOf(true);
  };
  deepEqual([movesAt("ab", "b"), movesAt("abcd", "b"), movesAt("abcd", "bc")], [200, 4, 200]);
});

test("up to half are penalized while the rest have room, and a quarter once those are busy", () => {
  const monitor = new Monitor();
  monitor.watch([..."abcdefghijkl"]);
  for (let round = 0; round < 50; round++) [run(monitor, 14, "abcde"), run(monitor, 6, "")];
  deepEqual([...monitor.avoided], [..."abcde"]);
  for (let round = 0; round < 5; round++) [run(monitor, 3, "fghijkl"), run(monitor, 1, "")];
  equal(monitor.avoided.size, 3);
});

test("one read in twenty may be hedged", () => {
  const budget = new Budget();
  equal(count(Array.from({ length: 1000 }, () => (budget.noteReads(3), budget.tryHedge(3)))), 50);
});

test("an answer that may be older names the follower that was ahead", () => {
  const versions = new Versions();
  const admit = (version: number | undefined, origin: typeof A) => versions.admit("1", version, origin);
  deepEqual([admit(5, A), admit(4, B), admit(undefined, B)], [undefined, A, A]);
  deepEqual([admit(undefined, A), admit(undefined, B)], [undefined, undefined]);
  deepEqual([admit(5, B), admit(6, B), admit(9, A)], [A, A, undefined]);
});

test("one follower's answers may overtake each other, but not fall below another follower's", () => {
  const versions = new Versions();
  deepEqual(
    [5, 7, 4].map((version) => versions.admit("1", version, A)),
    Array(3).fill(undefined),
  );
  deepEqual(
    [9, 8, 7, 6].map((version) => versions.admit("1", version, B)),
    [undefined, undefined, undefined, B],
  );
});

test("a dated absence is compared with any follower's answer", () => {
  const versions = new Versions();
  const present = (version: number, origin: typeof A) => versions.admit("1", version, origin);
  const absent = (version: number, origin: typeof A) => versions.admit("1", version, origin, true);
  deepEqual([absent(8, A), absent(2, B), present(5, B)], [undefined, undefined, A]);
  deepEqual([present(9, B), absent(8, A)], [undefined, B]);
  deepEqual([absent(10, A), absent(20, A), present(15, B)], [undefined, undefined, A]);
  deepEqual([versions.admitFresh("1", 5, A, versions.known("1")), present(5, B)], [undefined, undefined]);
});

test("absences and written items do not push each other out", () => {
  const versions = new Versions();
  versions.admit("gone", 9, A, true);
  for (let item = 10; item < 5 * KEPT; item++) versions.admit(String(item), item, A);
  deepEqual(versions.admit("gone", 5, B), A);
  for (let item = 5 * KEPT; item < 10 * KEPT; item++) versions.admit(String(item), item, A, true);
  deepEqual([versions.admit(String(5 * KEPT - 1), 5, B), versions.known("gone")], [A, undefined]);
});

test("many old items do not push out a recent one", () => {
  const versions = new Versions();
  versions.admit("recent", 2n ** 60n, A);
  for (let item = 1; item < 5 * KEPT; item++) versions.admit(String(item), item, A);
  deepEqual([versions.admit("recent", 1, B), versions.known("1")], [A, undefined]);
});

test("a read that waits for a paused follower is answered by another", async () => {
  const graph = connect({ socketTimeout: 60_000, retryForMs: 0 });
  const [session, ids] = [graph.session(), newIds(50)];
  await session.putObject(ids[0]!, "post", "mine");
  for (const follower of followers) {
    await warmUp(graph);
    await during("pause", [follower.name], async () => {
      const began = Date.now();
      const [mine, ...others] = await session.read(ids.map(query.obj));
      ok(Date.now() - began < 30_000, "it waited for the paused follower");
      deepEqual([String(mine?.data), others], ["mine", Array(49).fill(null)]);
    });
  }
});

test("a hedge to a stale follower never goes back", async () => {
  const [graph, farAway] = [
    connect({ socketTimeout: 60_000, retryForMs: 60_000 }),
    connect({ region: "oregon" }),
  ];
  const [current, stale, ids] = [followers[0]!.name, followers[1]!.name, newIds(20)];
  const writeAll = (text: string) =>
    Promise.all(ids.map((id) => farAway.session().putObject(id, "post", text)));
  const readAll = (fresh = false) => graph.session().read(ids.map(query.obj), { fresh });
  await writeAll("old");
  await readAll(true);
  await warmUp(graph);
  await during("pause", [current], readAll);
  const { again } = await during("isolate", [stale], async () => {
    await writeAll("new");
    let seen: bigint | undefined;
    await until("a new post is seen", async () => {
      seen = (await readAll()).find((post) => String(post?.data) === "new")?.id;
      return seen !== undefined;
    });
    await injectFault("pause", current);
    const again = graph.session().get(query.obj(seen!));
    await sleep(500);
    await injectFault("resume", current);
    return { again };
  });
  equal(String((await again)?.data), "new");
});

test("an object that was only seen absent does not come back from a stale follower", async () => {
  const [graph, other] = [connect({ socketTimeout: 60_000, retryForMs: 60_000 }), connect()];
  const writer = connect({ region: "oregon" }).session();
  const [current, stale, id] = [followers[0]!.name, followers[1]!.name, newId()];
  await writer.putObject(id, "post", "old");
  await Promise.all([graph, other].map(warmUp));
  await during("pause", [current], async () => ok(await other.session(writer.token).get(query.obj(id))));
  await during("isolate", [stale], async () => {
    await writer.deleteObject(id);
    equal(await graph.session().get(query.obj(id), { fresh: true }), null);
    await injectFault("pause", current);
    const again = graph.session().get(query.obj(id));
    await sleep(500);
    await injectFault("resume", current);
    equal(await again, null);
  });
});

test("an item that a full table has forgotten does not go back", async () => {
  const [graph, other] = [connect({ socketTimeout: 60_000, retryForMs: 60_000 }), connect()];
  const writer = connect({ region: "oregon" }).session();
  const [current, stale, id] = [followers[0]!.name, followers[1]!.name, newId()];
  await writer.putObject(id, "post", "old");
  await warmUp(other);
  await during("pause", [current], async () => ok(await other.session(writer.token).get(query.obj(id))));
  const { again } = await during("isolate", [stale], async () => {
    await writer.deleteObject(id);
    equal(await graph.session().get(query.obj(id), { fresh: true }), null);
    for (let read = 0; read < 5 * KEPT; read += 8000)
      await graph.session().read(newIds(8000).map(query.obj), { fresh: true });
    await injectFault("kill", current);
    const again = graph.session().get(query.obj(id));
    await sleep(500);
    await injectFault("start", current);
    return { again };
  });
  equal(await again, null);
});

test("a read does not wait behind one that has a ticket", async () => {
  const [graph, id] = [connect({ retryForMs: 0 }), newId()];
  const farAway = connect({ region: "oregon", retryForMs: 60_000 }).session();
  await graph.session().get(query.obj(id));
  await during("isolate", ["virginia"], async () => {
    await farAway.putObject(id, "post", "unseen");
    const waiting = graph.session(farAway.token).get(query.obj(id));
    equal(await Promise.race([waiting, graph.session().get(query.obj(id))]), null);
    await rejects(waiting, Unavailable);
  });
});
