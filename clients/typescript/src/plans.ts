// The steps of a plan: reads that take their ids from the links that another read returns.

import { decodeLinks, decodeObject } from "./answers.js";
import * as query from "./query.js";
import type { Query } from "./query.js";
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

export const LARGEST = 2n ** 63n - 1n;

/** A link of a merge, with the list that it is from. */
export interface MergedLink extends Link {
  id1: bigint;
  version: bigint;
}

/** An item of PLAN, one of whose words is `ids`. */
export interface Step<T> {
  readonly ids: Ids;
  readonly words: readonly (Word | Ids)[];
  decode(reply: Reply): T;
}

/** A query or a step that returns links. */
export type Source = Query<Links | Link | null> | Step<Map<bigint, Links | Link | null> | MergedLink[]>;
type Position = { time: Int; id2: Int };

/** The id2s of the links that `source` returns, in order and once each. They may be up to 1,000. */
export function each(
  source: Source,
  { offset = 0, limit = LARGEST }: { offset?: Int; limit?: Int } = {},
): Ids {
  return new Ids(source, exact(offset), exact(limit));
}

/** The id2s that a step will return. Most methods read one thing for each, and give a map by id. */
export class Ids {
  constructor(
    readonly source: Source,
    readonly offset: bigint,
    readonly limit: bigint,
  ) {}

  obj(): Step<Map<bigint, GraphObject | null>> {
    return { ids: this, words: ["OBJ", this], decode: (reply) => byId(reply, decodeObject) };
  }

  count(type: string): Step<Map<bigint, Count>> {
    return this.#each(query.count(0, type));
  }

  newest(type: string, limit: number, options?: { offset?: number }): Step<Map<bigint, Links>> {
    return this.#each(query.newest(0, type, limit, options));
  }

  between(type: string, limit: number, times: { high: Int; low: Int }): Step<Map<bigint, Links>> {
    return this.#each(query.between(0, type, limit, times));
  }

  page(type: string, limit: number, after?: Position): Step<Map<bigint, Links>> {
    return this.#each(query.page(0, type, limit, after));
  }

  oldest(type: string, limit: number, options?: { offset?: number }): Step<Map<bigint, Links>> {
    return this.#each(query.oldest(0, type, limit, options));
  }

  reversePage(type: string, limit: number, after?: Position): Step<Map<bigint, Links>> {
    return this.#each(query.reversePage(0, type, limit, after));
  }

  since(type: string, time: Int, max: number): Step<Map<bigint, Recent>> {
    return this.#each(query.since(0, type, time, max));
  }

  link(type: string, id2: Int): Step<Map<bigint, Link | null>> {
    return this.#each(query.link(0, type, id2));
  }

  /** The links from `id1` to these ids, by id2, as in "which of these posts have I liked?". */
  linkedFrom(id1: Int, type: string): Step<Map<bigint, Link>> {
    const decode = (reply: Reply) => new Map(decodeLinks(reply).links.map((link) => [link.id2, link]));
    return { ids: this, words: ["LINK", exact(id1), type, this], decode };
  }

  /** The newest links of all these ids' lists together, or those that follow `after`. */
  merge(type: string, limit: number, after: Position = { time: LARGEST, id2: LARGEST }): Step<MergedLink[]> {
    const words = ["MERGE", this, type, exact(after.time), exact(after.id2), exact(limit)];
    return { ids: this, words, decode: (reply) => reply.map(decodeMergedLink) };
  }

  #each<T>({ words, decode }: Query<T>): Step<Map<bigint, T>> {
    return { ids: this, words: [words[0]!, this, ...words.slice(2)], decode: (reply) => byId(reply, decode) };
  }
}

function byId<T>(pairs: Reply[], decode: (reply: Reply, id: bigint) => T): Map<bigint, T> {
  const answers = new Map<bigint, T>();
  for (const pair of pairs) {
    const id = BigInt(pair[0]);
    answers.set(id, decode(pair[1], id));
  }
  return answers;
}

function decodeMergedLink([id1, version, id2, time, data]: Reply): MergedLink {
  return { id1: BigInt(id1), version: BigInt(version), id2: BigInt(id2), time: BigInt(time), data };
}
