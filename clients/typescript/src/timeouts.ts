// Passes a call's deadline on, as the option TIMEOUT, so that a follower drops what nobody awaits.

import type { Queued } from "./connections.js";
import { InvalidCommand } from "./errors.js";
import type { Word } from "./wire.js";

/** A follower gives every command up by then. */
const LONGEST_MS = 5000;
/** A follower or a proxy of an earlier release refuses the option. It is then left out for this long. */
const LEAVE_OUT_MS = 60_000;

export class Timeouts {
  #leftOutUntil = -Infinity;

  /** Gives the words and the queued commands with the option, unless they go without it. */
  addedTo(
    words: readonly Word[],
    queued: Queued | undefined,
    deadline: number,
  ): [readonly Word[], Queued?] | undefined {
    const now = performance.now();
    if (now < this.#leftOutUntil || deadline > now + LONGEST_MS) return undefined;
    const option = ["TIMEOUT", BigInt(Math.ceil(Math.max(deadline - now, 0)))];
    if (queued) return [words, queued.map((command, at) => (at === 1 ? [...command, ...option] : command))];
    // Reads and writes take the option, and every write ends with its key.
    const takesOption = words[0] === "READ" || words[0] === "PLAN" || words.at(-2) === "ONCE";
    return takesOption ? [[...words, ...option]] : undefined;
  }

  /** Returns whether the error is a refusal of the option, after which nothing has changed. */
  noteRefusal(error: unknown): boolean {
    const isRefused = error instanceof InvalidCommand && error.message.includes("'TIMEOUT'");
    if (isRefused) this.#leftOutUntil = performance.now() + LEAVE_OUT_MS;
    return isRefused;
  }
}
