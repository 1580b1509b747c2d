// Splits a large batch of reads into READs, keeping the queries of one list or object together.

import type { Query } from "./query.js";
import type { Reply } from "./wire.js";

/** The most queries that one READ takes. */
export const MAX_ITEMS = 1000;

/** Divides the queries at these indexes among READs. One item's queries stay together, unless they are too many. */
export function split(queries: readonly Query<unknown>[], indexes: readonly number[]): number[][] {
  const byItem = new Map<string, number[]>();
  for (const place of indexes) {
    const { item } = queries[place]!;
    if (!byItem.has(item)) byItem.set(item, []);
    byItem.get(item)!.push(place);
  }
  const reads: number[][] = [];
  for (const group of byItem.values()) {
    for (let start = 0; start < group.length; start += MAX_ITEMS) {
      const piece = group.slice(start, start + MAX_ITEMS);
      const last = reads.at(-1);
      if (last && last.length + piece.length <= MAX_ITEMS) last.push(...piece);
      else reads.push(piece);
    }
  }
  return reads;
}

/** The indexes of all queries of the items whose replies differ in version. */
export function tornPlaces(queries: readonly Query<unknown>[], replies: readonly Reply[]): number[] {
  const versions = new Map<string, unknown>();
  const torn = new Set<string>();
  queries.forEach(({ item }, place) => {
    const version = replies[place]?.[1] === null ? undefined : replies[place]?.[0];
    if (versions.has(item) && versions.get(item) !== version) torn.add(item);
    versions.set(item, version);
  });
  return queries.flatMap(({ item }, place) => (torn.has(item) ? [place] : []));
}
