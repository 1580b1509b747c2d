// Makes the calls that libraries.py sends, with the TypeScript client.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, each, query } from "../../../clients/typescript/dist/src/index.js";

const { LIANA_CA, LIANA_PASSWORD } = process.env;
const client = new Client(process.argv[2], LIANA_CA ? { password: LIANA_PASSWORD, tls: { ca: readFileSync(LIANA_CA) } } : {});

const queryOf = ([kind, id, type, a, b, c]) =>
  ({
    OBJ: () => query.obj(id),
    COUNT: () => query.count(id, type),
    RANGE: () => query.newest(id, type, Number(b), { offset: Number(a) }),
    TIMERANGE: () => query.between(id, type, Number(c), { high: a, low: b }),
    PAGE: () => query.page(id, type, Number(c), { time: a, id2: b }),
  })[kind]();

function answerOf(value) {
  if (value?.type) return [value.version, value.type, value.data];
  const links = value?.links ? [value.links.map((link) => [link.id2, link.time, link.data])] : [];
  return value && [value.version, value.count, ...links];
}

const submit = (writer, { op, id, type, id2, to, data, time, ifv: ifVersion, home, near, once }) =>
  ({
    add: () => writer.addObject(type, data, { home, near, once }),
    put: () => writer.putObject(id, type, data, { ifVersion, once }),
    update: () => writer.updateObject(id, data, { ifVersion, once }),
    merge: () => writer.mergeObject(id, data, { ifVersion, once }),
    del: () => writer.deleteObject(id, { ifVersion, once }),
    link: () => writer.addLink(id, type, id2, { time, data, once }),
    unlink: () => writer.deleteLink(id, type, id2, { once }),
    retype: () => writer.retypeLink(id, type, id2, to, { once }),
  })[op]();

const outcomeOf = (value) =>
  value instanceof Error
    ? { e: `${value.code || value.name} ${value.message}`, once: value.once }
    : [BigInt(value.id ?? value.created ?? value.found), value.version];

async function answer(call) {
  const session = client.session(call.token);
  if (call.call === "read") {
    const maxAgeMs = call.max_age === null ? undefined : Number(call.max_age);
    return [(await session.read(call.items.map(queryOf), { fresh: call.fresh, maxAgeMs })).map(answerOf), null];
  }
  if (call.call === "plan") {
    const source = queryOf(call.source);
    const [page, ...steps] = await session.plan([source, each(source).obj(), each(source).count(call.type)]);
    return [[answerOf(page), ...steps.map((step) => [...step].map(([id, it]) => [id, answerOf(it)]))], null];
  }
  if (call.call === "changes") {
    const [feed, changes] = [await client.changes(call.cursor ?? undefined, { start: "beginning", pageSize: 100 }), []];
    for await (const c of feed) {
      if (changes.push([c.op, c.id, c.type, c.version, c.id2, c.time, c.data]) === Number(call.count)) return [changes, feed.cursor];
    }
  }
  let values;
  if (call.call === "each") {
    values = await Promise.all(call.ws.map((w) => submit(session, w).catch((error) => error)));
  } else {
    const collector = call.call === "block" ? session.block() : session.batch();
    call.ws.forEach((w) => submit(collector, w));
    values = await (call.call === "block" ? collector.commit({ once: call.once }) : collector.send());
  }
  return [values.map(outcomeOf), session.token];
}

/** JSON.stringify refuses a bigint. */
function json(value) {
  if (Array.isArray(value)) return `[${value.map(json)}]`;
  return typeof value === "bigint" ? String(value) : JSON.stringify(Buffer.isBuffer(value) ? String(value) : (value ?? null));
}

for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line);
  answer(call)
    .catch((error) => [outcomeOf(error), null])
    .then((reply) => console.log(json([call.n, ...reply])));
}
process.exit();
