// What the table of versions has had to forget, summed up by slot, so that no item can go back.
//
// A slot's items lie on one shard, whose versions rise in one order. So a read that demands the slot's highest forgotten
// version, with UPTO, is safe on any connection. So is any read on a connection that has shown all of those items
// itself, and such reads can share a command with those of other slots.

import type { Origin } from "./connection.js";
import type { Version } from "./versions.js";

export class Floors {
  /** Each slot's floor, and the one connection that has shown its items, until there is a second. */
  readonly #slots = new Map<number, { floor: Version; only?: Origin }>();
  /** The same for all slots together. */
  #highest: Version = 0;
  #only?: Origin;

  get isEmpty(): boolean {
    return this.#slots.size === 0;
  }

  note(slot: number, version: Version, origin: Origin): void {
    this.#only = this.isEmpty || this.#only === origin ? origin : undefined;
    if (version > this.#highest) this.#highest = version;
    const { floor, only } = this.#slots.get(slot) ?? { floor: 0, only: origin };
    this.#slots.set(slot, {
      floor: version > floor ? version : floor,
      only: only === origin ? only : undefined,
    });
  }

  /** The version that a read of the slot must give as UPTO, or 0. */
  demand(slot: number): Version {
    const entry = this.#slots.get(slot);
    return !entry || entry.only ? 0 : entry.floor;
  }

  /** The same for a read that may touch any slot. */
  get demandOfAll(): Version {
    return this.#only ? 0 : this.#highest;
  }

  areAllMet(upTo: Version, origin: Origin): boolean {
    return upTo >= this.#highest || this.#only === origin;
  }

  /** `reached` is the answer's version, or its UPTO if that is higher. A refusal raises the demand. */
  admit(slot: number, reached: Version, origin: Origin): boolean {
    const entry = this.#slots.get(slot);
    if (!entry || reached >= entry.floor || entry.only === origin) return true;
    entry.only = this.#only = undefined;
    return false;
  }
}
