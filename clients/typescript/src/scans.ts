// Scans of all the objects or links of a type.

import type { Calls } from "./calls.js";
import { Deadline, type Limits } from "./deadline.js";
import { type Reply, text } from "./wire.js";

/** The last page's cursor. A scan that is resumed from it has no pages. */
export const SCAN_END = "end";

/** The limits apply to each page. */
export interface ScanOptions extends Limits {
  /** The cursor of the last page that has been dealt with. Without one, the scan starts. */
  cursor?: string | null;
  /** The most items in a page: 1,000 by default. */
  pageSize?: number;
  /** The scans with `part` from 0 to `parts` - 1 divide the items among them. */
  part?: number;
  parts?: number;
}

/** A page may be empty. Its cursor resumes the scan after it, and is `SCAN_END` on the last page. */
export interface ScanPage<T> {
  items: T[];
  cursor: string;
}

export interface ScannedObject {
  id: bigint;
  version: bigint;
  data: Buffer;
}

export interface ScannedLink {
  id1: bigint;
  id2: bigint;
  time: bigint;
  data: Buffer;
}

export function scanObjects(calls: Calls, type: string, options: ScanOptions) {
  return scan(calls, "OBJ.SCAN", type, options, ([id, version, data]): ScannedObject => ({
    id: BigInt(id),
    version: BigInt(version),
    data,
  }));
}

export function scanLinks(calls: Calls, type: string, options: ScanOptions) {
  return scan(calls, "LINK.SCAN", type, options, ([id1, id2, time, data]): ScannedLink => ({
    id1: BigInt(id1),
    id2: BigInt(id2),
    time: BigInt(time),
    data,
  }));
}

async function* scan<T>(
  calls: Calls,
  command: string,
  type: string,
  options: ScanOptions,
  item: (fields: Reply) => T,
): AsyncGenerator<ScanPage<T>> {
  const { pageSize = 1000, part = 0, parts = 1 } = options;
  for (let cursor = options.cursor || "0"; cursor !== SCAN_END;) {
    const words = [command, type, cursor, "COUNT", pageSize, "PART", part, parts].map(String);
    // A page may cross regions, so it must not hold up the connection for reads.
    const reply: Reply = await Deadline.run(options, (deadline) =>
      calls.ask(BigInt(part), "write", words, { deadline }),
    );
    cursor = text(reply[0]) ?? SCAN_END;
    yield { items: reply[1].map(item), cursor };
  }
}
