import type { Calls } from "./calls.js";
import { Batch, Block } from "./collectors.js";
import { Deadline, type Limits } from "./deadline.js";
import { LianaError } from "./errors.js";
import type { Step } from "./plans.js";
import { type Query, page } from "./query.js";
import type { Options } from "./reads.js";
import { sizeOf } from "./resp.js";
import type { Int, Link } from "./values.js";
import { intOption, option } from "./wire.js";
import { type PendingWrite, type WriteResult, Writes } from "./writes.js";

/** A batch is sent in rounds of several windows. A window's tokens are merged together. */
const [WINDOW_WRITES, FIRST_WINDOWS, MAX_WINDOWS, ROUND_BYTES] = [1000, 4, 16, 8 << 20];
/** A round has the windows that the cluster, at its last pace, saves in this time. More might time out. */
const ROUND_MS = 2500;

export function nextRound(writes: readonly PendingWrite[], start: number, windows: number): PendingWrite[] {
  let [size, end] = [0, start];
  while (end < Math.min(writes.length, start + windows * WINDOW_WRITES) && size < ROUND_BYTES)
    size += sizeOf(writes[end++]!.words);
  return writes.slice(start, end);
}

/** A walk of a list has `timeoutMs` for each page. */
export interface ReadOptions extends Limits {
  /** See every write acknowledged to anyone so far. This may cross regions. */
  fresh?: boolean;
  /** See each transaction whole or not at all. It goes to one follower, so it takes at most 1,000 queries. */
  atomic?: boolean;
  /** See every write acknowledged to anyone longer ago than this. */
  maxAgeMs?: number;
  /** From 0 to 99. Under overload the lowest are refused first, so give all of a page's reads the same. */
  priority?: number;
}

export type Answers<Q> = {
  -readonly [At in keyof Q]: Q[At] extends { decode(reply: never): infer T } ? T : never;
};

/** One user's view of the graph, in which they always see their own writes. */
export class Session extends Writes<"sends"> {
  #token: string;
  #lastWrite: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly calls: Calls,
    token: string,
  ) {
    super();
    this.#token = token;
  }

  /** The token that covers the session's writes so far. It needs no escaping in a cookie. */
  get token(): string {
    return this.#token;
  }

  async get<T>(query: Query<T>, options?: ReadOptions): Promise<T> {
    return (await this.read([query], options))[0];
  }

  /** Answers any number of queries in one round trip. Those about one list see one version of it. */
  async read<const Q extends readonly Query<unknown>[]>(
    queries: Q,
    options: ReadOptions = {},
  ): Promise<Answers<Q>> {
    const read = this.#readOptions(options);
    return (await Deadline.run(options, (deadline) =>
      this.calls.read(queries, read, deadline),
    )) as Answers<Q>;
  }

  /** Answers queries, and steps that take their ids from others with `each`, in one round trip. */
  async plan<const Q extends readonly (Query<unknown> | Step<unknown>)[]>(
    steps: Q,
    options: ReadOptions = {},
  ): Promise<Answers<Q>> {
    const read = this.#readOptions(options);
    return (await Deadline.run(options, (deadline) => this.calls.plan(steps, read, deadline))) as Answers<Q>;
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

  /** Collects writes that take effect all together or not at all, isolated from all other writes. */
  transaction(): Block {
    return this.#block(true);
  }

  /** Is faster than `transaction`, but two that race may leave a mixture of their writes. */
  block(): Block {
    return this.#block(false);
  }

  #block(isIsolated: boolean): Block {
    return new Block(
      (writes, { once, ...limits }) =>
        this.#inOrder(limits, (deadline) => this.#writeBlock(writes, once, deadline)),
      isIsolated,
    );
  }

  /** Collects independent writes, to be sent together. */
  batch(): Batch {
    return new Batch((writes, limits) =>
      this.#inOrder(limits, (deadline) => this.#writeBatch(writes, deadline)),
    );
  }

  protected async submit<T extends WriteResult>(limits: Limits, make: () => PendingWrite<T>): Promise<T> {
    const { id, words, once, decode } = make();
    return this.#inOrder(limits, async (deadline) => {
      const reply = await this.calls.write(id, words, this.#token, once, deadline);
      this.#token = String(reply[2]);
      return decode(BigInt(reply[0]), BigInt(reply[1]));
    });
  }

  #readOptions({ fresh, atomic, maxAgeMs, priority }: ReadOptions): Options {
    const words = option("SESSION", this.#token || undefined);
    words.push(...intOption("MAXAGE", maxAgeMs), ...intOption("PRIORITY", priority));
    // A short MAXAGE is met in the same way as FRESH.
    const kind = maxAgeMs !== undefined && maxAgeMs < 1000 ? "write" : "read";
    return { kind, words, fresh, atomic, failsIfShed: priority !== undefined };
  }

  async #writeBlock(
    writes: readonly PendingWrite[],
    once?: string,
    deadline?: Deadline,
  ): Promise<WriteResult[]> {
    if (writes.length === 0) return [];
    const replies = await this.calls.writeBlock(writes, this.#token, once, deadline);
    this.#token = String(replies.at(-1)[2]);
    return writes.map((write, at) => write.decode(BigInt(replies[at][0]), BigInt(replies[at][1])));
  }

  async #writeBatch(
    writes: readonly PendingWrite[],
    deadline?: Deadline,
  ): Promise<(WriteResult | LianaError)[]> {
    const results: (WriteResult | LianaError)[] = [];
    let windows = FIRST_WINDOWS;
    while (results.length < writes.length) {
      const [sent, began] = [nextRound(writes, results.length, windows), performance.now()];
      const outcomes = await this.calls.writeBatch(sent, this.#token, deadline);
      const affordable = (sent.length * ROUND_MS) / (performance.now() - began);
      windows = Math.min(Math.max(Math.floor(affordable / WINDOW_WRITES), 1), MAX_WINDOWS);
      for (const [at, it] of outcomes.entries())
        results.push(it instanceof LianaError ? it : sent[at]!.decode(BigInt(it[0]), BigInt(it[1])));
      for (let start = 0; start < sent.length; start += WINDOW_WRITES) {
        const window = outcomes.slice(start, start + WINDOW_WRITES);
        const saved = window.filter((it) => !(it instanceof LianaError));
        if (saved.length === 0) continue;
        const tokens = new Set(saved.map((reply) => String(reply[2])));
        // These writes were sent without the tokens of the round's earlier windows.
        if (start > 0 && this.#token) tokens.add(this.#token);
        // The follower of a write that was saved is known to answer.
        await this.#adoptTokens(sent[start + window.indexOf(saved[0])]!.id, [...tokens], deadline);
      }
    }
    return results;
  }

  /** The writes of a batch each give a token that lacks the others, so the follower merges them. */
  async #adoptTokens(id: bigint, tokens: string[], deadline?: Deadline): Promise<void> {
    // Joined tokens cover the same writes. They stay if no follower answers, so the results are not lost.
    const joined = tokens.join(".");
    this.#token =
      tokens.length > 1 ? await this.calls.mergeTokens(id, tokens, deadline).catch(() => joined) : joined;
  }

  /** Runs after the session's earlier writes, so that its token covers them and stays short. */
  #inOrder<T>(limits: Limits | undefined, write: (deadline?: Deadline) => Promise<T>): Promise<T> {
    return Deadline.run(limits, (deadline) => {
      const [earlier, run] = [this.#lastWrite, () => write(deadline)];
      if (!deadline) return (this.#lastWrite = earlier.then(run, run));
      // A write that is out of time sends nothing, so it needs no turn.
      const written = deadline.race(earlier).then(run, run);
      this.#lastWrite = Promise.allSettled([earlier, written]).then(() => Promise.all(deadline.stragglers));
      return written;
    });
  }
}
