// The test vectors that the three clients share. internal/testing/vectors describes their fields.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import type { Redis } from "ioredis";

import { Client, StaleError, type Session } from "../src/index.js";

const errorNames = { conflict: "ConflictError", invalid: "InvalidError", foreign: "ForeignSessionError" };
const firstClockSample = 'UNKNOWN {"error":"expired","cause":"expired","attempt_refused":true,"cache_time":"a1:0"}';

type Floors = Record<string, string>;
type Vector<Fields> = Fields & { name: string; error?: keyof typeof errorNames };
type Decisions = Partial<Record<"retries" | "renews_expiry" | "may_commit", boolean>>;

interface Label {
  status: string;
  age_ms: number;
  ttl_ms: number;
}

const vectors = JSON.parse(readFileSync(new URL("../../../testdata/vectors.json", import.meta.url), "utf8")) as {
  description: unknown;
  commits: Vector<Decisions & { json_reply: string; floor?: string }>[];
  tokens: Vector<{ token: string; floors: Floors; encoded: string }>[];
  cookies: Vector<{ received: string[]; secrets: string[]; floors: Floors; set: string[] }>[];
  pages: Vector<{ prefix: string; packed: string; rows: unknown[]; next_cursor: string | null }>[];
  ages: Vector<{ reply: Label; max_stale_ms: number; round_trip_ms: number; expected: Label }>[];
};

/** Returns a Client of a fake cache, on which getReply answers FCOMMIT and FMGET. */
function createClient(getReply?: (commandArguments: string[]) => Promise<unknown>, description = vectors.description): Client {
  const callBuffer = (name: string, commandArguments: string[]): unknown =>
    name === "FDESCRIBE" ? Promise.resolve(JSON.stringify(description)) : getReply?.(commandArguments);
  return new Client({ stream: {}, status: "ready", callBuffer, sendCommand: getReply } as unknown as Redis);
}

function assertFloors(session: Session, expected: Floors): void {
  for (const [path, floor] of Object.entries(expected)) assert.equal(String(session.getFloor(path)), floor, path);
}

// An unknown outcome is reported only at the commit's timeout, so the vectors run concurrently.
await test("commits", { concurrency: true }, async (context) => {
  const runVector = async (vector: (typeof vectors.commits)[number]): Promise<void> => {
    const replies = [firstClockSample, vector.json_reply, "ERR the final refusal"];
    const expiries: string[] = [];
    const client = createClient(([, expiry]) => Promise.reject(new Error(replies[expiries.push(expiry) - 1])));
    const session = await client.createSession();
    const name = vector.may_commit ? "UnknownOutcomeError" : errorNames[vector.error ?? "invalid"];
    await assert.rejects(session.commit({ ifVersions: { "price:a b": 1 }, deletes: ["order:1"] }), { name });
    assert.equal(expiries.length === replies.length, vector.retries ?? false);
    assert.equal(expiries.at(-1)?.startsWith("b7:"), vector.renews_expiry ?? false);
    assertFloors(session, { prices: vector.floor ?? "0" });
  };
  await Promise.all(vectors.commits.map((vector) => context.test(vector.name, () => runVector(vector))));
});

for (const vector of vectors.tokens) {
  await test(`token: ${vector.name}`, async () => {
    const resumed = createClient().resumeSession(vector.token);
    if (vector.error) return assert.rejects(resumed, { name: errorNames[vector.error] });
    assertFloors(await resumed, vector.floors);
    assert.equal((await resumed).encodeToken(), vector.encoded);
  });
}

for (const vector of vectors.cookies) {
  await test(`cookie: ${vector.name}`, async () => {
    const cookies = Object.fromEntries(vector.received.map((cookie) => cookie.split("=") as [string, string]));
    const session = await createClient().resumeCookies(cookies, { secrets: vector.secrets });
    assertFloors(session, vector.floors);
    assert.deepEqual(session.listCookieHeaders().map((header) => header.split(";")[0]), vector.set);
  });
}

for (const { name, reply, max_stale_ms: maxStaleMs, round_trip_ms: roundTripMs, expected } of vectors.ages) {
  await test(`age: ${name}`, async (context) => {
    let now = 0;
    for (const clock of [Date, performance]) context.mock.method(clock, "now", () => now);
    const session = await createClient(() => {
      now += roundTripMs;
      const label = Buffer.alloc(41, reply.status);
      [1, 1, reply.age_ms, reply.ttl_ms, maxStaleMs]
        .forEach((field, i) => label.writeBigUInt64LE(BigInt(field), 1 + 8 * i));
      return Promise.resolve([Buffer.from("1"), label]);
    }).createSession();
    const [result] = await session.getMany(["stock:a"]);
    if (result instanceof StaleError) {
      assert.deepEqual(["refused", result.code], [expected.status, "budget_exceeded"]);
    } else {
      const status = result.isDegraded ? "degraded" : "fresh";
      assert.deepEqual({ status, age_ms: result.ageMs, ttl_ms: result.ttlMs }, expected);
    }
  });
}

type ClockReply = Record<"sent_at_ms" | "received_at_ms" | "clock_id" | "clock_ms" | "age_ms", number> & { is_fresh: boolean };
const freezeVectors = JSON.parse(readFileSync(new URL("../../../testdata/freeze_vectors.json", import.meta.url), "utf8")) as {
  budget_ms: number;
  freezes: Vector<{ replies: ClockReply[] }>[];
};

for (const { name, replies } of freezeVectors.freezes) {
  await test(`freeze: ${name}`, async (context) => {
    let [now, reply] = [0, replies[0]];
    for (const clock of [Date, performance]) context.mock.method(clock, "now", () => now);
    const client = createClient((command) => {
      assert.match(String((command as unknown as { toWritable(): unknown }).toWritable()), /WITHCLOCK/);
      now = reply.received_at_ms;
      const label = Buffer.alloc(41 + 16, "f");
      [1, 1, reply.age_ms, freezeVectors.budget_ms - reply.age_ms, 0, reply.clock_id, reply.clock_ms]
        .forEach((field, i) => label.writeBigUInt64LE(BigInt(field), 1 + 8 * i));
      return Promise.resolve([Buffer.from("1"), label]);
    }, { ...(vectors.description as object), accepts_with_clock: true });
    for (reply of replies) {
      now = reply.sent_at_ms;
      const [result] = await (await client.createSession()).getMany(["price:a"]);
      assert.equal(!(result instanceof StaleError), reply.is_fresh, JSON.stringify(reply));
    }
  });
}

for (const { name, prefix, packed, rows, next_cursor: nextCursor } of vectors.pages) {
  await test(`page: ${name}`, async () => {
    const label = Buffer.alloc(41, "f");
    [1n, 9n, 0n, 60_000n, 0n].forEach((field, i) => label.writeBigUInt64LE(field, 1 + 8 * i));
    const session = await createClient(() => Promise.resolve([Buffer.from(packed, "hex"), label])).createSession();
    const page = await session.getRange(prefix);
    const actual = page.rows
      .map(({ key, value, version }) => ({ key, value: String(value), version: String(version) }));
    assert.deepEqual([actual, page.nextCursor, page.asOf, session.getFloor("order_status")], [rows, nextCursor, 9, 9]);
  });
}

await test("a shed page is refused", async () => {
  const reply = [Buffer.from("refused"), Buffer.from("overloaded"), null, 0, 0, 0];
  const session = await createClient(() => Promise.resolve(reply)).createSession();
  await assert.rejects(session.getRange("order:{a}"), { code: "overloaded" });
});

await test("a shed read refuses each key", async () => {
  const result = [Buffer.from("refused"), Buffer.from("overloaded"), 0, 0, 0, 0];
  const session = await createClient(() => Promise.resolve([result, result])).createSession();
  const results = await session.getMany(["stock:a", "price:a"]);
  assert.deepEqual(results.map((refusal) => (refusal as StaleError).code), ["overloaded", "overloaded"]);
});

await test("indexes from 2^53 are exact", async () => {
  const [label, index] = [Buffer.alloc(41, "f"), 2n ** 53n + 1n];
  [index, index, 0n, 60_000n, 0n].forEach((field, i) => label.writeBigUInt64LE(field, 1 + 8 * i));
  const session = await createClient(() => Promise.resolve([null, label])).createSession();
  const { version, asOf } = await session.get("price:a");
  assert.deepEqual([version, asOf, session.getFloor("prices")], [index, index, index]);
});
