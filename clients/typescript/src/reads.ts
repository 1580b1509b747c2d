// A batch of reads: each follower is sent its share, retried until every answer is valid.

import type { Attempts } from "./attempts.js";
import type { Origin } from "./connection.js";
import type { ConnectionKind } from "./connections.js";
import { Overloaded, Unavailable } from "./errors.js";
import { Floors } from "./floors.js";
import { Budget } from "./monitor.js";
import type { Query } from "./query.js";
import type { Region } from "./region.js";
import { slotOf } from "./routing.js";
import { MAX_ITEMS, split, tornPlaces } from "./splitting.js";
import { type Known, RETRIES_BEFORE_FRESH, type Version, Versions } from "./versions.js";
import type { Reply, Word } from "./wire.js";

/** The end of a READ, the connection that it goes on, and whether it gives up once it is shed. */
export type Options = {
  kind: ConnectionKind;
  words: Word[];
  fresh?: boolean;
  atomic?: boolean;
  failsIfShed?: boolean;
};

type Batch = {
  readonly queries: readonly Query<unknown>[];
  readonly options: Options;
  /** All answers must come from this bulk load, or they could show a part of one. */
  readonly load?: bigint;
  /** These are filled in as they come. */
  readonly answers: unknown[];
};

/** The positions of some of a batch's queries. Queries of one id are sent together, so that they see one version. */
type Part = {
  readonly address: string;
  readonly places: number[];
  readonly attempts: Attempts;
  /** How many of its answers were too old. */
  readonly discards: number;
  /** Its UPTO option, or 0. That would make the queries of other shards wait, so each demand has its own part. */
  readonly upTo: Version;
};

type Named = Pick<Query<unknown>, "item">;

export class Reads {
  protected readonly budget = new Budget();
  protected readonly floors = new Floors();
  protected readonly versions = new Versions((item, { version, origin }) =>
    this.floors.note(slotOfItem(item), version, origin),
  );

  constructor(protected readonly region: Region) {}

  async read(queries: readonly Query<unknown>[], options: Options, attempts: Attempts): Promise<unknown[]> {
    if (!this.region.isKnown) await this.region.discover(attempts);
    this.budget.noteReads(queries.length);
    const batch = { queries, options, load: this.region.load, answers: new Array(queries.length) };
    try {
      await this.#scatter(batch, [...queries.keys()], attempts, 0);
    } catch (error) {
      // An earlier load is named only when the retries have found no follower that has ours.
      this.region.load = loadNamedBy(error) ?? this.region.load;
      if (namesLaterLoad(error, batch.load)) return this.read(queries, options, attempts);
      throw error;
    }
    this.region.succeeded(attempts);
    return batch.answers;
  }

  /** One list may have more queries than fit in a READ. They go again until they share a version. */
  async readLarge(
    queries: readonly Query<unknown>[],
    options: Options,
    attempts: Attempts,
  ): Promise<unknown[]> {
    const undecoded = queries.map((query) => ({ ...query, decode: (reply: Reply) => reply }));
    const replies: Reply[] = new Array(queries.length);
    let load: bigint | undefined;
    for (let places = queries.map((_, place) => place); ;) {
      const waiting = places.map((place) => undecoded[place]!);
      const answers = await this.read(waiting, options, attempts);
      places.forEach((place, at) => (replies[place] = answers[at]));
      if (waiting.length < queries.length && load !== this.region.load) {
        places = [...queries.keys()];
        continue;
      }
      load = this.region.load;
      places = tornPlaces(waiting, answers).map((at) => places[at]!);
      if (places.length === 0) return queries.map((query, place) => query.decode(replies[place]));
      await attempts.afterRefusal(
        new Unavailable(`an item with over ${MAX_ITEMS} queries kept changing while they were read`),
      );
    }
  }

  #scatter(
    batch: Batch,
    places: number[],
    attempts: Attempts,
    discards: number,
    preferred?: string,
  ): Promise<unknown> {
    const choose = this.region.chooser(attempts, preferred);
    let parts: Part[] = [];
    for (const place of places) {
      const { id } = batch.queries[place]!;
      const address = choose(id);
      const upTo = this.floors.isEmpty ? 0 : this.floors.demand(slotOf(id));
      const part = parts.find((part) => part.address === address && part.upTo === upTo);
      if (part) part.places.push(place);
      else parts.push({ address, places: [place], attempts, discards, upTo });
    }
    if (places.length > MAX_ITEMS)
      parts = parts.flatMap((part) =>
        split(batch.queries, part.places).map((places) => ({ ...part, places })),
      );
    const answered = parts.map((part) => this.#readPart(batch, part));
    return answered.length === 1 ? answered[0]! : Promise.all(answered);
  }

  async #readPart(batch: Batch, { address, places, attempts, discards, upTo }: Part): Promise<unknown> {
    const queries = places.map((place) => batch.queries[place]!);
    const fresh = batch.options.fresh || discards > RETRIES_BEFORE_FRESH;
    const words: Word[] = ["READ"];
    for (const query of queries) words.push(...query.words);
    words.push(...optionWords(batch.options, fresh, upTo, batch.load));
    const kind = fresh ? "write" : batch.options.kind;
    const before = fresh ? queries.map((query) => this.versions.known(query.item)) : undefined;
    const chooseSecond =
      kind === "read" ? (late: string) => this.chooseSecond(queries[0]!.id, queries.length, late) : undefined;

    const { error, reply, origin } = await this.region.send(
      address,
      kind,
      words,
      chooseSecond,
      undefined,
      attempts.deadline,
    );
    if (error) {
      if (namesLaterLoad(error, batch.load)) throw error;
      // Another follower would miss, and add to the load.
      if (batch.options.failsIfShed && error instanceof Overloaded) throw error;
      const own = attempts.fork(attempts.deadline);
      await own.after(origin.address, error);
      await this.#scatter(batch, places, own, discards);
      return this.region.succeeded(own);
    }
    const ahead = this.admit(queries, reply, origin, before);
    if (ahead) return this.#scatter(batch, places, attempts, discards + 1, ahead.address);
    // This comes second, since the table may just have forgotten one of these very items.
    if (!fresh && !this.meetsFloors(queries, reply, origin, upTo))
      return this.#scatter(batch, places, attempts, discards + 1);
    queries.forEach((query, at) => (batch.answers[places[at]!] = query.decode(reply[at])));
  }

  protected meetsFloors(queries: Named[], replies: Reply[], origin: Origin, upTo: Version): boolean {
    if (this.floors.areAllMet(upTo, origin)) return true;
    const admitted = queries.map(({ item }, at) => {
      const version = replies[at]?.[0] ?? 0;
      return this.floors.admit(slotOfItem(item), version > upTo ? version : upTo, origin);
    });
    return !admitted.includes(false);
  }

  protected chooseSecond(firstId: bigint, items: number, late: string): string | undefined {
    const second = this.region.secondChoice(firstId, late);
    return second && this.budget.tryHedge(items) ? second : undefined;
  }

  /** If a reply is older than an answer that was already returned, returns that answer's origin. */
  protected admit(
    queries: Named[],
    replies: Reply[],
    origin: Origin,
    beforeFresh?: (Known | undefined)[],
  ): Origin | undefined {
    for (let at = 0; at < queries.length; at++) {
      const { item } = queries[at]!;
      const version = replies[at]?.[0];
      const isAbsent = (replies[at]?.[1] ?? null) === null;
      const ahead = beforeFresh
        ? this.versions.admitFresh(item, version, origin, beforeFresh[at], isAbsent)
        : this.versions.admit(item, version, origin, isAbsent);
      if (ahead) return ahead;
    }
    return undefined;
  }
}

export function optionWords(options: Options, fresh: boolean, upTo: Version, load?: bigint): Word[] {
  const words = [...options.words];
  if (options.atomic) words.push("ATOMIC");
  if (fresh) words.push("FRESH");
  if (upTo > 0) words.push("UPTO", BigInt(upTo));
  if (load !== undefined) words.push("LOAD", load);
  return words;
}

function slotOfItem(item: string): number {
  return slotOf(item.split(" ", 1)[0]!);
}

/** The bulk load that a follower has, if it has refused a read that demanded another. */
export function loadNamedBy(error: unknown): bigint | undefined {
  const number = error instanceof Unavailable && /last load here is (\d+)$/.exec(error.message)?.[1];
  return number ? BigInt(number) : undefined;
}

export function namesLaterLoad(error: unknown, load = 0n): boolean {
  return (loadNamedBy(error) ?? 0n) > load;
}
