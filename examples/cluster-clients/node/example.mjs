// Liana through ioredis's cluster client: `node example.mjs HOST PORT`.
//
// It adds a post and a like, and then prints the data of each id that it is given on standard input. For a
// cluster with keys, set LIANA_CA and LIANA_PASSWORD.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Cluster, Command } from "ioredis";

const [host, port] = process.argv.slice(2);
const { LIANA_CA: authority, LIANA_PASSWORD: password } = process.env;
const security = authority ? { tls: { ca: readFileSync(authority) }, password } : {};

const liana = new Cluster([{ host, port }], { redisOptions: { stringNumbers: true, ...security } });
let token = ""; // Keep one for each user, in a cookie.

// ioredis knows the keys of Redis's own commands only, and sends any other command to a random node.
class Routed extends Command {
  getKeys() {
    return [this.args[this.name === "READ" ? 1 : 0]];
  }
}
const send = (name, ...args) => liana.sendCommand(new Routed(name, args, { replyEncoding: "utf8" }));
const read = (...command) => send(...command, "SESSION", token);

async function write(...command) {
  const [result, _version, newToken] = await send(...command, "SESSION", token, "ONCE", randomUUID());
  token = newToken;
  return result;
}

await send("LINK.DEFINE", "likes", "INVERSE", "liked_by");
const post = await write("OBJ.ADD", "post", "Hello");
await write("LINK.ADD", "9007199254740993", "likes", post);
const [_version, _count, links] = await read("LINK.RANGE", post, "liked_by", 0, 10);
console.log("liked by", links[0][0]);

for await (const id of createInterface({ input: process.stdin })) {
  console.log(await read("OBJ.GET", id).then((found) => found?.[2] ?? "nil", (error) => `error: ${error}`));
}
liana.disconnect();
