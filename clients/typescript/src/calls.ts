// Each kind of call, with its retries.

import { randomUUID } from "node:crypto";
import { Attempts } from "./attempts.js";
import type { Lane } from "./connections.js";
import { InvalidCommand, NoAnswer, Overloaded, UnknownOutcome, errorFor } from "./errors.js";
import type { Query } from "./query.js";
import type { Region } from "./region.js";
import type { Reply, Word } from "./wire.js";

const MAX_ITEMS = 1000;
// Somebody is waiting for a read, and a region that refuses it three times is not about to relent.
const READ_REFUSALS = 3;
// A ONCE key lasts five minutes, and the last attempt must be well inside them.
const MAX_RETRY_MS = 240_000;

/** The end of a READ, the connection that it goes on, and whether it gives up once it is shed. */
type Options = { lane: Lane; words: Word[]; yields?: boolean };
type Batch = readonly Query<unknown>[];

export class Calls {
  constructor(
    private readonly region: Region,
    private readonly retryForMs: number,
  ) {
    if (!(retryForMs >= 0 && retryForMs <= MAX_RETRY_MS))
      throw new RangeError(`retryForMs must be from 0 to ${MAX_RETRY_MS}`);
  }

  async read(queries: Batch, options: Options): Promise<unknown[]> {
    if (queries.length > MAX_ITEMS) throw new InvalidCommand(`a batch holds at most ${MAX_ITEMS} queries`);
    const replies = new Map(
      await this.#scatter(queries, options, new Attempts(this.retryForMs, READ_REFUSALS)),
    );
    return queries.map((query) => query.decode(replies.get(query)));
  }

  /** One READ for each follower. Queries of one id go, and go again, together: they share a version. */
  async #scatter(queries: Batch, options: Options, attempts: Attempts): Promise<[Query<unknown>, Reply][]> {
    const choose = await this.region.chooser(attempts);
    const parts = new Map<string, Query<unknown>[]>();
    for (const query of queries) {
      const address = choose(query.id);
      if (!parts.get(address)?.push(query)) parts.set(address, [query]);
    }
    const answered = [...parts].map(([address, part]) =>
      this.#readFrom(address, part, options).catch(async (error) => {
        // Another follower would miss, and add to the load.
        if (options.yields && error instanceof Overloaded) throw error;
        const own = attempts.fork();
        await own.after(address, error);
        return this.#scatter(part, options, own);
      }),
    );
    const replies = await Promise.all(answered);
    this.region.succeeded(attempts);
    return replies.flat();
  }

  async #readFrom(address: string, queries: Batch, options: Options): Promise<[Query<unknown>, Reply][]> {
    const words = ["READ", ...queries.flatMap((query) => query.words), ...options.words];
    const replies: Reply[] = await this.region.send(address, options.lane, words);
    const failure = replies.find((reply) => reply instanceof Error);
    if (failure) throw errorFor(failure.message);
    return queries.map((query, at) => [query, replies[at]]);
  }

  /** Every attempt carries the same key, so at most one of them takes effect. */
  async write(id: bigint, words: Word[], token: string, once: string = randomUUID()): Promise<Reply> {
    try {
      // SESSION goes even when empty, or the shared connection would become the session.
      return await this.ask(id, "write", [...words, "SESSION", token, "ONCE", once]);
    } catch (error) {
      if (error instanceof UnknownOutcome) error.once = once;
      throw error;
    }
  }

  async ask(id: bigint, lane: Lane, words: Word[]): Promise<Reply> {
    const attempts = new Attempts(this.retryForMs);
    let inDoubt = false;
    try {
      for (;;) {
        const address = (await this.region.chooser(attempts))(id);
        try {
          const reply = await this.region.send(address, lane, words);
          this.region.succeeded(attempts);
          return reply;
        } catch (error) {
          inDoubt ||= lane === "write" && leavesDoubt(error);
          await attempts.after(address, error);
        }
      }
    } catch (cause) {
      if (!inDoubt) throw cause;
      // An error speaks of its own attempt alone, and an earlier one may yet take effect.
      throw new UnknownOutcome(`the write may or may not take effect; last: ${(cause as Error).message}`, {
        cause,
      });
    }
  }
}

function leavesDoubt(error: unknown): boolean {
  return error instanceof NoAnswer ? error.sent : error instanceof UnknownOutcome;
}
