// The TypeScript client's driver for the scripted cases. clients/cases/README.md describes its input and output.

import { createInterface } from "node:readline";
import {
  Client,
  LianaError,
  type Session,
  TimedOut,
  UnknownOutcome,
  each,
  keyId,
  query,
} from "../src/index.js";

type Fields = Record<string, any>;

const graph = new Client(process.argv[2]);
const number = (text?: string) => (text === undefined ? undefined : Number(text));

function options(it: Fields): Fields {
  const { once, home, near, time, fresh, atomic, inverse, exists } = it;
  return {
    ...{ once, home, near, time, fresh, atomic, inverse, exists },
    ifVersion: it.if_version,
    ttlMs: it.ttl_ms,
    ifAbsent: it.if_absent,
    keep: number(it.keep),
    limit: it.limit,
    maxAgeMs: number(it.max_age_ms),
    priority: number(it.priority),
    timeoutMs: number(it.timeout_ms),
  };
}

function write(writer: any, it: Fields): unknown {
  const method = it.call.replace(/_(.)/, (_: string, letter: string) => letter.toUpperCase());
  if (method === "addLink") return writer.addLink(it.id, it.type, it.id2, { ...options(it), data: it.data });
  const given = [it.id, it.version, it.type, it.id2, it.new_type, it.delta, it.data, it.links];
  return writer[method](...given.filter((word) => word !== undefined), options(it));
}

function item({ query: kind, id, type, id2, time, high, low, limit, offset, max }: Fields) {
  if (kind === "obj") return query.obj(id);
  if (kind === "count") return query.count(id, type);
  if (kind === "newest") return query.newest(id, type, Number(limit), { offset: number(offset) });
  if (kind === "between") return query.between(id, type, Number(limit), { high, low });
  if (kind === "page") return query.page(id, type, Number(limit), { time, id2 });
  if (kind === "oldest") return query.oldest(id, type, Number(limit), { offset: number(offset) });
  if (kind === "reverse_page") return query.reversePage(id, type, Number(limit), { time, id2 });
  if (kind === "since") return query.since(id, type, time, Number(max));
  return query.link(id, type, id2);
}

function plan(steps: Fields[]) {
  const all: any[] = [];
  for (const it of steps) all.push(it.each ? step(all[it.each - 1], it) : item(it));
  return all.filter((_, at) => !steps[at]!.quiet);
}

function step(source: any, { query: kind, id, type, id2, time, high, low, limit, offset, ...part }: Fields) {
  const ids = each(source, { offset: part.skip, limit: part.take });
  if (kind === "obj") return ids.obj();
  if (kind === "count") return ids.count(type);
  if (kind === "newest") return ids.newest(type, Number(limit), { offset: number(offset) });
  if (kind === "between") return ids.between(type, Number(limit), { high, low });
  if (kind === "page") return ids.page(type, Number(limit), { time, id2 });
  if (kind === "oldest") return ids.oldest(type, Number(limit), { offset: number(offset) });
  if (kind === "reverse_page") return ids.reversePage(type, Number(limit), { time, id2 });
  if (kind === "since") return ids.since(type, time, Number(part.max));
  if (kind === "merge") return ids.merge(type, Number(limit), time && { time, id2 });
  return kind === "link" ? ids.link(type, id2) : ids.linkedFrom(id, type);
}

async function run(session: Session, it: Fields): Promise<unknown> {
  const all: unknown[] = [];
  switch (it.call) {
    case "define_link":
      return graph.defineLink(it.type, options(it));
    case "link_types":
      return graph.linkTypes(options(it));
    case "scan_objects":
    case "scan_links":
      const given = {
        cursor: it.cursor,
        pageSize: number(it.page_size),
        part: number(it.part),
        parts: number(it.parts),
      };
      const cursors = [];
      for await (const page of graph[it.call === "scan_links" ? "scanLinks" : "scanObjects"](
        it.type,
        given,
      )) {
        all.push(...page.items);
        cursors.push(page.cursor);
      }
      // The cases compare text, which would not tell a number from the bigint that every other read gives.
      if (all.some((item) => Object.values(item as object).some((field) => typeof field === "number")))
        throw new Error("a scan gave a number");
      return [all, cursors[0], cursors.at(-1)];
    case "key_id":
      return keyId(it.space, it.key);
    case "links":
      for await (const link of session.links(it.id, it.type, options(it))) all.push(link);
      return all;
    case "read":
      return session.read(it.queries.map(item), options(it));
    case "plan":
      return (await session.plan(plan(it.steps), options(it))).map((it) =>
        it instanceof Map ? [...it] : it,
      );
    case "cursor":
      return (await graph.changes(null, options(it))).cursor;
    case "changes":
      for await (const { op, id, type, version } of await graph.changes(it.cursor))
        if (all.push([op, id, type, version]) >= it.count) break;
      return all;
    case "transaction":
    case "block":
    case "batch":
      const collector = session[it.call as "transaction" | "block" | "batch"]();
      for (const fields of it.writes) write(collector, fields);
      const results = await ("commit" in collector
        ? collector.commit(options(it))
        : collector.send(options(it)));
      return results.map(result);
  }
  return result(await write(session, it));
}

function result(value: unknown): unknown {
  return typeof value === "bigint" ? [value, 0] : value;
}

function plain(value: unknown): unknown {
  if (value instanceof LianaError)
    return {
      error: value instanceof TimedOut ? "TIMEOUT" : value.code,
      once: value instanceof UnknownOutcome ? value.once : null,
    };
  if (value instanceof Map) return Object.fromEntries(value);
  if (typeof value === "bigint" || Buffer.isBuffer(value)) return String(value);
  return value instanceof Object ? Object.values(value).map(plain) : (value ?? null);
}

for await (const line of createInterface(process.stdin)) {
  const call = JSON.parse(line);
  const session = graph.session(call.token);
  const reply = await run(session, call).then(
    (value) => ({ value: plain(value), token: session.token }),
    (error) => (error instanceof LianaError ? plain(error) : Promise.reject(error)),
  );
  console.log(JSON.stringify(reply));
}
graph.close();
