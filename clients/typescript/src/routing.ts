// Which follower to ask. Any follower answers for any id, so a poor choice costs only time.

export class Router {
  readonly #first: number;

  constructor(readonly addresses: readonly string[]) {
    this.#first = Math.floor(Math.random() * 2 ** 32);
  }

  choose(_id: bigint, usable: readonly string[]): string {
    return usable[this.#first % usable.length]!;
  }
}
