import assert from "node:assert/strict";
import { test } from "node:test";

import { checkText } from "../src/connection.js";
import { decodeKey } from "../src/pages.js";

void test("a key that is not UTF-8 is distinct, and is refused as an argument", () => {
  const keys = ["ff", "fe", "efbfbd", "c3a9ff"].map((hex) => decodeKey(Buffer.from(`613a${hex}`, "hex")));
  assert.deepEqual(keys, ["a:\udcff", "a:\udcfe", "a:\ufffd", "a:\udcc3\udca9\udcff"]);
  assert.throws(() => checkText("key", keys[0]), /lone surrogate/);
});
