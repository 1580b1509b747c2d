import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { LianaError, type Put, Unavailable, UnknownOutcome, query } from "../src/index.js";
import { connect, during, followers, graph, newId, newIds, until } from "./cluster.js";

const names = followers.map((follower) => follower.name);

test("killing each follower under load loses no write, and repeats none", async () => {
  const client = connect({ retryForMs: 30_000 });
  const counters = newIds(32).map((id) => ({ id, count: 0 }));
  let stop = false;

  // A write that took effect twice would meet its own version, and conflict.
  async function countUp(counter: { id: bigint; count: number }) {
    const session = client.session();
    for (let version = 0n; !stop;) {
      ({ version } = await session.putObject(counter.id, "count", String(counter.count + 1), {
        ifVersion: version,
      }));
      counter.count++;
      equal(String((await session.get(query.obj(counter.id)))?.data), String(counter.count));
    }
  }
  const writers = Promise.all(counters.map(countUp));
  function allGoOn() {
    const goals = counters.map(({ count }) => count + 2);
    const reached = () => stop || counters.every(({ count }, at) => count >= goals[at]!);
    return Promise.race([writers, until("every writer goes on", reached)]);
  }

  try {
    for (const name of names) {
      await allGoOn();
      await during("kill", [name], allGoOn);
    }
  } finally {
    stop = true;
  }
  await writers;
  const saved = await client.session().read(
    counters.map(({ id }) => query.obj(id)),
    { fresh: true },
  );
  deepEqual(
    saved.map((object) => Number(object?.data)),
    counters.map(({ count }) => count),
  );
});

test("blocks, batches and the feed go on while each follower is killed", async () => {
  const [client, ids] = [connect({ retryForMs: 30_000 }), newIds(6)];
  const feed = await client.changes();
  const seen: { id: bigint; count: number }[] = [];
  let rounds = 0;
  let stop = false;

  // A block or a batch that took effect twice would conflict, or would be in the feed twice.
  async function countUp() {
    const session = client.session();
    for (let ifVersion = 0n; !stop; rounds++) {
      const [block, batch] = [session.block(), session.batch()];
      block.putObject(ids[0]!, "count", String(rounds), { ifVersion });
      block.putObject(ids[1]!, "count", String(rounds));
      ifVersion = ((await block.commit())[0] as Put).version;
      for (const id of ids.slice(2)) batch.putObject(id, "count", String(rounds));
      ok(!(await batch.send()).some((result) => result instanceof LianaError));
    }
  }
  const follow = (goal: number) =>
    until("the feed goes on", async () => {
      for (const change of await feed.poll())
        if (change.op === "put" && ids.includes(change.id))
          seen.push({ id: change.id, count: Number(change.data) });
      return seen.length >= goal;
    });

  const writer = countUp();
  try {
    for (const name of names) {
      await follow(seen.length + 7);
      await during("kill", [name], () => follow(seen.length + 12));
    }
  } finally {
    stop = true;
  }
  await writer;
  await follow(6 * rounds);
  for (const id of ids) {
    const counts = seen.filter((change) => change.id === id).map((change) => change.count);
    deepEqual(counts, [...Array(rounds).keys()]);
  }
});

test("a frozen follower is passed over, by an old client and by a new one", async () => {
  const patient = () =>
    connect(
      { socketTimeout: 1000 },
      followers.map((follower) => follower.address!),
    );
  const [old, queries] = [patient(), newIds(50).map(query.obj)];
  await old.session().read(queries);
  await during("pause", names.slice(0, 1), async () => {
    const answers = await Promise.all([old, patient()].map((client) => client.session().read(queries)));
    deepEqual(answers.flat(), Array(100).fill(null));
  });
});

test("a write that reached no follower is known to have failed", async () => {
  const client = connect({ retryForMs: 300 });
  await client.topology();
  await during("kill", names, () =>
    rejects(client.session().putObject(newId(), "post", "never"), Unavailable),
  );
});

test("a cut-off region still reads, and its unknown write can be retried", async () => {
  const [client, id] = [connect({ retryForMs: 0 }), newId()];
  await graph.session().putObject(id, "post", "before");
  const before = await client.session().get(query.obj(id), { fresh: true });
  const ifVersion = before?.version;

  const unknown = await during("isolate", ["virginia"], async () => {
    // Enough of them to fill every connection that they are allowed.
    const fresh = newIds(20).map(() =>
      rejects(client.session().get(query.obj(id), { fresh: true }), Unavailable),
    );
    const writes = newIds(20).map(() =>
      client
        .session()
        .updateObject(id, "after", { ifVersion, once: String(id) })
        .catch((error) => error),
    );
    await sleep(100);
    deepEqual(await Promise.race([client.session().get(query.obj(id)), ...fresh, ...writes]), before);
    await Promise.all([...fresh, ...writes]);
    return writes[0];
  });
  ok(unknown instanceof UnknownOutcome);

  const session = connect({ retryForMs: 30_000 }).session();
  ok((await session.updateObject(id, "after", { ifVersion, once: unknown.once })).found);
  equal(String((await session.get(query.obj(id)))?.data), "after");
});
