// Reads the change feeds of all shards as one sequence.
//
// The reader keeps a position for each shard, and names them all in one XREAD. The follower gives every shard a
// share of the reply, so a busy shard cannot starve a quiet one. The reader hands out a reply's changes oldest
// first, and moves a shard's position only as it hands out that shard's change. So the cursor is exact at any
// moment. Positions mean the same at every follower, so failing over is only a matter of asking again.

import { randomInt } from "node:crypto";
import type { Calls } from "./calls.js";
import { type Position, decodeCursor, encodeCursor, encodePosition, positionOf, spell } from "./cursor.js";
import { Deadline, type Limits } from "./deadline.js";
import { InvalidCommand, TimedOut, Trimmed } from "./errors.js";
import { type Change, exact } from "./values.js";
import { type Reply, type Word, infoField, intOption } from "./wire.js";

/** The follower would wait four seconds at most. */
const LONGEST_BLOCK_MS = 3000;
/** A follower silently leaves out the shards that it cannot reach, so the reader moves on after this long. */
const FOLLOWER_MS = 30_000;
/** A poll leaves its request to the next poll, if that overruns the timeout by this much. */
const POLL_SLACK_MS = 250;
/** How many XINFO commands are in flight. At 64, a follower would hold up the whole connection. */
const INFO_WINDOW = 32;
const BEGINNING: Position = { version: 0n, sequence: 0n };

/** `timeoutMs` limits only the opening of the feed. The `signal` also ends its iterations and polls. */
export interface ChangesOptions extends Limits {
  /** Without a cursor: "now" (the default), "oldest" (whatever is still kept) or "beginning" (all, or `Trimmed`). */
  start?: "now" | "oldest" | "beginning";
  /** One request fetches at most this many changes of each shard: 1,000 by default. */
  pageSize?: number;
}

type Entry = { shard: number; position: Position; change: Change };

/** An endless iterator over the changes of all shards. It can go on after an error, or after a `break`. */
export class Changes implements AsyncIterable<Change> {
  readonly #firstRoute = randomInt(2 ** 47);
  readonly #openedAt = performance.now();
  readonly #streams: string[];
  #positions: Position[] = [];
  /** The positions as the cursor spells them. A shard has no entry if it has moved since it was spelled. */
  readonly #spelled: (string | undefined)[] = [];
  /** The changes that have not been handed out, with the next one last. */
  #fetched: Entry[] = [];
  /** Concurrent callers share one request, or they would get the same changes. */
  #fetching?: Promise<void>;
  /** The error of the last request, until a caller has got it. Its own caller may have left. */
  #failure?: unknown;

  private constructor(
    private readonly calls: Calls,
    private readonly cluster: { id: string; shards: number },
    private readonly pageSize: bigint,
    private readonly longestBlockMs: number,
    private readonly signal?: AbortSignal,
  ) {
    this.#streams = Array.from({ length: cluster.shards }, (_, shard) => `changes:${shard}`);
  }

  /** Use `Client.changes`. */
  static open(
    calls: Calls,
    cursor: string | undefined,
    options: ChangesOptions,
    socketTimeout: number,
  ): Promise<Changes> {
    return Deadline.run(options, (deadline) =>
      Changes.#open(calls, cursor, options, socketTimeout, deadline),
    );
  }

  static async #open(
    calls: Calls,
    cursor: string | undefined,
    { start = "now", pageSize = 1000, signal }: ChangesOptions,
    socketTimeout: number,
    deadline?: Deadline,
  ): Promise<Changes> {
    if (!["now", "oldest", "beginning"].includes(start))
      throw new InvalidCommand(`start must be 'now', 'oldest' or 'beginning', not '${start}'`);
    if (pageSize < 1) throw new InvalidCommand("pageSize must be at least 1");
    // The cluster may have been replaced since the client found its followers.
    const info = await calls.ask(0n, "write", ["INFO"], { deadline });
    const cluster = { id: infoField(info, "cluster_id"), shards: Number(infoField(info, "shards")) };
    // A longer wait would look like a silent follower.
    const feed = new Changes(
      calls,
      cluster,
      exact(pageSize),
      Math.min(LONGEST_BLOCK_MS, socketTimeout / 2),
      signal,
    );
    if (cursor !== undefined) feed.#positions = decodeCursor(cursor, cluster.id, cluster.shards);
    else if (start === "beginning") feed.#positions = Array(cluster.shards).fill(BEGINNING);
    else feed.#positions = await (deadline?.race(feed.#findEnds(start)) ?? feed.#findEnds(start));
    return feed;
  }

  /** The position after the last change that was returned. Save it once that change is dealt with. */
  get cursor(): string {
    const spelled = this.#positions.map(
      (position, shard) => (this.#spelled[shard] ??= encodePosition(position)),
    );
    return encodeCursor(spelled, this.cluster.id);
  }

  /** Gives the next changes, or an empty array if none comes within about `timeoutMs`. */
  async poll(timeoutMs = 1000, { signal = this.signal }: Pick<Limits, "signal"> = {}): Promise<Change[]> {
    const until = performance.now() + timeoutMs;
    try {
      while (this.#fetched.length === 0) {
        const waitMs = Math.max(until - performance.now(), 0);
        await this.#fetch(waitMs, { timeoutMs: waitMs + POLL_SLACK_MS, signal });
        if (performance.now() >= until) break;
      }
    } catch (error) {
      if (signal?.aborted || !(error instanceof TimedOut)) throw error;
    }
    return Array.from({ length: this.#fetched.length }, () => this.#take());
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Change, never> {
    for (;;) {
      if (this.#fetched.length > 0 && !this.signal?.aborted) yield this.#take();
      else await this.#fetch(Infinity, { signal: this.signal });
    }
  }

  #take(): Change {
    const { shard, position, change } = this.#fetched.pop()!;
    this.#positions[shard] = position;
    this.#spelled[shard] = undefined;
    return change;
  }

  async #fetch(waitMs: number, limits: Limits): Promise<void> {
    await Deadline.run(limits, async (deadline) => {
      if (deadline?.hasPassed) throw deadline.error(false);
      if (this.#failure) return;
      this.#fetching ??= this.#readPage(waitMs)
        .catch((error) => void (this.#failure = error))
        .finally(() => (this.#fetching = undefined));
      await (deadline?.race(this.#fetching) ?? this.#fetching);
    });
    const failure = this.#failure;
    this.#failure = undefined;
    if (failure) throw failure;
  }

  async #readPage(waitMs: number): Promise<void> {
    const blockMs = Math.ceil(Math.min(waitMs, this.longestBlockMs));
    const options = ["COUNT", this.pageSize, ...intOption("BLOCK", blockMs > 0 ? blockMs : undefined)];
    const ids = this.#positions.map((position) => spell(position, 10));
    const words = [...options, "STREAMS", ...this.#streams, ...ids];
    const reply = await this.#askForStamps(["XREAD", "STAMPED", ...words], () =>
      this.#ask(["XREAD", ...words]),
    );
    // Another cluster at the same address refuses every position but the start, and may have more shards.
    if (
      ids.every((id) => id === "0-0") &&
      infoField(await this.#ask(["INFO"]), "cluster_id") !== this.cluster.id
    )
      throw new Trimmed("the cluster has been replaced; start again from an export");
    const entries = [...mapOf(reply ?? [])].flatMap(([stream, entries]) => decodeStream(stream, entries));
    // Versions are close to the time, and rise within a shard. So a stable sort keeps each shard's order.
    this.#fetched = entries.sort((a, b) => Number(a.position.version - b.position.version)).reverse();
  }

  /** XREAD's own `$` would not do, since it tells nothing of the shards that stay quiet. */
  async #findEnds(start: "now" | "oldest"): Promise<Position[]> {
    const positions: Position[] = [];
    for (let first = 0; first < this.#streams.length; first += INFO_WINDOW) {
      const streams = this.#streams.slice(first, first + INFO_WINDOW);
      positions.push(...(await Promise.all(streams.map((stream) => this.#findEnd(stream, start)))));
    }
    return positions;
  }

  async #findEnd(stream: string, start: "now" | "oldest"): Promise<Position> {
    const info = mapOf(await this.#ask(["XINFO", "STREAM", stream]));
    const oldest = decodePosition(info.get("max-deleted-entry-id"));
    const last = decodePosition(info.get("last-generated-id"));
    const id = spell(start === "now" && isBefore(oldest, last) ? last : oldest, 10);
    return decodePosition(await this.#askForStamps(["XINFO", "POSITION", stream, id], () => id));
  }

  /** An older follower has no stamps, and refuses the command. */
  #askForStamps(words: Word[], otherwise: () => Reply): Promise<Reply> {
    return this.#ask(words).catch((error) =>
      error instanceof InvalidCommand ? otherwise() : Promise.reject(error),
    );
  }

  #ask(words: Word[]): Promise<Reply> {
    const route = this.#firstRoute + Math.floor((performance.now() - this.#openedAt) / FOLLOWER_MS);
    return this.calls.ask(BigInt(route), "write", words);
  }
}

/** Takes a flat array of names and values. */
function mapOf(reply: Reply[]): Map<string, Reply> {
  const map = new Map<string, Reply>();
  for (let at = 0; at < reply.length; at += 2) map.set(String(reply[at]), reply[at + 1]);
  return map;
}

function isBefore(a: Position, b: Position): boolean {
  return a.version < b.version || (a.version === b.version && a.sequence < b.sequence);
}

function decodeStream(stream: string, entries: Reply[]): Entry[] {
  const shard = Number(stream.split(":")[1]);
  return entries.map(([id, fields]) => {
    const position = decodePosition(id);
    return { shard, position, change: decodeChange(position.version, mapOf(fields)) };
  });
}

function decodePosition(id: Reply): Position {
  return positionOf(String(id).split("-").map(BigInt));
}

function decodeChange(version: bigint, fields: Map<string, Reply>): Change {
  const change: Record<string, unknown> = {
    op: String(fields.get("op")),
    type: String(fields.get("type")),
    version,
  };
  for (const name of ["id", "id2", "time"])
    if (fields.has(name)) change[name] = BigInt(String(fields.get(name)));
  if (fields.has("data")) change.data = fields.get("data");
  return change as Change;
}
