// The text of a position in every shard's feed. clients/README.md gives the form, which all clients share.

import { InvalidCommand } from "./errors.js";
import { crc16 } from "./routing.js";

/** An entry's id: its version, and its number among the shard's changes of that version. */
export type Position = { readonly version: bigint; readonly sequence: bigint };

const POSITION = /^([0-9a-z]{1,13})(?:-([0-9a-z]{1,13}))?$/;

/** Joins the results of `encodePosition`. */
export function encodeCursor(positions: readonly string[], clusterId: string): string {
  const body = positions.join(".");
  // The CRC takes one byte from each character.
  return `${body}_${crc16(Buffer.from(clusterId).toString("latin1") + body).toString(36)}`;
}

export function encodePosition({ version, sequence }: Position): string {
  return sequence > 0n ? `${version.toString(36)}-${sequence.toString(36)}` : version.toString(36);
}

export function decodeCursor(cursor: string, clusterId: string, shards: number): Position[] {
  const parts = cursor.slice(0, cursor.lastIndexOf("_")).split(".");
  const isWellFormed = parts.length === shards && parts.every((part) => POSITION.test(part));
  if (!isWellFormed || encodeCursor(parts, clusterId) !== cursor)
    throw new InvalidCommand("the cursor is garbled, or is another cluster's");
  return parts.map((part) => {
    const [version = "", sequence = "0"] = part.split("-");
    return { version: fromBase36(version), sequence: fromBase36(sequence) };
  });
}

function fromBase36(digits: string): bigint {
  return [...digits].reduce((number, digit) => number * 36n + BigInt(parseInt(digit, 36)), 0n);
}
