// The things that a session can read, alone or in a batch. Each knows the type of its answer.

import { decodeCount, decodeLinks, decodeObject, decodeRecent } from "./answers.js";
import {
  type Count,
  type GraphObject,
  type Int,
  type Link,
  type Links,
  type Recent,
  exact,
} from "./values.js";
import type { Reply, Word } from "./wire.js";

export interface Query<T> {
  readonly id: bigint;
  /** Identifies the object or the list that the query reads. */
  readonly item: string;
  readonly words: readonly Word[];
  decode(reply: Reply): T;
}

/** The object, or null if there is none. */
export function obj(id: Int): Query<GraphObject | null> {
  return item("OBJ", id, [], (reply) => decodeObject(reply, exact(id)));
}

/** The length of a list. */
export function count(id1: Int, type: string): Query<Count> {
  return item("COUNT", id1, [type], decodeCount);
}

/** A list's newest links, after skipping `offset` of them. */
export function newest(id1: Int, type: string, limit: number, { offset = 0 } = {}): Query<Links> {
  return item("RANGE", id1, [type, exact(offset), exact(limit)], decodeLinks);
}

/** The newest links with low ≤ time ≤ high. */
export function between(id1: Int, type: string, limit: number, times: { high: Int; low: Int }): Query<Links> {
  return item("TIMERANGE", id1, [type, exact(times.high), exact(times.low), exact(limit)], decodeLinks);
}

/** The links that follow `after`, which need not be in the list any more. Without it, the first page. */
export function page(id1: Int, type: string, limit: number, after?: { time: Int; id2: Int }): Query<Links> {
  if (!after) return newest(id1, type, limit);
  return item("PAGE", id1, [type, exact(after.time), exact(after.id2), exact(limit)], decodeLinks);
}

/** A list's oldest links, oldest first, after skipping `offset` of them. */
export function oldest(id1: Int, type: string, limit: number, { offset = 0 } = {}): Query<Links> {
  return item("REVRANGE", id1, [type, exact(offset), exact(limit)], decodeLinks);
}

/** As `page`, but oldest first: the links that are next newer than `after`. */
export function reversePage(
  id1: Int,
  type: string,
  limit: number,
  after?: { time: Int; id2: Int },
): Query<Links> {
  if (!after) return oldest(id1, type, limit);
  return item("REVPAGE", id1, [type, exact(after.time), exact(after.id2), exact(limit)], decodeLinks);
}

/** Counts the links with a later time, up to `max`. */
export function since(id1: Int, type: string, time: Int, max: number): Query<Recent> {
  return item("SINCE", id1, [type, exact(time), exact(max)], decodeRecent);
}

/** One link, or null if there is none. */
export function link(id1: Int, type: string, id2: Int): Query<Link | null> {
  return item("LINK", id1, [type, exact(id2)], (reply) => decodeLinks(reply).links[0] ?? null);
}

function item<T>(kind: string, subject: Int, rest: Word[], decode: (reply: Reply) => T): Query<T> {
  const id = exact(subject);
  const digits = id.toString();
  return {
    id,
    item: rest.length > 0 ? `${digits} ${rest[0]}` : digits,
    words: [kind, digits, ...rest],
    decode,
  };
}
