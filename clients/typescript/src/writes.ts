// The write commands, spelled once for sessions, blocks and batches.

import { randomInt } from "node:crypto";
import type { Limits } from "./deadline.js";
import {
  type Added,
  type Changed,
  type Cleared,
  type Data,
  type Incremented,
  type Int,
  type Put,
  exact,
} from "./values.js";
import { type Word, bytes, intOption, option } from "./wire.js";

export interface Write extends Limits {
  /** Each write makes up its own ONCE key. Pass one to make a retry of your own safe too. */
  once?: string;
}

export interface ObjectWrite extends Write {
  /** Fail with `Conflict` unless the object is at this version. An absent object is at 0. */
  ifVersion?: Int;
}

export interface Placement extends Write {
  /** The region that orders the id's writes: by default, the client's own. */
  home?: string;
  /** Puts the new id on the same shard as this id. */
  near?: Int;
}

export interface Expiring {
  /** Purges the object once this many milliseconds have passed. */
  ttlMs?: Int;
}

export interface NewLink extends Write {
  time?: Int;
  data?: Data;
  /** Leaves a link that exists as it is. */
  ifAbsent?: boolean;
  /** Then deletes up to 16 of the list's last links, until it has this many. The type must have no inverse. */
  keep?: number;
  /** Fails with `Conflict` if the link is new, and the list has this many already. */
  limit?: Int;
}

export type WriteResult = Added | Put | Changed | Cleared | Incremented | bigint;

/** A write that has not been sent. `id` only chooses the follower. */
export interface PendingWrite<T = WriteResult> {
  readonly id: bigint;
  readonly words: Word[];
  readonly once?: string;
  readonly decode: Decode<T>;
}

type Decode<T> = (result: bigint, version: bigint) => T;

/** A session sends each write, and gives its result. A block or a batch only collects it. */
type Returns<T> = { sends: Promise<T>; collects: void };

export abstract class Writes<Mode extends "sends" | "collects"> {
  /** `make` throws if the input is bad. */
  protected abstract submit<T extends WriteResult>(
    limits: Limits,
    make: () => PendingWrite<T>,
  ): Returns<T>[Mode];

  /** Creates an object with a new id, homed in this region or in `home`, or on the shard of `near`. */
  addObject(type: string, data: Data, placement: Placement & Expiring = {}): Returns<Added>[Mode] {
    return this.submit(placement, () =>
      placed(["OBJ.ADD", type, bytes(data), ...ttl(placement)], placement, (id, version) => ({
        id,
        version,
      })),
    );
  }

  /** Gives an id as `addObject` would, but with no object yet, so that a block can name it. */
  newId(placement: Placement = {}): Returns<bigint>[Mode] {
    return this.submit(placement, () => placed(["OBJ.NEWID"], placement, (id) => id));
  }

  /** Creates or replaces the object with your id. */
  putObject(id: Int, type: string, data: Data, options: ObjectWrite & Expiring = {}): Returns<Put>[Mode] {
    return this.submit(options, () =>
      write("OBJ.PUT", id, [type, bytes(data), ...ttl(options)], options, put),
    );
  }

  /** Replaces an existing object's data. */
  updateObject(id: Int, data: Data, options: ObjectWrite = {}): Returns<Changed>[Mode] {
    return this.submit(options, () => write("OBJ.UPDATE", id, [bytes(data)], options, changed));
  }

  /** Applies a JSON merge patch (RFC 7396) to an existing object's JSON. */
  mergeObject(id: Int, patch: Data, options: ObjectWrite = {}): Returns<Changed>[Mode] {
    return this.submit(options, () => write("OBJ.MERGE", id, [bytes(patch)], options, changed));
  }

  /** Deletes an object, and leaves its links. */
  deleteObject(id: Int, options: ObjectWrite = {}): Returns<Changed>[Mode] {
    return this.submit(options, () => write("OBJ.DEL", id, [], options, changed));
  }

  /** Adds a link, or replaces its time and data. The time defaults to now, in Unix milliseconds. */
  addLink(id1: Int, type: string, id2: Int, options: NewLink = {}): Returns<Put>[Mode] {
    const { time, data = "", ifAbsent, keep, limit, once } = options;
    return this.submit(options, () => {
      const rest = [type, exact(id2), ...intOption("TIME", time), "DATA", bytes(data)];
      rest.push(...intOption("KEEP", keep), ...intOption("LIMIT", limit), ...(ifAbsent ? ["NX"] : []));
      return write("LINK.ADD", id1, rest, { once }, put);
    });
  }

  /** Adds to a link's time, which starts at 0 and never goes below it. The type must have no inverse. */
  incrementLink(
    id1: Int,
    type: string,
    id2: Int,
    delta: Int = 1,
    options: Write = {},
  ): Returns<Incremented>[Mode] {
    return this.submit(options, () =>
      write("LINK.INCR", id1, [type, exact(id2), exact(delta)], options, incremented),
    );
  }

  deleteLink(id1: Int, type: string, id2: Int, options: Write = {}): Returns<Changed>[Mode] {
    return this.submit(options, () => write("LINK.DEL", id1, [type, exact(id2)], options, changed));
  }

  /** Moves a link to another of id1's lists, in one step. */
  retypeLink(id1: Int, type: string, id2: Int, newType: string, options: Write = {}): Returns<Changed>[Mode] {
    return this.submit(options, () =>
      write("LINK.RETYPE", id1, [type, exact(id2), newType], options, changed),
    );
  }

  /** Deletes all of a list's links, and their inverses, in the background. Not for blocks. */
  clearLinks(id1: Int, type: string, options: Write = {}): Returns<Cleared>[Mode] {
    return this.submit(options, () => write("LINK.CLEAR", id1, [type], options, cleared));
  }

  /** Makes these links the whole list, in one step. The type must have no inverse. Not for blocks. */
  replaceLinks(
    id1: Int,
    type: string,
    links: readonly { id2: Int; time: Int; data?: Data }[],
    options: Write = {},
  ): Returns<Cleared>[Mode] {
    const words = () => links.flatMap(({ id2, time, data = "" }) => [exact(id2), exact(time), bytes(data)]);
    return this.submit(options, () =>
      write("LINK.REPLACE", id1, [type, String(links.length), ...words()], options, cleared),
    );
  }

  /** Deletes an object at once, and clears all of its lists in the background. Not for blocks. */
  purgeObject(id: Int, options: Write = {}): Returns<Changed>[Mode] {
    return this.submit(options, () => write("OBJ.PURGE", id, [], options, changed));
  }
}

const ttl = ({ ttlMs }: Expiring): Word[] => intOption("TTL", ttlMs);
const put: Decode<Put> = (result, version) => ({ created: result === 1n, version });
const changed: Decode<Changed> = (result, version) => ({ found: result === 1n, version });
const cleared: Decode<Cleared> = (result, version) => ({ count: Number(result), version });
const incremented: Decode<Incremented> = (time, version) => ({ time, version });

export function check(command: string, id: Int, rest: Word[]): PendingWrite<Changed> {
  return write(command, id, rest, {}, changed);
}

function write<T>(
  command: string,
  subject: Int,
  rest: Word[],
  { ifVersion, once }: ObjectWrite,
  decode: Decode<T>,
): PendingWrite<T> {
  const id = exact(subject);
  return { id, words: [command, id, ...rest, ...intOption("IFVERSION", ifVersion)], once, decode };
}

function placed<T>(start: Word[], { home, near, once }: Placement, decode: Decode<T>): PendingWrite<T> {
  const words = [...start, ...option("HOME", home), ...intOption("NEAR", near)];
  return { id: exact(near ?? randomInt(2 ** 47)), words, once, decode };
}
