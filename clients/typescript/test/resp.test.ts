import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { Parser, encode } from "../src/resp.js";

test("replies and pushes come out the same wherever their bytes are cut", () => {
  const bytes = Buffer.from(
    "*4\r\n:7\r\n_\r\n*2\r\n:9223372036854775807\r\n$4\r\na\r\nb\r\n*0\r\n>2\r\n+ticket\r\n-ERR no\r\n$0\r\n\r\n",
  );
  for (let size = 1; size <= bytes.length; size++) {
    const heard: unknown[] = [];
    const parser = new Parser((reply, isPush) => heard.push([reply, isPush]));
    for (let at = 0; at < bytes.length; at += size) parser.feed(bytes.subarray(at, at + size));
    deepEqual(heard, [
      [[7, null, [2n ** 63n - 1n, Buffer.from("a\r\nb")], []], false],
      [[Buffer.from("ticket"), new Error("ERR no")], true],
      [Buffer.alloc(0), false],
    ]);
  }
});

test("a word's length is counted in bytes", () => {
  const expected = Buffer.from("*3\r\n$2\r\n\xc3\xa9\r\n$1\r\n\xff\r\n$2\r\n12\r\n", "latin1");
  deepEqual(encode(["é", Buffer.of(255), 12n]), expected);
});
