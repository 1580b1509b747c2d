// Decides when a call is retried, with exponential backoff, and when it fails.

import { setTimeout as sleep } from "node:timers/promises";
import type { Deadline } from "./deadline.js";
import { CutShort, NoAnswer, Overloaded, Unavailable, UnknownOutcome } from "./errors.js";

const FIRST_PAUSE_MS = 20;
const LONGEST_PAUSE_MS = 1000;
/** A ONCE key lasts five minutes, so no retry begins later than this, even if the process has been frozen meanwhile. */
const LAST_RETRY_MS = 270_000;
const NONE: ReadonlySet<string> = new Set();

/** The monotonic clock may stop with its machine, and the wall clock may be set back, so this goes by both. */
export class Stopwatch {
  readonly #steady = performance.now();
  readonly #wall = Date.now();

  elapsedMs(): number {
    return Math.max(performance.now() - this.#steady, Date.now() - this.#wall);
  }
}

export class Attempts {
  tried: ReadonlySet<string> = NONE;
  /** The first follower to say that it could not reach the cluster. */
  firstCutOff?: string;
  readonly #retryUntil: number;
  readonly #began = new Stopwatch();
  #pause = FIRST_PAUSE_MS;

  constructor(
    ms: number,
    private refusalsLeft = Infinity,
    readonly deadline?: Deadline,
  ) {
    this.#retryUntil = performance.now() + ms;
  }

  /** Waits until the next attempt is due, or throws the error if there is to be none. */
  async after(address: string, error: unknown): Promise<void> {
    if (error instanceof CutShort) throw error;
    if (![Unavailable, Overloaded, UnknownOutcome].some((kind) => error instanceof kind)) throw error;
    this.tried = new Set(this.tried).add(address);
    if (!(error instanceof NoAnswer)) {
      this.refusalsLeft--;
      if (!(error instanceof Overloaded)) this.firstCutOff ??= address;
    }
    await this.#backOff(error);
  }

  /** The same, for a refusal that is no follower's fault. */
  async afterRefusal(error: Error): Promise<void> {
    this.refusalsLeft--;
    await this.#backOff(error);
  }

  async #backOff(error: unknown): Promise<void> {
    const pause = this.#pause * (0.5 + Math.random() / 2);
    this.#pause = Math.min(this.#pause * 2, LONGEST_PAUSE_MS);
    if (this.refusalsLeft <= 0 || performance.now() + pause > this.#retryUntil) throw error;
    await (this.deadline ? this.#sleepWithin(this.deadline, pause, error) : sleep(pause));
    if (this.#began.elapsedMs() > LAST_RETRY_MS) throw error;
  }

  /** The timer must not keep the process alive once the caller has left. */
  #sleepWithin(deadline: Deadline, ms: number, lastError: unknown): Promise<void> {
    let timer: NodeJS.Timeout;
    const slept = new Promise<void>((resolve) => (timer = setTimeout(resolve, ms)));
    return deadline.race(slept, lastError).finally(() => clearTimeout(timer));
  }

  /** Copies the remaining retries, for a part of a call that is retried separately. */
  fork(deadline: Deadline | undefined): Attempts {
    const fork = new Attempts(this.#retryUntil - performance.now(), this.refusalsLeft, deadline);
    fork.#pause = this.#pause;
    fork.firstCutOff = this.firstCutOff;
    fork.tried = this.tried;
    return fork;
  }
}
