// The text of a position in every shard's feed. clients/README.md gives the form, which all clients share.

import { InvalidCommand } from "./errors.js";
import { crc16 } from "./routing.js";

/**
 * An entry's id: its version, and its number among the shard's changes of that version. Its stamp names the primary
 * that made the change, since a later change may get the id of a lost one.
 */
export type Position = { readonly version: bigint; readonly sequence: bigint; readonly stamp?: bigint };

const POSITION = /^([0-9a-z]{1,13})(?:-([0-9a-z]{1,13}))?(?:-([0-9a-z]{1,7}))?$/;

/** Joins the results of `encodePosition`. */
export function encodeCursor(positions: readonly string[], clusterId: string): string {
  const body = positions.join(".");
  // The CRC takes one byte from each character.
  return `${body}_${crc16(Buffer.from(clusterId).toString("latin1") + body).toString(36)}`;
}

export function encodePosition(position: Position): string {
  const isBare = position.sequence === 0n && position.stamp === undefined;
  return isBare ? position.version.toString(36) : spell(position, 36);
}

/** Gives `VERSION-SEQ` or `VERSION-SEQ-STAMP`. */
export function spell({ version, sequence, stamp }: Position, radix: number): string {
  const id = `${version.toString(radix)}-${sequence.toString(radix)}`;
  return stamp === undefined ? id : `${id}-${stamp.toString(radix)}`;
}

export function positionOf([version = 0n, sequence = 0n, stamp]: bigint[]): Position {
  return stamp === undefined ? { version, sequence } : { version, sequence, stamp };
}

export function decodeCursor(cursor: string, clusterId: string, shards: number): Position[] {
  const parts = cursor.slice(0, cursor.lastIndexOf("_")).split(".");
  const isWellFormed = parts.length === shards && parts.every((part) => POSITION.test(part));
  if (!isWellFormed || encodeCursor(parts, clusterId) !== cursor)
    throw new InvalidCommand("the cursor is garbled, or is another cluster's");
  return parts.map((part) => positionOf(part.split("-").map(fromBase36)));
}

function fromBase36(digits: string): bigint {
  return [...digits].reduce((number, digit) => number * 36n + BigInt(parseInt(digit, 36)), 0n);
}
