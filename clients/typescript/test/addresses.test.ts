import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../src/index.js";

test("a URL is refused without quoting its password", () => {
  const isDiscreet = (error: unknown) => error instanceof TypeError && !error.message.includes("sekrit");
  for (const path of ["/0", ""]) {
    assert.throws(() => new Client(`redis://admin:sekrit@127.0.0.1:1${path}`), isDiscreet);
  }
});
