// What goes to the cluster, and what comes back.

import { InvalidCommand } from "./errors.js";

/** An id, time or version. They have 63 bits, so they come back as bigints, and a rounded number is refused. */
export type Int = bigint | number | string;
export type Data = string | Uint8Array;

export interface GraphObject {
  id: bigint;
  version: bigint;
  type: string;
  data: Buffer;
}

export interface Link {
  id2: bigint;
  time: bigint;
  data: Buffer;
}

export interface Count {
  version: bigint;
  count: number;
}

/** `newer` of the list's links have a later time. It stops at the query's maximum. */
export interface Recent extends Count {
  newer: number;
}

/** Part of a list, in the order of its query. `count` is the whole list's, at the same version. */
export interface Links extends Count {
  links: Link[];
}

export interface Added {
  id: bigint;
  version: bigint;
}

export interface Put {
  /** False if the object or the link was there already. */
  created: boolean;
  version: bigint;
}

export interface Changed {
  /** False if there was nothing to change. */
  found: boolean;
  version: bigint;
}

export interface Cleared {
  /** How many links the list had. A clear deletes them in the background. */
  count: number;
  version: bigint;
}

export interface Incremented {
  /** The link's new time, which is the counter's value. */
  time: bigint;
  version: bigint;
}

/** One entry of the change feed. `version` is the version that it gave to the object or the list. */
export type Change = { id: bigint; type: string; version: bigint } & (
  | { op: "put"; data: Buffer }
  | { op: "del" }
  | { op: "link"; id2: bigint; time: bigint; data: Buffer }
  | { op: "unlink"; id2: bigint }
);

export interface Node {
  name: string;
  role: string;
  region: string;
  address: string | null;
  http: string;
}

export interface Location {
  shard: number;
  home: string;
  leader: string | null;
}

export function exact(value: Int): bigint {
  if (typeof value === "bigint") return value;
  if (typeof value === "number" ? Number.isSafeInteger(value) : /^-?\d+$/.test(value)) return BigInt(value);
  throw new InvalidCommand(`${value} is not an exact integer; pass a bigint, or a string of digits`);
}
