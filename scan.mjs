
import { Client, query } from "/work/h/lead/clients/typescript/dist/src/index.js";
const graph = new Client("127.0.0.1:25000");
const read = new Set();
for (let i = 0n; i < 3n; i++) read.add((await graph.session().get(query.obj(1n + i))).id);
const wrong = [];
const check = (item, names) =>
  names.forEach((name) => typeof item[name] === "bigint" || wrong.push(`${name} ${item[name]}`));
let matched = 0;
for await (const page of graph.scanObjects("post"))
  for (const it of page.items) (check(it, ["id", "version"]), (matched += read.has(it.id)));
for await (const page of graph.scanLinks("likes"))
  for (const it of page.items) check(it, ["id1", "id2", "time"]);
console.log(JSON.stringify([wrong, matched]));
graph.close();
