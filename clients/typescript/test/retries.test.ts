// Runs of answers that a real cluster cannot be made to give on cue.

import { deepEqual, equal, notEqual, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { Attempts } from "../src/attempts.js";
import { Calls } from "../src/calls.js";
import {
  Conflict,
  NoAnswer,
  NoPermission,
  Overloaded,
  Trimmed,
  UnknownOutcome,
  errorFor,
} from "../src/errors.js";
import { Changes } from "../src/feed.js";
import { query } from "../src/index.js";
import { Monitor } from "../src/monitor.js";
import { Region } from "../src/region.js";
import { Session } from "../src/session.js";
import type { Word } from "../src/wire.js";

const PLAIN = { kind: "read" as const, words: [] };

const DISCOVERY = [
  "node:one\r\nregion:here\r\nshards:4\r\n",
  ["one", "two"].map((name) => [name, "follower", "here", `${name}:1`, `${name}:2`]),
  [],
];

function scripted(...answers: unknown[]) {
  const script = [...DISCOVERY, ...answers];
  const sent: { address: string; words: readonly Word[] }[] = [];
  async function send(address: string, _kind: string, words: readonly Word[]) {
    sent.push({ address, words });
    const answer = script.shift();
    const error = [answer].flat().find((item) => item instanceof Error);
    return { error, reply: answer, origin: { address } };
  }
  return { calls: new Calls(new Region({ send, monitor: new Monitor() }, ["one:1"]), 60_000), sent };
}

test("a shed write goes again, unchanged, to another follower", async () => {
  const { calls, sent } = scripted(new Overloaded(), ["1", "5", "token"]);
  deepEqual(await calls.write(1n, ["OBJ.DEL", 1n], ""), ["1", "5", "token"]);
  const [first, second] = sent.slice(DISCOVERY.length);
  deepEqual(first?.words, second?.words);
  notEqual(first?.address, second?.address);
});

test("a follower that seems cut off is avoided by the next call", async () => {
  const { calls, sent } = scripted(new UnknownOutcome(), ["1", "5", "token"], [null]);
  await calls.write(1n, ["OBJ.DEL", 1n], "");
  await calls.read([query.obj(1)], PLAIN);
  const [firstCutOff, , next] = sent.slice(DISCOVERY.length);
  notEqual(next?.address, firstCutOff?.address);
});

test("a refusal after an unknown outcome leaves the outcome unknown", async () => {
  const { calls } = scripted(new UnknownOutcome(), new Conflict());
  await rejects(calls.write(1n, ["OBJ.DEL", 1n], "", "key"), { code: "UNKNOWN", once: "key" });
});

test("a write is not retried after a suspend that outlasts its key", async (context) => {
  const { calls, sent } = scripted(new UnknownOutcome(), ["1", "5", "token"]);
  const now = Date.now();
  context.mock.method(Date, "now", () => now + (sent.length > DISCOVERY.length ? 600_000 : 0));
  await rejects(calls.write(1n, ["OBJ.DEL", 1n], "", "key"), { code: "UNKNOWN" });
});

test("queries of one list go again together", async () => {
  const { calls } = scripted(
    [["5", "1"], new Overloaded()],
    [
      ["6", "2"],
      ["6", "2", []],
    ],
  );
  const answers = await calls.read([query.count(1, "likes"), query.newest(1, "likes", 0)], PLAIN);
  deepEqual(answers, [
    { version: 6n, count: 2 },
    { version: 6n, count: 2, links: [] },
  ]);
});

test("a large read keeps the queries of one list in one command", async () => {
  const { calls, sent } = scripted(Array(1000).fill([0, 0, []]), [[0, 0]]);
  const others = Array.from({ length: 999 }, (_, n) => query.count(1, `type${n}`));
  await calls.read([query.count(1, "likes"), ...others, query.link(1, "likes", 7)], PLAIN);
  const [first, second] = sent.slice(DISCOVERY.length);
  equal(first?.words.slice(0, 8).join(" "), "READ COUNT 1 likes LINK 1 likes 7");
  equal(second?.words.join(" "), "READ COUNT 1 type998");
});

test("a list with more queries than one command takes is read until they agree", async () => {
  const { calls } = scripted(Array(1000).fill([5, 1]), [[6, 2]], Array(1000).fill([6, 2]), [[6, 2]]);
  const answers = await calls.read(Array(1001).fill(query.count(1, "likes")), PLAIN);
  deepEqual(answers, Array(1001).fill({ version: 6n, count: 2 }));
});

test("a batch keeps its results, and joins its tokens, if they cannot be merged", async () => {
  const { calls } = scripted([1, 5, "a"], [0, 0, "b"], new NoPermission());
  const session = new Session(calls, "");
  const batch = session.batch();
  [1, 2].forEach((id) => batch.deleteObject(id));
  deepEqual(await batch.send(), [
    { found: true, version: 5n },
    { found: false, version: 0n },
  ]);
  equal(session.token, "a.b");
});

test("a trimmed feed is an error of its own, and is not retried", async () => {
  const { calls } = scripted(DISCOVERY[0], errorFor("TRIMMED changes:2 has kept only the changes after 9-0"));
  const feed = await Changes.open(calls, undefined, { start: "beginning" }, 6000);
  await rejects(feed.poll(), Trimmed);
});

test("a reader that has seen no change does not cross into another cluster", async () => {
  const { calls } = scripted(DISCOVERY[0], null, "cluster_id:another\r\n");
  const feed = await Changes.open(calls, undefined, { start: "beginning" }, 6000);
  await rejects(feed.poll(0), Trimmed);
});

test("the feed of an older follower is read without stamps", async () => {
  const [info, refusal] = [
    ["max-deleted-entry-id", "0-0", "last-generated-id", "5-0"],
    errorFor("ERR unknown"),
  ];
  const { calls, sent } = scripted(DISCOVERY[0], ...Array(4).fill(info), ...Array(5).fill(refusal), null);
  deepEqual(await (await Changes.open(calls, undefined, {}, 6000)).poll(0), []);
  deepEqual([sent.at(-1)?.words[1], sent.at(-1)?.words.at(-1)], ["COUNT", "5-0"]);
});

test("a new reader reads every shard of the cluster that is there now", async () => {
  const info = "cluster_id:restored\r\nshards:6\r\n";
  const { calls, sent } = scripted(info, null, info);
  await (await Changes.open(calls, undefined, { start: "beginning" }, 6000)).poll(0);
  ok(sent.at(-2)?.words.includes("changes:5"));
});

test("a read gives up on the third refusal", async () => {
  const { calls } = scripted(...Array(3).fill(new Overloaded()));
  await rejects(calls.read([query.obj(1)], PLAIN), Overloaded);
});

test("a shed read with a priority is not tried again", async () => {
  const { calls } = scripted(new Overloaded(), [null]);
  await rejects(new Session(calls, "").get(query.obj(1), { priority: 0 }), Overloaded);
});

test("every code has its error", () => {
  for (const code of "ERR CONFLICT UNAVAILABLE OVERLOADED UNKNOWN TRIMMED NOAUTH WRONGPASS NOPERM".split(
    " ",
  )) {
    equal(errorFor(`${code} why`).code, code);
  }
});

test("the seed is asked again when the known followers do not answer", async (context) => {
  let follower = "old";
  async function send(address: string, _kind: string, [command]: readonly Word[]) {
    const replies: Record<string, unknown> = {
      INFO: "node:far\r\nregion:here\r\n",
      TOPOLOGY: [[follower, "follower", "here", `${follower}:1`, `${follower}:2`]],
    };
    const isUp = ["seed:1", `${follower}:1`].includes(address);
    const error = isUp ? undefined : new NoAnswer(address, new Error("it is gone"), false);
    return { error, reply: replies[String(command)] ?? [], origin: { address } };
  }
  const region = new Region({ send, monitor: new Monitor() }, ["seed:1"]);
  const choice = () => region.chooser(new Attempts(0))(1n);
  await region.discover(new Attempts(0));

  follower = "new";
  const later = performance.now() + 61_000;
  context.mock.method(performance, "now", () => later);
  equal(choice(), "old:1");
  await new Promise(setImmediate);
  equal(choice(), "new:1");
});

test("a new client's batch gives an error for each write if no follower answers", async () => {
  const error = new NoAnswer("one:1", new Error("it is gone"), false);
  const send = async (address: string) => ({ error, reply: null, origin: { address } });
  const batch = new Session(
    new Calls(new Region({ send, monitor: new Monitor() }, ["one:1"]), 0),
    "",
  ).batch();
  [1, 2].forEach((id) => batch.deleteObject(id));
  deepEqual(await batch.send(), [error, error]);
});
