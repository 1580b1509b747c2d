// Against a cluster of its own, made by `liana init`, which has TLS and passwords.

import { equal, ok, rejects } from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, test } from "node:test";
import { type ClientOptions, NoAuth, NoPermission, WrongPassword, query } from "../src/index.js";
import { LIANA_ADDR, LIANA_BIN, connect } from "./cluster.js";

const port = Number(LIANA_ADDR.split(":")[1]) + 1000;
const cwd = mkdtempSync(`${tmpdir()}/liana-`);
const init = `init --survive nothing --follower a=127.0.0.1:${port} --leader a=127.0.0.1:${port + 2}`;
const advice = execFileSync(LIANA_BIN, init.split(" "), { cwd, encoding: "utf8" });
const nodes = [...advice.matchAll(/^liana (serve .*?) +#/gm)].map(([, flags = ""]) =>
  spawn(LIANA_BIN, flags.split(" "), { cwd, stdio: "ignore" }),
);
const ended = nodes.map((node) => once(node, "exit"));
after(async () => {
  nodes.forEach((node) => node.kill());
  await Promise.all(ended);
  rmSync(cwd, { recursive: true });
});
execFileSync(LIANA_BIN, ["bootstrap"], { cwd, timeout: 120_000 });

const passwordOf = (user: string) => new RegExp(`^  ${user} +(\\w+)$`, "m").exec(advice)?.[1];
const tls = { ca: readFileSync(`${cwd}/cluster.keys/ca.pem`) };
const session = (options: ClientOptions) => connect({ tls, ...options }, `127.0.0.1:${port}`).session();

test("passwords, roles and certificates are all checked", async () => {
  const writer = session({ username: "write", password: passwordOf("write"), retryForMs: 60_000 });
  await writer.putObject(1, "post", "secret");
  const reader = session({ password: passwordOf("read") });
  equal(String((await reader.get(query.obj(1), { fresh: true }))?.data), "secret");

  await rejects(reader.deleteObject(1), NoPermission);
  const block = reader.block();
  block.deleteObject(1);
  await rejects(block.commit(), NoPermission);
  await rejects(session({}).get(query.obj(1)), NoAuth);
  await rejects(session({ username: "write", password: "guess" }).deleteObject(1), WrongPassword);
  const distrustful = session({ tls: {}, password: passwordOf("read"), retryForMs: 0 });
  await rejects(distrustful.get(query.obj(1)), { code: "UNAVAILABLE", message: /certificate/ });
});

test("TLS goes on to a name's second address", async (context) => {
  const addresses = ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 }));
  context.mock.method(dns, "lookup", (_name: string, _options: object, done: Function) =>
    setImmediate(() => done(null, addresses)),
  );
  const client = connect({ tls, password: passwordOf("write") }, `localhost:${port}`);
  ok((await client.session().putObject(3, "post", "second")).created);
});

/** Takes one step, and waits until both nodes have loaded its files. */
function rotateAuthority(step: string) {
  const env = { ...process.env, LIANA_CA: "cluster.keys/ca.pem", LIANA_PASSWORD: passwordOf("read") };
  const status = ["status", "--keys", "--connect", `127.0.0.1:${port}`];
  const loaded = () =>
    /^all 2 +(Liana .*\S) +\d+ +\d+ +\w+$/m.exec(
      spawnSync(LIANA_BIN, status, { cwd, env, encoding: "utf8" }).stdout,
    )?.[1];
  const before = loaded();
  execFileSync(LIANA_BIN, ["keys", "ca", step], { cwd });
  nodes.forEach((node) => node.kill("SIGHUP"));
  const deadline = Date.now() + 60_000;
  while ([undefined, before].includes(loaded())) ok(Date.now() < deadline);
}

test("a bundle of two authorities works through a rotation", async () => {
  rotateAuthority("add");
  const options = { tls: { ca: readFileSync(`${cwd}/cluster.keys/ca.pem`) }, password: passwordOf("write") };
  const lasting = session(options);
  await lasting.putObject(2, "post", "add");
  for (const step of ["switch", "retire"]) {
    rotateAuthority(step);
    await lasting.putObject(2, "post", step);
    equal(String((await session(options).get(query.obj(2), { fresh: true }))?.data), step);
  }
});

test("an old revocation list lets a new authority pass, and a broken one is an error", async () => {
  const old = readFileSync(`${cwd}/cluster.keys/ca.crl`);
  const read = (crl: Buffer, retryForMs: number) => {
    const ca = readFileSync(`${cwd}/cluster.keys/ca.pem`);
    return session({ tls: { ca, crl }, password: passwordOf("read"), retryForMs }).get(query.obj(2));
  };
  for (const step of ["add", "switch", "retire"]) {
    rotateAuthority(step);
    ok(await read(old, 10_000));
  }
  for (const length of [0, 100]) await rejects(read(old.subarray(0, length), 0), { message: /CRL/ });
});

test("a revoked follower gets no password, also while there are two authorities", async () => {
  const read = (retryForMs: number) => {
    const [ca, crl] = ["pem", "crl"].map((type) => readFileSync(`${cwd}/cluster.keys/ca.${type}`));
    return session({ tls: { ca, crl }, password: passwordOf("read"), retryForMs }).get(query.obj(2));
  };
  rotateAuthority("add");
  await read(60_000);
  rotateAuthority("switch");
  await read(60_000);
  execFileSync(LIANA_BIN, ["keys", "revoke", "a-follower-1"], { cwd });
  await rejects(read(0), { code: "UNAVAILABLE", message: /revoked/ });
});

test("a client that has only the authority's file refuses a revoked follower, and no other", async () => {
  const read = (retryForMs: number) => {
    const ca = readFileSync(`${cwd}/cluster.keys/ca.pem`);
    return session({ tls: { ca }, password: passwordOf("read"), retryForMs }).get(query.obj(2));
  };
  execFileSync(LIANA_BIN, ["keys", "revoke", "a-follower-1"], { cwd });
  await rejects(read(0), { code: "UNAVAILABLE", message: /revoked/ });
  execFileSync(LIANA_BIN, ["keys", "node", "a-follower-1"], { cwd });
  nodes.forEach((node) => node.kill("SIGHUP"));
  await read(60_000);
});

test("a carried list needs neither a right clock nor a list for every authority", async () => {
  const text = readFileSync(`${cwd}/cluster.keys/ca.pem`, "utf8");
  const lists = text.match(/Revocation list: \w+/g) ?? [];
  equal(lists.length, 2);
  const from2049 = text.replaceAll(/170d3\d3\d/g, "170d3439");
  for (const ca of [from2049, ...lists.map((list) => text.replace(list, ""))]) {
    ok(await session({ tls: { ca }, password: passwordOf("read") }).get(query.obj(2)));
  }
});
