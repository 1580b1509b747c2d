import assert from "node:assert/strict";
import { test } from "node:test";

import { Router } from "../src/routing.js";

test("ids go where the protocol's examples say", () => {
  const all = ["1", "2", "3"];
  const router = new Router(all.map((address) => ({ name: `oregon-follower-${address}`, address })));
  const owners = [1n, 5n, 1000n, 2n ** 63n - 1n].map((id) => router.choose(id, all));
  assert.deepEqual(owners, ["2", "3", "1", "2"]);
  assert.equal(router.choose(1n, ["1", "3"]), "1");
  const followers = all.map((address) => ({ name: address, address, slots: address === "2" ? [9842] : [] }));
  assert.equal(new Router(followers).choose(1n, all), "2");
});
