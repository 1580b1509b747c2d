// The Redis protocol, version 3, as far as Liana uses it.
//
// ioredis passes on only the pushes of publish and subscribe, so it cannot take tickets.

import { InvalidCommand } from "./errors.js";
import type { Reply, Word } from "./wire.js";

const [CR, MINUS, ZERO] = [13, 45, 48];
/** Most links have no data. */
const EMPTY = Buffer.alloc(0);
/** A number holds this many digits exactly. */
const SAFE_DIGITS = 15;
/** Enough for a word's framing, and for the digits of a number. */
const WORD_OVERHEAD = 32;

/** At least as many bytes as the words take when they are encoded. */
export function sizeOf(words: readonly Word[]): number {
  let size = 0;
  for (const word of words)
    size += WORD_OVERHEAD + (typeof word === "string" || Buffer.isBuffer(word) ? Buffer.byteLength(word) : 0);
  return size;
}

/** Text, unless some word is binary. */
export function encode(words: readonly Word[]): string | Buffer {
  let text = `*${words.length}\r\n`;
  let pieces: Buffer[] | undefined;
  for (const word of words) {
    if (typeof word === "string") {
      text += `$${Buffer.byteLength(word)}\r\n${word}\r\n`;
    } else if (typeof word === "bigint") {
      const digits = word.toString();
      text += `$${digits.length}\r\n${digits}\r\n`;
    } else if (Buffer.isBuffer(word)) {
      (pieces ??= []).push(Buffer.from(`${text}$${word.length}\r\n`), word);
      text = "\r\n";
    } else {
      throw new InvalidCommand(`${String(word)} is not a string, a bigint or bytes`);
    }
  }
  return pieces ? Buffer.concat([...pieces, Buffer.from(text)]) : text;
}

type OpenArray = { items: Reply[]; length: number; isPush: boolean };

/** Integers become numbers, or bigints if they are long. An error becomes an `Error` with the whole line. */
export class Parser {
  /** The bytes of an unfinished line or string, and how many it needs before it is worth another look. */
  #held: Buffer[] = [];
  #missing = 0;
  readonly #open: OpenArray[] = [];

  constructor(private readonly deliver: (reply: Reply, isPush: boolean) => void) {}

  feed(chunk: Buffer): void {
    this.#held.push(chunk);
    if ((this.#missing -= chunk.length) > 0) return;
    const bytes = this.#held.length === 1 ? chunk : Buffer.concat(this.#held);
    let at = 0;
    for (let next; at < bytes.length && (next = this.#take(bytes, at)) > at;) at = next;
    this.#held = at < bytes.length ? [bytes.subarray(at)] : [];
  }

  /** Takes one value or one array's header. Returns where it ends, or `start` if it is not all there. */
  #take(bytes: Buffer, start: number): number {
    let end = start + 1;
    while (end < bytes.length && bytes[end] !== CR) end++;
    const next = end + 2;
    if (next > bytes.length) return start;
    const kind = String.fromCharCode(bytes[start]!);
    if (kind === ":") {
      const isLong = end - start - 1 > SAFE_DIGITS;
      this.#add(isLong ? longInteger(bytes, start + 1, end) : integer(bytes, start + 1, end));
    } else if (kind === "$") {
      const length = integer(bytes, start + 1, end);
      if (length < 0) return (this.#add(null), next);
      if ((this.#missing = next + length + 2 - bytes.length) > 0) return start;
      this.#add(length === 0 ? EMPTY : bytes.subarray(next, next + length));
      return next + length + 2;
    } else if (kind === "*" || kind === ">" || kind === "%") {
      const length = integer(bytes, start + 1, end) * (kind === "%" ? 2 : 1);
      if (length > 0) this.#open.push({ items: [], length, isPush: kind === ">" });
      else this.#add(length < 0 ? null : []);
    } else if (kind === "_") {
      this.#add(null);
    } else if (kind === "+") {
      this.#add(bytes.subarray(start + 1, end));
    } else if (kind === "-") {
      this.#add(new Error(bytes.toString("utf8", start + 1, end)));
    } else {
      throw new Error("the server does not answer as Liana does");
    }
    return next;
  }

  #add(value: Reply): void {
    let isPush = false;
    for (let array; (array = this.#open[this.#open.length - 1]); this.#open.pop()) {
      if (array.items.push(value) < array.length) return;
      value = array.items;
      isPush = array.isPush;
    }
    this.deliver(value, isPush);
  }
}

function integer(bytes: Buffer, start: number, end: number): number {
  if (bytes[start] === MINUS) return -integer(bytes, start + 1, end);
  let value = 0;
  for (let at = start; at < end; at++) value = value * 10 + bytes[at]! - ZERO;
  return value;
}

/** Liana's long integers are never negative. */
function longInteger(bytes: Buffer, start: number, end: number): bigint {
  return BigInt(integer(bytes, start, end - 9)) * 1_000_000_000n + BigInt(integer(bytes, end - 9, end));
}
