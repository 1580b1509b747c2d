// The words of a PLAN command, and what its reply shows.

import { InvalidCommand } from "./errors.js";
import { Ids, LARGEST, type Step } from "./plans.js";
import type { Query } from "./query.js";
import type { Reply, Word } from "./wire.js";

export type AnyStep = Query<unknown> | Step<unknown>;
/** The items that were read, and for each an answer that begins with its version. */
export type Shown = { items: Pick<Query<unknown>, "item">[]; replies: Reply[] };

const MAX_STEPS = 32;

export class PlanCommand {
  readonly words: Word[];
  readonly #steps: Word[][] = [];
  /** The index of each step, by its words, so that equal steps are read once. */
  readonly #indexes = new Map<string, number>();
  readonly #places: number[];

  constructor(
    name: string,
    private readonly wanted: readonly AnyStep[],
  ) {
    this.words = [name];
    this.#places = wanted.map((step) => this.#place(step, 1));
    this.#steps.forEach((words, at) =>
      this.words.push(...(this.#places.includes(at) ? [] : ["QUIET"]), ...words),
    );
    if (this.#steps.some((_, at) => this.#isHidden(at))) this.words.push("VERSIONS");
  }

  get length(): number {
    return this.#steps.length;
  }

  get firstId(): bigint {
    return BigInt(String(this.#steps[0]![1]));
  }

  /** All that the plan has read, since a list that went back would show in the steps after it. */
  shown(reply: Reply[]): Shown {
    const shown: Shown = { items: [], replies: [] };
    this.#steps.forEach(([keyword, id, type], at) => {
      const suffix = keyword === "OBJ" ? "" : ` ${type}`;
      const add = (id: unknown, answer: Reply) => {
        shown.items.push({ item: `${id}${suffix}` });
        shown.replies.push(answer);
      };
      if (this.#isHidden(at)) {
        const numbers = reply[this.length][at];
        for (let next = 0; next < numbers.length; next += 2) add(numbers[next], [numbers[next + 1], 0]);
      } else if (String(id).startsWith("@")) {
        for (const pair of reply[at]) add(pair[0], pair[1]);
      } else {
        add(id, reply[at]);
      }
    });
    return shown;
  }

  decode(reply: Reply[]): unknown[] {
    return this.wanted.map((step, at) => step.decode(reply[this.#places[at]!]));
  }

  /** Whether the step's own element lacks the versions of some of its lists. */
  #isHidden(at: number): boolean {
    return !this.#places.includes(at) || this.#steps[at]![0] === "MERGE";
  }

  /** Adds the step, after the one that it takes its ids from. */
  #place(step: AnyStep, depth: number): number {
    if (depth > MAX_STEPS) throw new InvalidCommand(`a plan has at most ${MAX_STEPS} steps`);
    if (!step?.words)
      throw new InvalidCommand("a plan's step must be a query, or a method's result on each()");
    const words = step.words.map((word) => (word instanceof Ids ? this.#ref(word, depth) : word));
    const key = words.join(" ");
    if (!this.#indexes.has(key)) this.#indexes.set(key, this.#steps.push(words) - 1);
    return this.#indexes.get(key)!;
  }

  #ref({ source, offset, limit }: Ids, depth: number): string {
    const whole = `@${this.#place(source, depth + 1) + 1}`;
    return offset === 0n && limit === LARGEST ? whole : `${whole}:${offset}:${limit}`;
  }
}
