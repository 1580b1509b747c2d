// The newest version that the client has returned of each item, so that it never returns an older one.
//
// Followers differ only in items that were written a moment ago, so the lowest versions are forgotten first. An
// absent object has no version to compare. One connection never goes back, though. So "absent" is accepted after a
// version only from the connection that returned that version, and the same holds for a version after "absent".

import type { Origin } from "./connection.js";

export const KEPT = 16_384;
/** A discarded read is retried this many times at the follower that was ahead, and after that with FRESH. */
export const RETRIES_BEFORE_FRESH = 2;

type Version = number | bigint;
/** The newest version, whether the object was absent after that, and where that was first seen. */
export type Known = {
  readonly version: Version;
  readonly isAbsent: boolean;
  readonly origin: Origin;
  /** The last version that another connection returned. Concurrent reads on this one may arrive out of order, so
   * they are compared only with that version. */
  readonly inherited: Version;
};

export class Versions {
  #known = new Map<string, Known>();
  /** The highest version that has been forgotten. No lower one is worth recording. */
  #forgotten: Version = 0;

  known(item: string): Known | undefined {
    return this.#known.get(item);
  }

  /** Records an answer. If it may be older than an earlier answer, returns that answer's origin. */
  admit(item: string, version: Version | undefined, origin: Origin): Origin | undefined {
    const known = this.#known.get(item);
    if (known && version === (known.isAbsent ? undefined : known.version)) return undefined;
    if (known && version !== undefined && version <= known.version)
      return origin === known.origin && version >= known.inherited ? undefined : known.origin;
    if (known && known.isAbsent !== (version === undefined) && origin !== known.origin) return known.origin;
    return this.#record(item, version, origin);
  }

  /** Like `admit`, but for a FRESH read, which overrules what was known when it was sent. */
  admitFresh(item: string, version: Version | undefined, origin: Origin, before?: Known): Origin | undefined {
    const known = this.#known.get(item);
    if (!known || known === before) return this.#record(item, version, origin);
    if (version === undefined) return known.isAbsent ? undefined : known.origin;
    return version > known.version ? this.#record(item, version, origin) : undefined;
  }

  #record(item: string, answered: Version | undefined, origin: Origin): undefined {
    const known = this.#known.get(item);
    const version = answered ?? known?.version ?? 0;
    if (!known && version <= this.#forgotten) return;
    const inherited = !known
      ? 0
      : origin === known.origin
        ? known.inherited
        : BigInt(known.version) + BigInt(known.isAbsent);
    this.#known.set(item, { version, isAbsent: answered === undefined, origin, inherited });
    if (this.#known.size <= 2 * KEPT) return;
    const versions = [...this.#known.values()].map((it) => it.version);
    this.#forgotten = versions.sort((one, other) => (one < other ? -1 : Number(one > other)))[KEPT]!;
    this.#known = new Map([...this.#known].filter(([, it]) => it.version > this.#forgotten));
  }
}
