// Each kind of call, with its retries.

import { randomUUID } from "node:crypto";
import { Attempts } from "./attempts.js";
import type { ConnectionKind } from "./connections.js";
import { InvalidCommand, NoAnswer, UnknownOutcome } from "./errors.js";
import type { Query } from "./query.js";
import { type Options, Reads } from "./reads.js";
import type { Region } from "./region.js";
import type { Reply, Word } from "./wire.js";

const MAX_ITEMS = 1000;
// A user is waiting for a read, and a region that has refused it three times will probably refuse it again.
const READ_REFUSALS = 3;
// A ONCE key lasts five minutes, so the last attempt must start long before that time is up.
const MAX_RETRY_MS = 240_000;

export class Calls {
  readonly #reads: Reads;

  constructor(
    private readonly region: Region,
    private readonly retryForMs: number,
  ) {
    if (!(retryForMs >= 0 && retryForMs <= MAX_RETRY_MS))
      throw new RangeError(`retryForMs must be from 0 to ${MAX_RETRY_MS}`);
    this.#reads = new Reads(region);
  }

  read(queries: readonly Query<unknown>[], options: Options): Promise<unknown[]> {
    if (queries.length > MAX_ITEMS) throw new InvalidCommand(`a batch holds at most ${MAX_ITEMS} queries`);
    return this.#reads.read(queries, options, new Attempts(this.retryForMs, READ_REFUSALS));
  }

  /** Every attempt carries the same key, so at most one of them takes effect. */
  async write(id: bigint, words: Word[], token: string, once: string = randomUUID()): Promise<Reply> {
    try {
      // SESSION is sent even when it is empty, or the shared connection would become the session.
      return await this.ask(id, "write", [...words, "SESSION", token, "ONCE", once]);
    } catch (error) {
      if (error instanceof UnknownOutcome) error.once = once;
      throw error;
    }
  }

  async ask(id: bigint, kind: ConnectionKind, words: Word[]): Promise<Reply> {
    const attempts = new Attempts(this.retryForMs);
    let isOutcomeUnknown = false;
    try {
      if (!this.region.isKnown) await this.region.discover(attempts);
      for (;;) {
        const address = this.region.chooser(attempts)(id);
        const { error, reply } = await this.region.send(address, kind, words);
        if (!error) {
          this.region.succeeded(attempts);
          return reply;
        }
        isOutcomeUnknown ||= kind === "write" && mayHaveApplied(error);
        await attempts.after(address, error);
      }
    } catch (cause) {
      if (!isOutcomeUnknown) throw cause;
      // An error describes only its own attempt. An earlier attempt may still take effect.
      throw new UnknownOutcome(`the write may or may not take effect; last: ${(cause as Error).message}`, {
        cause,
      });
    }
  }
}

function mayHaveApplied(error: unknown): boolean {
  return error instanceof NoAnswer ? error.sent : error instanceof UnknownOutcome;
}
