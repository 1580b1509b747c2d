// Builds the arguments of commands, and decodes their replies.

import { InvalidCommand } from "./errors.js";
import { type Data, type Int, type Node, exact } from "./values.js";

export type Word = string | bigint | Buffer;
/** Nested arrays of integers (numbers, or bigints if they are long), buffers and nulls. The layout depends on the command. */
export type Reply = any;

/** An option, or nothing if it has no value. */
export function option(name: string, value: Word | undefined): Word[] {
  return value === undefined ? [] : [name, value];
}

export function intOption(name: string, value: Int | undefined): Word[] {
  return value === undefined ? [] : [name, exact(value)];
}

export function bytes(data: Data): Word {
  if (typeof data === "string") return data;
  if (!(data instanceof Uint8Array))
    throw new InvalidCommand("data must be a string or bytes; try JSON.stringify");
  return Buffer.from(data);
}

export function text(reply: Buffer | null): string | null {
  return reply && reply.toString();
}

/** Finds a field in the reply to INFO. */
export function infoField(info: Reply, name: string): string {
  return new RegExp(`^${name}:(.*)$`, "m").exec(String(info))?.[1] ?? "";
}

export function decodeNodes(reply: Reply): Node[] {
  return reply.map(([name, role, region, address, http]: Reply) => ({
    name: String(name),
    role: String(role),
    region: String(region),
    address: text(address),
    http: String(http),
  }));
}
