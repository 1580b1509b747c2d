// The tests run against the `liana dev` that scripts/test/clients.sh starts.

import { ok } from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Client, type ClientOptions, query } from "../src/index.js";

export const { LIANA_ADDR = "", LIANA_BIN = "", LIANA_DIR = "" } = process.env;

const clients: Client[] = [];
after(() => clients.forEach((client) => client.close()));

export function connect(options: ClientOptions = {}, addresses: string | string[] = LIANA_ADDR): Client {
  const client = new Client(addresses, options);
  clients.push(client);
  return client;
}

export const graph = connect();
await graph.defineLink("likes", { inverse: "liked_by" });
await graph.defineLink("loves", { inverse: "loved_by" });
await graph.defineLink("saved");
const nodes = await graph.topology();
export const followers = nodes.filter((node) => node.region === "virginia" && node.role === "follower");

/** Ids that nobody has used, and that a JavaScript number cannot hold. */
export function newIds(length: number): bigint[] {
  return Array.from({ length }, () => (randomBytes(8).readBigUInt64LE() >> 1n) | (1n << 62n) | 1n);
}

export function newId(): bigint {
  return newIds(1)[0]!;
}

export async function until(what: string, holds: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + 60_000; !(await holds()); await sleep(20)) {
    ok(Date.now() < deadline, `gave up waiting until ${what}`);
  }
}

export async function injectFault(...words: string[]): Promise<void> {
  await promisify(execFile)(LIANA_BIN, ["fault", "--dir", LIANA_DIR, ...words]);
}

/** Injects a fault, and afterwards waits until the cluster is healthy. */
export async function during<T>(
  action: "kill" | "pause" | "isolate",
  targets: string[],
  run: () => Promise<T>,
): Promise<T> {
  for (const target of targets) await injectFault(action, target);
  try {
    return await run();
  } finally {
    for (const target of targets)
      await injectFault(...{ kill: ["start", target], pause: ["resume", target], isolate: ["heal"] }[action]);
    for (const node of nodes) {
      await until(`${node.name} is back`, () =>
        fetch(`http://${node.http}/ready`).then(
          (page) => page.ok,
          () => false,
        ),
      );
    }
  }
}

/** Connects to both followers, and earns a budget. */
export async function warmUp(graph: Client): Promise<void> {
  const queries = newIds(1000).map(query.obj);
  for (let round = 0; round < 20; round++) await graph.session().read(queries);
}
