// The followers of one region: finding them, and sending to them.

import { Attempts } from "./attempts.js";
import type { ChooseSecond, Outcome } from "./connection.js";
import type { Connections, ConnectionKind, Queued } from "./connections.js";
import type { Deadline } from "./deadline.js";
import { CutShort, InvalidCommand, NoAnswer } from "./errors.js";
import { Health } from "./health.js";
import { Router } from "./routing.js";
import { type Reply, type Word, decodeNodes, infoField } from "./wire.js";

const REDISCOVER_MS = 60_000;

export class Region {
  /** The number of the last bulk load. It is undefined if some follower may not know the LOAD option. */
  load?: bigint;
  readonly #health = new Health();
  /** A seed address is known to work from here, perhaps through a tunnel, so it overrides TOPOLOGY's. */
  readonly #reachedAt = new Map<string, string>();
  #router?: Router;
  #rediscoverAt = 0;

  constructor(
    private readonly connections: Pick<Connections, "send" | "monitor">,
    private readonly seeds: readonly string[],
    private name?: string,
  ) {}

  get isKnown(): boolean {
    return this.#router !== undefined;
  }

  /** The search outlives a deadline, or a client whose calls are all in a hurry might never end one. */
  async discover(attempts: Attempts): Promise<void> {
    const found = this.#discover(this.seeds, attempts.fork(undefined)).then((it) => (this.#router ??= it));
    await (attempts.deadline?.race(found) ?? found);
  }

  /** Gives the means to choose a follower for each id of one attempt. The region must be known. */
  chooser(attempts: Attempts, preferred?: string): (id: bigint) => string {
    const router = this.#router!;
    if (performance.now() > this.#rediscoverAt) void this.#rediscover(router);
    const usable = this.#health.usable(router.addresses, attempts.tried, this.connections.monitor.avoided);
    if (preferred && usable.includes(preferred)) return () => preferred;
    router.findHotIds();
    return (id) => router.choose(id, usable);
  }

  /** The follower to hedge a read of the id at, if any is healthy. */
  secondChoice(id: bigint, late: string): string | undefined {
    const isHealthy = (address: string) =>
      address !== late && this.#health.isAlive(address) && !this.connections.monitor.avoided.has(address);
    const healthy = this.#router!.addresses.filter(isHealthy);
    if (healthy.length === 0) return undefined;
    const second = this.#router!.choose(id, healthy);
    return this.connections.monitor.followers.get(second)?.isShedding ? undefined : second;
  }

  send(
    address: string,
    kind: ConnectionKind,
    words: readonly Word[],
    chooseSecond?: ChooseSecond,
    queued?: Queued,
    deadline?: Deadline,
  ): Promise<Outcome> {
    this.#health.asking(address);
    return this.connections
      .send(address, kind, words, chooseSecond, queued, this.name, deadline)
      .then(this.#noteOutcome);
  }

  readonly #noteOutcome = (outcome: Outcome): Outcome => {
    if (outcome.error instanceof NoAnswer) this.#health.failed(outcome.origin.address);
    else if (!(outcome.error instanceof CutShort)) this.#health.answered(outcome.origin.address);
    return outcome;
  };

  succeeded(attempts: Attempts): void {
    if (attempts.firstCutOff) this.#health.suspect(attempts.firstCutOff);
  }

  async #rediscover(known: Router): Promise<void> {
    this.#rediscoverAt = performance.now() + REDISCOVER_MS;
    for (const addresses of [known.addresses, ...this.seeds.map((seed) => [seed])]) {
      this.#router = await this.#discover(addresses, new Attempts(0)).catch(() => known);
      if (this.#router !== known) return;
    }
  }

  async #discover(addresses: readonly string[], attempts: Attempts): Promise<Router> {
    for (;;) {
      const address = this.#health.usable(addresses, attempts.tried)[0]!;
      try {
        return await this.#learn(address);
      } catch (error) {
        await attempts.after(address, error);
      }
    }
  }

  async #learn(address: string): Promise<Router> {
    const ask = async (...words: Word[]) => {
      const { error, reply } = await this.send(
        address,
        this.seeds.includes(address) ? "seed" : "read",
        words,
      );
      if (error) throw error;
      return reply;
    };
    const info = await ask("INFO");
    const field = (name: string) => infoField(info, name);
    this.name ??= field("region");
    for (const [node, seed] of this.#reachedAt) if (seed === address) this.#reachedAt.delete(node);
    if (this.seeds.includes(address)) this.#reachedAt.set(field("node"), address);
    const [topology, owners] = [await ask("TOPOLOGY"), await ask("CLUSTER", "SLOTS", this.name)];
    const cells = field("cells") ? await ask("CLUSTER", "CELLS", this.name) : [];
    const slots = (name: string) =>
      owners.filter((row: Reply) => String(row[2][2]) === name).flatMap(slotsOf);
    const lenders = (field("lent_slots") || "").split(",").map((pair) => pair.split("="));
    const lent = (name: string) => Number(lenders.find((pair) => pair[0] === name)?.[1] ?? 0);
    const followers = decodeNodes(topology).flatMap(({ name, region, address }) =>
      region === this.name && address
        ? [{ name, address: this.#reachedAt.get(name) ?? address, slots: slots(name), lent: lent(name) }]
        : [],
    );
    if (followers.length === 0)
      throw new InvalidCommand(`the cluster has no follower in a region called '${this.name}'`);
    this.#rediscoverAt = performance.now() + REDISCOVER_MS;
    if (field("bulk_load")) this.load ??= BigInt(field("bulk_load"));
    this.connections.monitor.watch(followers.map((follower) => follower.address));
    return new Router(
      followers,
      cells.map((cell: Reply) => cell.map(String)),
    );
  }
}

/** The slots of one row of CLUSTER SLOTS. */
function slotsOf([first, last]: Reply): number[] {
  return Array.from({ length: Number(last) - Number(first) + 1 }, (_, at) => Number(first) + at);
}
