// Decides which followers are late, and which to avoid. docs/use/hedging.md gives the rules.
//
// The monitor counts ticks, not time, so a client that was itself stalled does not blame a follower.

export const TICK_MS = 5;
// The other durations are in ticks.
const LATE_AFTER = 4;
const SHORTEST_PENALTY = 10;
const LONGEST_PENALTY = 2000;
// A penalty reaches this after five ejections in a row. Such a follower is chronically slow.
const CHRONIC_PENALTY = 160;
const PENALTY_HALF_LIFE = 200;
const OVERLOAD_LASTS = 200;
// A follower's load score rises by a step in a tick when a reply is 10 ms old, and otherwise falls by one.
const [LOAD_SCORE_STEP, BUSY_LOAD_SCORE, MAX_LOAD_SCORE] = [8, 16, 200];

/** Running totals of the reads and pings at one follower. A ticket counts as a reply. */
export class Progress {
  sent = 0;
  replied = 0;
  finished = 0;
  overloaded = 0;
}

class Follower {
  readonly progress = new Progress();
  /** Whether to hedge the reads that wait for this follower, and whether to send it a PING. */
  hedge = false;
  ping = false;
  overloadedFor = 0;
  avoidedFor = 0;
  /** While the follower is late, this is the count of replies at which it will have caught up. */
  #lateUntil?: number;
  #lastPenalty = 0;
  #onTimeFor = 0;
  #loadScore = 0;
  readonly #history = Array.from({ length: LATE_AFTER }, () => new Progress());

  get isLate(): boolean {
    return this.#lateUntil !== undefined;
  }

  get isIdle(): boolean {
    return !isAwaited(this.progress) && this.avoidedFor === 0 && this.overloadedFor === 0;
  }

  get isBusy(): boolean {
    return this.#loadScore > BUSY_LOAD_SCORE;
  }

  get isShedding(): boolean {
    return this.overloadedFor > 0;
  }

  get isChronicallySlow(): boolean {
    return this.#lastPenalty >= CHRONIC_PENALTY;
  }

  observe(): void {
    const isSlow = this.progress.replied < this.#history[LATE_AFTER / 2]!.sent;
    this.#loadScore = isSlow
      ? Math.min(this.#loadScore + LOAD_SCORE_STEP, MAX_LOAD_SCORE)
      : Math.max(0, this.#loadScore - 1);
    const [now, latest, oldest] = [this.progress, this.#history.at(-1)!, this.#history.shift()!];
    this.#history.push({ ...now });
    this.overloadedFor =
      now.overloaded > latest.overloaded ? OVERLOAD_LASTS : Math.max(0, this.overloadedFor - 1);

    const owesOldReply = now.replied < oldest.sent;
    const becomesLate = owesOldReply && !this.isLate;
    if (becomesLate) this.#lateUntil = now.sent + 1;
    else if (!owesOldReply && now.replied >= (this.#lateUntil ?? 0)) this.#lateUntil = undefined;
    // If only tickets are open, a stalled follower looks like a slow leader. A ping tells them apart.
    this.ping = becomesLate || (isAwaited(oldest) && isAwaited(now) && now.sent === oldest.replied);
  }

  advise(mayMoveReads: boolean): void {
    this.hedge = this.isLate && mayMoveReads;
    if (this.hedge && this.avoidedFor === 0) {
      this.#lastPenalty = Math.min(Math.max(2 * this.#lastPenalty, SHORTEST_PENALTY), LONGEST_PENALTY);
      this.avoidedFor = this.#lastPenalty;
      this.#onTimeFor = 0;
    } else if (!this.isLate && this.avoidedFor > 0) {
      this.avoidedFor--;
    } else if (!this.isLate && ++this.#onTimeFor % PENALTY_HALF_LIFE === 0) {
      this.#lastPenalty >>= 1;
    }
  }
}

export class Monitor {
  followers = new Map<string, Follower>();
  avoided: ReadonlySet<string> = new Set();
  /** A seed address has a connection before it is known to be one of the region's followers. */
  readonly #everSeen = new Map<string, Follower>();

  progress(address: string): Progress {
    return this.#follower(address).progress;
  }

  watch(addresses: readonly string[]): void {
    this.followers = new Map(addresses.map((address) => [address, this.#follower(address)]));
  }

  isIdle(): boolean {
    return [...this.followers.values()].every((follower) => follower.isIdle);
  }

  /** Call this after reading the replies that have arrived. Missed ticks are skipped. */
  tick(): void {
    const all = [...this.followers.values()];
    all.forEach((follower) => follower.observe());
    const busy = all.filter((follower) => follower.isBusy).length;
    const shedding = all.filter((follower) => follower.isShedding).length;
    const others = all.length - 1;
    // In a large region some follower nearly always sheds load, which says nothing of the others.
    const many = Math.min(2 + (others >> 2), Math.max(1, others));
    for (const follower of all) {
      // If most of the others are busy, or many shed load, they cannot take this follower's reads.
      const othersAreBusy = busy - Number(follower.isBusy) > others >> 1;
      // But they have been carrying the reads of a chronically slow follower, which may be why they are busy.
      const othersHaveRoom = !othersAreBusy || follower.isChronicallySlow;
      follower.advise(othersHaveRoom && shedding - Number(follower.isShedding) < many);
    }
    keepEnoughFollowers(all);
    this.avoided = new Set(
      [...this.followers].filter(([, it]) => it.avoidedFor > 0).map(([address]) => address),
    );
  }

  #follower(address: string): Follower {
    if (!this.#everSeen.has(address)) this.#everSeen.set(address, new Follower());
    return this.#everSeen.get(address)!;
  }
}

/** If too many followers are avoided, ends the penalties that have the least time left. */
function keepEnoughFollowers(all: Follower[]): void {
  const avoided = all.filter((follower) => follower.avoidedFor > 0);
  avoided.sort(
    (one, other) => Number(one.isLate) - Number(other.isLate) || one.avoidedFor - other.avoidedFor,
  );
  const penalized = avoided.filter((follower) => !follower.isLate).length;
  const carriers = all.filter((follower) => follower.avoidedFor === 0);
  const strained = carriers.filter((follower) => follower.isBusy || follower.isShedding).length;
  const mostPenalized = 2 * strained > carriers.length ? Math.ceil(all.length / 4) : all.length >> 1;
  const excess = Math.max(0, avoided.length - (all.length >> 1), penalized - mostPenalized);
  for (const follower of avoided.slice(0, excess)) [follower.avoidedFor, follower.hedge] = [0, false];
}

function isAwaited(progress: Progress): boolean {
  return progress.finished < progress.sent;
}

const READS_PER_HEDGE = 20;
const BURST = 10_000;

/** A token bucket that allows one hedged item for every twenty that are read. */
export class Budget {
  #reads = 0;

  noteReads(items: number): void {
    this.#reads = Math.min(this.#reads + items, BURST * READS_PER_HEDGE);
  }

  tryHedge(items: number): boolean {
    if (this.#reads < items * READS_PER_HEDGE) return false;
    this.#reads -= items * READS_PER_HEDGE;
    return true;
  }
}
