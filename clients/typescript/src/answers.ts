// Decodes the answers to reads.

import type { Count, GraphObject, Link, Links, Recent } from "./values.js";
import type { Reply } from "./wire.js";

export function decodeObject(reply: Reply, id: bigint): GraphObject | null {
  return reply?.[1] ? { id, version: BigInt(reply[0]), type: String(reply[1]), data: reply[2] } : null;
}

// These run for every link, and destructuring or spreading costs several times as much as indexing.

export function decodeCount(reply: Reply): Count {
  return { version: BigInt(reply[0]), count: Number(reply[1]) };
}

export function decodeRecent(reply: Reply): Recent {
  return { version: BigInt(reply[0]), count: Number(reply[1]), newer: Number(reply[2]) };
}

export function decodeLinks(reply: Reply): Links {
  return { version: BigInt(reply[0]), count: Number(reply[1]), links: reply[2].map(decodeLink) };
}

function decodeLink(fields: Reply): Link {
  return { id2: BigInt(fields[0]), time: BigInt(fields[1]), data: fields[2] };
}
