import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { keyId } from "../src/index.js";

test("keys get the ids that all clients agree on", () => {
  const file = readFileSync(new URL("../../../key-ids.json", import.meta.url), "utf8");
  for (const [space, key, id] of JSON.parse(file)) assert.equal(keyId(space, key), BigInt(id));
});

test("a number is a key only if it cannot have been rounded", () => {
  assert.equal(keyId("post", 42), keyId("post", "42"));
  assert.equal(keyId("post", 113000000000000001n), keyId("post", "113000000000000001"));
  assert.throws(() => keyId("post", 2 ** 53), TypeError);
});

test("half of a surrogate pair is no key", () => {
  assert.throws(() => keyId("tag", "🌿".slice(0, 1)), TypeError);
});
