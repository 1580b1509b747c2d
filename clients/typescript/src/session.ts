import { randomInt } from "node:crypto";
import type { Calls } from "./calls.js";
import { type Query, page } from "./query.js";
import { type Added, type Changed, type Data, type Int, type Link, type Put, exact } from "./values.js";
import { type Word, bytes, intOption, option } from "./wire.js";

export interface ReadOptions {
  /** See every write acknowledged to anyone so far. This may cross regions. */
  fresh?: boolean;
  /** See every write acknowledged to anyone longer ago than this. */
  maxAgeMs?: number;
  /** From 0 to 99. Under overload the lowest are refused first, so give all of a page's reads the same. */
  priority?: number;
}

export interface Write {
  /** Each write makes up its own ONCE key. Pass one to make a retry of your own safe too. */
  once?: string;
}

export interface ObjectWrite extends Write {
  /** Fail with `Conflict` unless the object is at this version. An absent object is at 0. */
  ifVersion?: Int;
}

export type Answers<Q> = { -readonly [At in keyof Q]: Q[At] extends Query<infer T> ? T : never };

/** One user's view of the graph, in which they always see their own writes. */
export class Session {
  #token: string;
  #lastWrite: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly calls: Calls,
    token: string,
  ) {
    this.#token = token;
  }

  /** The token that covers the session's writes so far. It needs no escaping in a cookie. */
  get token(): string {
    return this.#token;
  }

  async get<T>(query: Query<T>, options?: ReadOptions): Promise<T> {
    return (await this.read([query], options))[0];
  }

  /** Answers up to 1,000 queries in one round trip. Those about one list see one version of it. */
  async read<const Q extends readonly Query<unknown>[]>(
    queries: Q,
    { fresh, maxAgeMs, priority }: ReadOptions = {},
  ): Promise<Answers<Q>> {
    const words = option("SESSION", this.#token || undefined);
    words.push(...intOption("MAXAGE", maxAgeMs), ...intOption("PRIORITY", priority));
    // A short MAXAGE is met in the same way as FRESH.
    const kind = maxAgeMs !== undefined && maxAgeMs < 1000 ? "write" : "read";
    return (await this.calls.read(queries, {
      kind,
      words,
      fresh,
      failsIfShed: priority !== undefined,
    })) as Answers<Q>;
  }

  /** Walks a whole list, newest first. Each link that does not change meanwhile comes exactly once. */
  async *links(
    id1: Int,
    type: string,
    { pageSize = 1000, ...options }: ReadOptions & { pageSize?: number } = {},
  ): AsyncGenerator<Link> {
    let last: Link | undefined;
    do {
      const { links } = await this.get(page(id1, type, pageSize, last), options);
      yield* links;
      last = links[pageSize - 1];
    } while (last);
  }

  /** Creates an object with a new id, homed in this region or in `home`, or on the shard of `near`. */
  async addObject(
    type: string,
    data: Data,
    { home, near, once }: Write & { home?: string; near?: Int } = {},
  ): Promise<Added> {
    const words = ["OBJ.ADD", type, bytes(data), ...option("HOME", home), ...intOption("NEAR", near)];
    const [id, version] = await this.#write(exact(near ?? randomInt(2 ** 47)), words, once);
    return { id, version };
  }

  /** Creates or replaces the object with your id. */
  async putObject(id: Int, type: string, data: Data, { ifVersion, once }: ObjectWrite = {}): Promise<Put> {
    return this.#put("OBJ.PUT", id, [type, bytes(data), ...intOption("IFVERSION", ifVersion)], once);
  }

  /** Replaces an existing object's data. */
  async updateObject(id: Int, data: Data, { ifVersion, once }: ObjectWrite = {}): Promise<Changed> {
    return this.#change("OBJ.UPDATE", id, [bytes(data), ...intOption("IFVERSION", ifVersion)], once);
  }

  /** Applies a JSON merge patch (RFC 7396) to an existing object's JSON. */
  async mergeObject(id: Int, patch: Data, { ifVersion, once }: ObjectWrite = {}): Promise<Changed> {
    return this.#change("OBJ.MERGE", id, [bytes(patch), ...intOption("IFVERSION", ifVersion)], once);
  }

  /** Deletes an object, and leaves its links. */
  async deleteObject(id: Int, { ifVersion, once }: ObjectWrite = {}): Promise<Changed> {
    return this.#change("OBJ.DEL", id, intOption("IFVERSION", ifVersion), once);
  }

  /** Adds a link, or replaces its time and data. The time defaults to now, in Unix milliseconds. */
  async addLink(
    id1: Int,
    type: string,
    id2: Int,
    { time, data = "", once }: Write & { time?: Int; data?: Data } = {},
  ): Promise<Put> {
    return this.#put(
      "LINK.ADD",
      id1,
      [type, exact(id2), ...intOption("TIME", time), "DATA", bytes(data)],
      once,
    );
  }

  async deleteLink(id1: Int, type: string, id2: Int, { once }: Write = {}): Promise<Changed> {
    return this.#change("LINK.DEL", id1, [type, exact(id2)], once);
  }

  /** Moves a link to another of id1's lists, in one step. */
  async retypeLink(
    id1: Int,
    type: string,
    id2: Int,
    newType: string,
    { once }: Write = {},
  ): Promise<Changed> {
    return this.#change("LINK.RETYPE", id1, [type, exact(id2), newType], once);
  }

  async #put(command: string, id: Int, rest: Word[], once?: string): Promise<Put> {
    const [result, version] = await this.#write(exact(id), [command, exact(id), ...rest], once);
    return { created: result === 1n, version };
  }

  async #change(command: string, id: Int, rest: Word[], once?: string): Promise<Changed> {
    const [result, version] = await this.#write(exact(id), [command, exact(id), ...rest], once);
    return { found: result === 1n, version };
  }

  /** Runs after the session's earlier writes, so that its token covers them and stays short. */
  #write(id: bigint, words: Word[], once?: string): Promise<[result: bigint, version: bigint]> {
    const write = async (): Promise<[bigint, bigint]> => {
      const [result, version, token] = await this.calls.write(id, words, this.#token, once);
      this.#token = String(token);
      return [BigInt(result), BigInt(version)];
    };
    return (this.#lastWrite = this.#lastWrite.then(write, write));
  }
}
