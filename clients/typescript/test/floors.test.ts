import assert from "node:assert/strict";
import { test } from "node:test";

import type { Redis } from "ioredis";

import { Client } from "../src/index.js";

const epochStart = 1_800_000_000_000_000;

/** Returns a cache whose second FDESCRIBE fails, and which lists the epoch's gap from call number listingCall. */
function createCache(keptIndex: number, listingCall = 4): Redis {
  let describeCount = 0;
  const callBuffer = (name: string): Promise<unknown> => {
    if (name === "FCOMMIT") return Promise.resolve(epochStart);
    if (++describeCount === 2) return Promise.reject(new Error("NOAUTH revoked"));
    return Promise.resolve(JSON.stringify({
      cluster_id: "a", max_drift: 0, floor_names: { paths_version: 1, codes: {} },
      tables: { price: { path: "prices", affected_paths: ["prices"] } },
      epoch_limit: String(describeCount < listingCall ? epochStart : epochStart + 1),
      epoch_gaps: describeCount < listingCall ? [] : [[String(keptIndex), String(epochStart)]],
    }));
  };
  return { callBuffer } as unknown as Redis;
}

void test("a commit does not hide a lost floor", async () => {
  for (const [keptIndex, expectedFloor] of [[9, 2n ** 63n - 1n], [10, epochStart]] as const) {
    const session = await new Client(createCache(keptIndex)).createSession();
    session.raiseFloor("prices", 10);
    assert.equal(await session.commit({ deletes: ["price:1"] }), epochStart);
    assert.equal(session.getFloor("prices"), expectedFloor);
  }
});

void test("only a distant floor counts as lost after the timeout", async () => {
  await Promise.all(([[10, 2n ** 63n - 1n], [epochStart - 1e8, epochStart]] as const).map(async ([floor, expectedFloor]) => {
    const session = await new Client(createCache(0, Infinity)).createSession();
    session.raiseFloor("prices", floor);
    assert.equal(await session.commit({ deletes: ["price:1"] }), epochStart);
    assert.equal(session.getFloor("prices"), expectedFloor);
  }));
});
