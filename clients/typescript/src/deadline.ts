// The moment at which a caller stops waiting: its timeout, or its signal.

import { Aborted, type CutShort, TimedOut } from "./errors.js";

/** Node would run a longer timer at once. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** A write that has been sent then fails with `UnknownOutcome`, and any other call with `TimedOut` or `Aborted`. */
export interface Limits {
  /** One that is not positive has run out, as what is left of a page's time may have. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export class Deadline {
  /** By `performance.now`. */
  readonly at: number;
  /** What was sent and then cut short cannot be called back. Each of these settles when one such command has ended. */
  readonly stragglers: Promise<void>[] = [];
  #hasPassed = false;
  readonly #listeners = new Set<() => void>();
  readonly #timer?: NodeJS.Timeout;

  private constructor(
    timeoutMs: number,
    private readonly signal?: AbortSignal,
  ) {
    if (typeof timeoutMs !== "number" || Number.isNaN(timeoutMs))
      throw new TypeError("timeoutMs must be a number");
    this.at = performance.now() + timeoutMs;
    signal?.addEventListener("abort", this.#pass);
    if (timeoutMs <= LONGEST_TIMER_MS) this.#timer = setTimeout(this.#pass, Math.max(timeoutMs, 0));
  }

  /** Runs a call, which gets no deadline if there is no limit. */
  static run<T>(limits: Limits | undefined, call: (deadline?: Deadline) => Promise<T>): Promise<T> {
    const [timeoutMs, signal] = [limits?.timeoutMs ?? Infinity, limits?.signal ?? undefined];
    return timeoutMs === Infinity && !signal ? call() : Deadline.#run(timeoutMs, signal, call);
  }

  static async #run<T>(ms: number, signal: AbortSignal | undefined, call: (it: Deadline) => Promise<T>) {
    const deadline = new Deadline(ms, signal);
    try {
      return await call(deadline);
    } finally {
      clearTimeout(deadline.#timer);
      signal?.removeEventListener("abort", deadline.#pass);
    }
  }

  get hasPassed(): boolean {
    return this.#hasPassed || this.signal?.aborted === true || performance.now() >= this.at;
  }

  /** `sent` says whether the follower may have got the command. */
  error(sent: boolean, lastError?: unknown): CutShort {
    const cause = this.signal?.aborted ? this.signal.reason : lastError;
    const isAborted = this.signal?.aborted && cause?.name !== "TimeoutError";
    return isAborted
      ? new Aborted("the call was aborted", sent, cause)
      : new TimedOut("the call's timeout ran out", sent, cause);
  }

  /** Returns the function that takes the listener back. */
  listen(listener: () => void): () => void {
    if (this.hasPassed) listener();
    else this.#listeners.add(listener);
    return () => this.#listeners.delete(listener);
  }

  /** Stops waiting for some work, which goes on. */
  race<T>(work: Promise<T>, lastError?: unknown): Promise<T> {
    return new Promise((resolve, reject) => {
      const forget = this.listen(() => reject(this.error(false, lastError)));
      work.then(resolve, reject).finally(forget);
    });
  }

  /** Runs a call whose deadline comes this much later. */
  withGrace<T>(ms: number, call: (deadline?: Deadline) => Promise<T>): Promise<T> {
    const later = new AbortController();
    const forget = this.listen(() => setTimeout(() => later.abort(), ms).unref());
    return Deadline.run({ signal: later.signal }, call).finally(forget);
  }

  readonly #pass = (): void => {
    this.#hasPassed = true;
    for (const listener of this.#listeners) listener();
    this.#listeners.clear();
  };
}
