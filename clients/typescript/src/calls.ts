// Each kind of call, with its retries.

import { randomUUID } from "node:crypto";
import { Attempts } from "./attempts.js";
import type { ConnectionKind, Queued } from "./connections.js";
import type { Deadline } from "./deadline.js";
import { CutShort, LianaError, NoAnswer, UnknownOutcome } from "./errors.js";
import type { AnyStep } from "./plan-command.js";
import { PlanReads } from "./plan-reads.js";
import type { Query } from "./query.js";
import type { Options } from "./reads.js";
import type { Region } from "./region.js";
import { MAX_ITEMS } from "./splitting.js";
import type { Reply, Word } from "./wire.js";
import type { PendingWrite } from "./writes.js";

// A user is waiting for a read, and a region that has refused it three times will probably refuse it again.
const READ_REFUSALS = 3;
// A ONCE key lasts five minutes, so the last attempt must start long before that time is up.
const MAX_RETRY_MS = 240_000;
// Tokens that stay unmerged may be too long to use, so a batch overruns its deadline to merge them.
const MERGE_GRACE_MS = 100;

type AskOptions = { isWrite?: boolean; once?: string; queued?: Queued; deadline?: Deadline };

export class Calls {
  readonly #reads: PlanReads;

  constructor(
    private readonly region: Region,
    private readonly retryForMs: number,
  ) {
    if (!(retryForMs >= 0 && retryForMs <= MAX_RETRY_MS))
      throw new RangeError(`retryForMs must be from 0 to ${MAX_RETRY_MS}`);
    this.#reads = new PlanReads(region);
  }

  read(queries: readonly Query<unknown>[], options: Options, deadline?: Deadline): Promise<unknown[]> {
    const attempts = new Attempts(this.retryForMs, READ_REFUSALS, deadline);
    if (options.atomic) return this.#reads.sendWhole("READ", queries, options, attempts);
    if (queries.length > MAX_ITEMS) return this.#reads.readLarge(queries, options, attempts);
    return this.#reads.read(queries, options, attempts);
  }

  plan(steps: readonly AnyStep[], options: Options, deadline?: Deadline): Promise<unknown[]> {
    const attempts = new Attempts(this.retryForMs, READ_REFUSALS, deadline);
    return this.#reads.sendWhole("PLAN", steps, options, attempts);
  }

  /** Every attempt carries the same key, so at most one of them takes effect. */
  write(
    id: bigint,
    words: Word[],
    token: string,
    once: string = randomUUID(),
    deadline?: Deadline,
  ): Promise<Reply> {
    return this.ask(id, "write", withOptions(words, token, once), { isWrite: true, once, deadline });
  }

  /** Sends the writes together, and gives a reply or an error for each. */
  async writeBatch(
    writes: readonly PendingWrite[],
    token: string,
    deadline?: Deadline,
  ): Promise<(Reply | LianaError)[]> {
    // Otherwise each write of a new client would look for the followers.
    if (!this.region.isKnown) {
      const error = await this.region
        .discover(new Attempts(this.retryForMs, Infinity, deadline))
        .catch(asOutcome);
      if (error) return writes.map(() => error);
    }
    return Promise.all(
      writes.map(({ id, words, once }) => this.write(id, words, token, once, deadline).catch(asOutcome)),
    );
  }

  /** The first write carries the token and the key for the whole block. */
  writeBlock(
    writes: readonly PendingWrite[],
    token: string,
    once: string = randomUUID(),
    deadline?: Deadline,
  ): Promise<Reply> {
    const commands = writes.map(({ words }, at) =>
      at === 0 ? withOptions(words, token, once) : [...words, "SESSION", ""],
    );
    return this.ask(writes[0]!.id, "write", ["EXEC"], {
      isWrite: true,
      once,
      deadline,
      queued: [["MULTI"], ...commands],
    });
  }

  /** Gives one short token that covers them all. The follower needs no other node for this. */
  async mergeTokens(id: bigint, tokens: readonly string[], deadline?: Deadline): Promise<string> {
    const merge = (deadline?: Deadline) => this.ask(id, "write", ["SESSION.MERGE", ...tokens], { deadline });
    return String(await (deadline?.withGrace(MERGE_GRACE_MS, merge) ?? merge()));
  }

  async ask(
    id: bigint,
    kind: ConnectionKind,
    words: Word[],
    { isWrite = false, once, queued, deadline }: AskOptions = {},
  ): Promise<Reply> {
    const attempts = new Attempts(this.retryForMs, Infinity, deadline);
    let isOutcomeUnknown = false;
    try {
      if (!this.region.isKnown) await this.region.discover(attempts);
      for (;;) {
        const address = this.region.chooser(attempts)(id);
        const { error, reply } = await this.region.send(address, kind, words, undefined, queued, deadline);
        if (!error) {
          this.region.succeeded(attempts);
          return reply;
        }
        isOutcomeUnknown ||= isWrite && mayHaveApplied(error);
        await attempts.after(address, error);
      }
    } catch (cause) {
      if (!isOutcomeUnknown) throw cause;
      // An error describes only its own attempt. An earlier attempt may still take effect.
      const message = `the write may or may not take effect; last: ${(cause as Error).message}`;
      throw Object.assign(new UnknownOutcome(message, { cause }), { once });
    }
  }
}

function mayHaveApplied(error: unknown): boolean {
  return error instanceof NoAnswer || error instanceof CutShort
    ? error.sent
    : error instanceof UnknownOutcome;
}

/** SESSION is sent even when it is empty, or the shared connection would become the session. */
function withOptions(words: Word[], token: string, once: string): Word[] {
  return [...words, "SESSION", token, "ONCE", once];
}

function asOutcome(error: unknown): LianaError {
  if (error instanceof LianaError) return error;
  throw error;
}
