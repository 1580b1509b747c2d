// A batch of reads: one READ for each follower, until every answer is good.

import type { Attempts } from "./attempts.js";
import type { Source } from "./connection.js";
import type { Lane } from "./connections.js";
import { Overloaded } from "./errors.js";
import { Budget } from "./monitor.js";
import type { Query } from "./query.js";
import type { Region } from "./region.js";
import { type Known, RETRIES_BEFORE_FRESH, Versions } from "./versions.js";
import type { Reply, Word } from "./wire.js";

/** The end of a READ, the connection that it goes on, and whether it gives up once it is shed. */
export type Options = { lane: Lane; words: Word[]; fresh?: boolean; yields?: boolean };

/** Some of a batch's queries. Those of one id go, and go again, together: they share a version. */
type Part = {
  readonly queries: readonly Query<unknown>[];
  /** Those of the whole batch, which are filled in as they come. */
  readonly replies: Reply[];
  readonly options: Options;
  readonly attempts: Attempts;
  readonly places: number[];
  /** How many of its answers were too old. */
  readonly discards: number;
};

export class Reads {
  readonly #budget = new Budget();
  readonly #versions = new Versions();

  constructor(private readonly region: Region) {}

  async read(queries: readonly Query<unknown>[], options: Options, attempts: Attempts): Promise<unknown[]> {
    if (!this.region.isKnown) await this.region.discover(attempts);
    this.#budget.noteReads(queries.length);
    const [replies, places] = [new Array(queries.length), queries.map((_, place) => place)];
    await this.#scatter({ queries, replies, options, attempts, places, discards: 0 });
    return queries.map((query, place) => query.decode(replies[place]));
  }

  async #scatter(whole: Part, preferred?: string): Promise<void> {
    const choose = this.region.chooser(whole.attempts, preferred);
    const parts = new Map<string, number[]>();
    for (const place of whole.places) {
      const address = choose(whole.queries[place]!.id);
      if (!parts.get(address)?.push(place)) parts.set(address, [place]);
    }
    const answered: Promise<void>[] = [];
    parts.forEach((places, address) => answered.push(this.#readFrom(address, { ...whole, places })));
    await (answered.length === 1 ? answered[0] : Promise.all(answered));
    this.region.succeeded(whole.attempts);
  }

  async #readFrom(address: string, part: Part): Promise<void> {
    const queries = part.places.map((place) => part.queries[place]!);
    const fresh = part.options.fresh || part.discards > RETRIES_BEFORE_FRESH;
    const words: Word[] = ["READ"];
    for (const query of queries) words.push(...query.words);
    words.push(...part.options.words);
    if (fresh) words.push("FRESH");
    const lane = fresh ? "write" : part.options.lane;
    const before = fresh ? queries.map((query) => this.#versions.known(query.item)) : undefined;
    const chooseSecond = lane === "read" ? (late: string) => this.#chooseSecond(queries, late) : undefined;

    const { error, reply, source } = await this.region.send(address, lane, words, chooseSecond);
    if (error) {
      // Another follower would miss, and add to the load.
      if (part.options.yields && error instanceof Overloaded) throw error;
      const attempts = part.attempts.fork();
      await attempts.after(source.address, error);
      return this.#scatter({ ...part, attempts });
    }
    const ahead = this.#admit(queries, reply, source, before);
    if (ahead) return this.#scatter({ ...part, discards: part.discards + 1 }, ahead.address);
    part.places.forEach((place, at) => (part.replies[place] = reply[at]));
  }

  #chooseSecond(queries: Query<unknown>[], late: string): string | undefined {
    const second = this.region.secondChoice(queries[0]!.id, late);
    return second && this.#budget.tryHedge(queries.length) ? second : undefined;
  }

  /** If a reply is older than one that was returned before, gives where that one came from. */
  #admit(
    queries: Query<unknown>[],
    replies: Reply[],
    source: Source,
    beforeFresh?: (Known | undefined)[],
  ): Source | undefined {
    for (let at = 0; at < queries.length; at++) {
      const [item, version] = [queries[at]!.item, replies[at]?.[0]];
      const ahead = beforeFresh
        ? this.#versions.admitFresh(item, version, source, beforeFresh[at])
        : this.#versions.admit(item, version, source);
      if (ahead) return ahead;
    }
    return undefined;
  }
}
