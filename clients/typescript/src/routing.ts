// Chooses an id's follower, by the rule in docs/reference/protocol.md. A poor choice costs only time.

const SLOTS = 16384;
/** Neighbouring slots have the same owner, so a hot id is spread over slots that are this far apart. */
const STRIDE = 6257;
/** A follower lends its slots in this many parts, which take turns in runs of this many slots. */
const [LENT_PARTS, LENT_RUN] = [4, 16];
/** An id needs one more follower for each HOT reads of it, among WINDOW for each follower. */
const HOT = 32;
const WINDOW = 64;

export class Router {
  readonly addresses: readonly string[];
  readonly #hashes: readonly bigint[];
  /** By slot. */
  readonly #owners = new Array<string | undefined>(SLOTS).fill(undefined);
  /** Each client has its own, so that many clients spread a hot id among them. */
  readonly #spreadSeed = Math.floor(Math.random() * 2 ** 30);
  /** The CRCs of the ids that were asked for lately. Few ids share one with a hot id. */
  #asked: number[] = [];
  /** How many followers each hot id needs, by its CRC. */
  #hot = new Map<number, number>();

  /** The addresses in each follower's cell, beginning with its own. */
  readonly #cells = new Map<string | undefined, readonly string[]>();

  /** How many parts of its slots each lender has lent, by its address. */
  readonly #lent = new Map<string | undefined, number>();

  /** `cells` has the followers' names. */
  constructor(
    followers: readonly { name: string; address: string; slots?: readonly number[]; lent?: number }[],
    cells: readonly (readonly string[])[] = [],
  ) {
    const addresses = new Map(followers.map(({ name, address }) => [name, address]));
    for (const cell of cells) {
      const known = cell.flatMap((name) => addresses.get(name) ?? []);
      known.forEach((address, at) => this.#cells.set(address, [...known.slice(at), ...known.slice(0, at)]));
    }
    for (const { address, slots } of followers) slots?.forEach((slot) => (this.#owners[slot] = address));
    for (const { address, lent } of followers) if (lent) this.#lent.set(address, lent);
    this.addresses = followers.map((follower) => follower.address);
    this.#hashes = followers.map((follower) => fnv(follower.name));
  }

  /** Gives the same answer for an id until the next `findHotIds`. */
  choose(id: bigint, usable: readonly string[]): string {
    const crc = crc16(id.toString());
    this.#asked.push(crc);
    const needed = this.#hot.get(crc) ?? 1;
    if (needed >= this.addresses.length) return usable[this.#spreadSeed % usable.length]!;
    const step = this.#spreadSeed % needed;
    const neighbour = step > 0 ? this.#cells.get(this.#owners[crc % SLOTS])?.[step] : undefined;
    if (neighbour && usable.includes(neighbour)) return neighbour;
    const slot = (neighbour ? crc : crc + step * STRIDE) % SLOTS;
    const owner = this.#owners[slot];
    const isLent = Math.floor(slot / LENT_RUN) % LENT_PARTS < (this.#lent.get(owner) ?? 0);
    if (owner && !isLent && (usable === this.addresses || usable.includes(owner))) return owner;
    const takers = isLent ? usable.filter((address) => !this.#lent.has(address)) : [];
    const candidates = takers.length > 0 ? takers : usable;
    const inCell = this.#cells.get(owner)?.filter((address) => candidates.includes(address));
    return this.#heaviest(slot, inCell?.length ? inCell : candidates);
  }

  /** To be called between batches, since the reads of one id must go together to be of one version. */
  findHotIds(): void {
    const window = WINDOW * this.addresses.length;
    if (this.#asked.length < window) return;
    const sorted = Uint16Array.from(this.#asked.slice(-window)).sort();
    this.#asked = [];
    this.#hot = new Map();
    for (let start = 0, end = 1; end <= window; end++) {
      if (sorted[end] === sorted[start]) continue;
      if (end - start >= HOT) this.#hot.set(sorted[start]!, 1 + Math.floor((end - start) / HOT));
      start = end;
    }
  }

  #heaviest(slot: number, usable: readonly string[]): string {
    let [heaviest, most] = [usable[0]!, -1n];
    this.addresses.forEach((address, at) => {
      const weight = mix(this.#hashes[at]! ^ BigInt(slot));
      if (weight > most && usable.includes(address)) [heaviest, most] = [address, weight];
    });
    return heaviest;
  }
}

export function slotOf(id: bigint | string): number {
  return crc16(id.toString()) % SLOTS;
}

/** CRC-16/XMODEM, by which Redis Cluster chooses a key's slot. */
export function crc16(digits: string): number {
  let crc = 0;
  for (let at = 0; at < digits.length; at++) {
    let high = (crc >> 8) ^ digits.charCodeAt(at);
    high ^= high >> 4;
    crc = ((crc << 8) ^ (high << 12) ^ (high << 5) ^ high) & 0xffff;
  }
  return crc;
}

function word(value: bigint): bigint {
  return BigInt.asUintN(64, value);
}

function mix(value: bigint): bigint {
  value = word((value ^ (value >> 30n)) * 0xbf58476d1ce4e5b9n);
  value = word((value ^ (value >> 27n)) * 0x94d049bb133111ebn);
  return value ^ (value >> 31n);
}

function fnv(name: string): bigint {
  let hash = 0xcbf29ce484222325n;
  for (const byte of new TextEncoder().encode(name)) hash = word((hash ^ BigInt(byte)) * 0x100000001b3n);
  return hash;
}
