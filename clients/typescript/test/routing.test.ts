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

test("substitutes and warm ids stay in the owner's cell, and a celebrity does not", () => {
  const all = Array.from({ length: 12 }, (_, number) => String(number));
  // The id 1 is in the slot 9842.
  const followers = all.map((address) => ({ name: address, address, slots: address === "7" ? [9842] : [] }));
  const router = () => new Router(followers, [all.slice(0, 4), all.slice(4, 8), all.slice(8)]);
  assert.match(router().choose(1n, all.slice(0, 7)), /^[456]$/);
  assert.equal(router().choose(1n, ["0"]), "0");
  const settled = (oneIn: number) => {
    const client = router();
    for (let step = 0; step < 800; step++) client.choose(step % oneIn ? BigInt(step) : 1n, all);
    client.findHotIds();
    return client.choose(1n, all);
  };
  const chosen = (oneIn: number) => new Set(Array.from({ length: 80 }, () => settled(oneIn)));
  assert.deepEqual(chosen(10), new Set(["7", "4", "5"]));
  assert.ok(chosen(1).size > 8);
});

test("a lent slot goes to the follower that would have it if the lender were down", () => {
  const all = ["1", "2", "3"];
  const follower = (address: string, lent: number) => ({
    name: `oregon-follower-${address}`,
    address,
    ...(address === "2" && { slots: [9842], lent }),
  });
  // The slot of id 1 is in the last of the four parts.
  const choose = (lent: number) => new Router(all.map((it) => follower(it, lent))).choose(1n, all);
  assert.deepEqual([choose(3), choose(4)], ["2", "1"]);
});
