// Which followers to stay away from.

// Longer than a request waits for its answer, so that one request at a time tries a silent follower.
const REST_MS = 10_000;
const SUSPECT_MS = 30_000;

export class Health {
  readonly #restsUntil = new Map<string, number>();
  #suspect = { address: "", until: 0 };

  /** Those that are not slow, have not failed lately and were not tried; failing that, the next best. */
  usable(
    addresses: readonly string[],
    tried: ReadonlySet<string>,
    slow?: ReadonlySet<string>,
  ): readonly string[] {
    const suspect = this.#suspect.until > performance.now() ? this.#suspect.address : undefined;
    if (!suspect && !tried.size && !slow?.size && !this.#restsUntil.size) return addresses;
    const untried = prefer(addresses, (address) => !tried.has(address));
    const alive = prefer(untried, (address) => this.isAlive(address));
    const prompt = prefer(alive, (address) => !slow?.has(address));
    return prefer(prompt, (address) => address !== suspect);
  }

  isAlive(address: string): boolean {
    return (this.#restsUntil.get(address) ?? 0) <= performance.now();
  }

  /**
   * It could not reach the cluster where another follower could, so it may be cut off. The fault may have been
   * the cluster's, so there is one suspect at most: a wrong guess moves little load.
   */
  suspect(address: string): void {
    this.#suspect = { address, until: performance.now() + SUSPECT_MS };
  }

  asking(address: string): void {
    if (this.#restsUntil.has(address)) this.failed(address);
  }

  failed(address: string): void {
    this.#restsUntil.set(address, performance.now() + REST_MS);
  }

  answered(address: string): void {
    this.#restsUntil.delete(address);
  }
}

function prefer(addresses: readonly string[], good: (address: string) => boolean): readonly string[] {
  const preferred = addresses.filter(good);
  return preferred.length > 0 ? preferred : addresses;
}
