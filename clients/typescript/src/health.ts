// Tracks which followers have failed, so that requests avoid them.

// The backoff outlasts a request's timeout, so only one request at a time tries a silent follower.
const BACKOFF_MS = 10_000;
const SUSPECT_MS = 30_000;

export class Health {
  readonly #backoffUntil = new Map<string, number>();
  #suspect = { address: "", until: 0 };

  /** Leaves out followers that were tried, have failed or are slow, unless that would leave none. */
  usable(
    addresses: readonly string[],
    tried: ReadonlySet<string>,
    slow?: ReadonlySet<string>,
  ): readonly string[] {
    const suspect = this.#suspect.until > performance.now() ? this.#suspect.address : undefined;
    if (!suspect && !tried.size && !slow?.size && !this.#backoffUntil.size) return addresses;
    const untried = prefer(addresses, (address) => !tried.has(address));
    const alive = prefer(untried, (address) => this.isAlive(address));
    const responsive = prefer(alive, (address) => !slow?.has(address));
    return prefer(responsive, (address) => address !== suspect);
  }

  isAlive(address: string): boolean {
    return (this.#backoffUntil.get(address) ?? 0) <= performance.now();
  }

  /**
   * Avoids a follower that could not reach the cluster when another could, as it may be cut off. That guess is wrong
   * if the cluster itself had just recovered. At most one follower is avoided for this, so a mistake moves little load.
   */
  suspect(address: string): void {
    this.#suspect = { address, until: performance.now() + SUSPECT_MS };
  }

  asking(address: string): void {
    if (this.#backoffUntil.has(address)) this.failed(address);
  }

  failed(address: string): void {
    this.#backoffUntil.set(address, performance.now() + BACKOFF_MS);
  }

  answered(address: string): void {
    this.#backoffUntil.delete(address);
  }
}

function prefer(addresses: readonly string[], good: (address: string) => boolean): readonly string[] {
  const preferred = addresses.filter(good);
  return preferred.length > 0 ? preferred : addresses;
}
