/** The ids of keys that are not ids themselves, such as UUIDs. */

import { createHash } from "node:crypto";

import type { Int } from "./values.js";

/**
 * The id that `liana import` and `liana follow` give to a key in the id space with this name.
 * A string counts exactly as it is, so a UUID must be in lower case, with hyphens.
 */
export function keyId(space: string, key: string | Int): bigint {
  if (typeof key !== "string" && typeof key !== "bigint" && !Number.isSafeInteger(key)) {
    throw new TypeError(`a key must be a string, a bigint or a safe integer, not ${key}`);
  }
  // UTF-8 would turn every lone surrogate into the same character.
  if (/\p{Surrogate}/u.test(`${key}`)) throw new TypeError("a key must be well-formed Unicode");
  const digest = createHash("sha256").update(`${space}:${key}`).digest();
  return (1n << 62n) | (digest.readBigUInt64BE() >> 2n);
}
