// Decides when a call is retried, with exponential backoff, and when it fails.

import { setTimeout as sleep } from "node:timers/promises";
import { NoAnswer, Overloaded, Unavailable, UnknownOutcome } from "./errors.js";

const FIRST_PAUSE_MS = 20;
const LONGEST_PAUSE_MS = 1000;
const NONE: ReadonlySet<string> = new Set();

export class Attempts {
  tried: ReadonlySet<string> = NONE;
  /** The first follower to say that it could not reach the cluster. */
  firstCutOff?: string;
  readonly #deadline: number;
  #pause = FIRST_PAUSE_MS;

  constructor(
    ms: number,
    private refusalsLeft = Infinity,
  ) {
    this.#deadline = performance.now() + ms;
  }

  /** Waits until the next attempt is due, or throws the error if there is to be none. */
  async after(address: string, error: unknown): Promise<void> {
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
    if (this.refusalsLeft <= 0 || performance.now() + pause > this.#deadline) throw error;
    await sleep(pause);
  }

  /** Copies the deadline and the remaining retries, for a part of a call that is retried separately. */
  fork(): Attempts {
    const fork = new Attempts(this.#deadline - performance.now(), this.refusalsLeft);
    fork.#pause = this.#pause;
    fork.firstCutOff = this.firstCutOff;
    fork.tried = this.tried;
    return fork;
  }
}
