// Which follower to ask, by the rule in docs/protocol.md. A poor choice costs only time.

const SLOTS = 16384n;
/** Neighbouring slots have the same owner, so a hot id is spread over slots that are this far apart. */
const STRIDE = 6257;
/** An id needs one more follower for each HOT reads of it, among WINDOW for each follower. */
const HOT = 32;
const WINDOW = 64;

export class Router {
  readonly addresses: readonly string[];
  readonly #hashes: readonly bigint[];
  readonly #owners = new Map<bigint, string>();
  readonly #rankings = new Map<bigint, string[]>();
  /** Each client has its own, so that many clients spread a hot id among them. */
  readonly #lot = Math.floor(Math.random() * 2 ** 32);
  readonly #counts = new Map<bigint, number>();
  #asked = 0;
  /** How many followers each hot id needs. */
  #hot = new Map<bigint, number>();

  constructor(followers: readonly { name: string; address: string; slots?: readonly bigint[] }[]) {
    for (const { address, slots } of followers) slots?.forEach((slot) => this.#owners.set(slot, address));
    this.addresses = followers.map((follower) => follower.address);
    this.#hashes = followers.map((follower) => fnv(follower.name));
  }

  choose(id: bigint, usable: readonly string[]): string {
    const needed = this.#followersNeeded(id);
    if (needed >= this.addresses.length) return usable[this.#lot % usable.length]!;
    const slot = BigInt(crc16(String(id)) + (this.#lot % needed) * STRIDE) % SLOTS;
    return this.#ranking(slot).find((address) => usable.includes(address))!;
  }

  #ranking(slot: bigint): string[] {
    if (!this.#rankings.has(slot)) {
      const weighed = this.addresses.map((address, at) => ({
        address,
        weight: address === this.#owners.get(slot) ? 2n ** 64n : mix(this.#hashes[at]! ^ slot),
      }));
      weighed.sort((one, other) => (one.weight > other.weight ? -1 : 1));
      this.#rankings.set(
        slot,
        weighed.map((follower) => follower.address),
      );
    }
    return this.#rankings.get(slot)!;
  }

  #followersNeeded(id: bigint): number {
    this.#counts.set(id, (this.#counts.get(id) ?? 0) + 1);
    if (++this.#asked >= WINDOW * this.addresses.length) {
      const hot = [...this.#counts].filter(([, count]) => count >= HOT);
      this.#hot = new Map(hot.map(([id, count]) => [id, 1 + Math.floor(count / HOT)]));
      this.#counts.clear();
      this.#asked = 0;
    }
    return this.#hot.get(id) ?? 1;
  }
}

/** CRC-16/XMODEM, by which Redis Cluster chooses a key's slot. */
function crc16(digits: string): number {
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
