// Calls on a mock cache whose FDESCRIBE gets no reply, with mock timers.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";

import type { Redis } from "ioredis";

import { Client, StaleError, UnknownOutcomeError, type Session } from "../src/index.js";

const { description } = JSON.parse(readFileSync(new URL("../../../testdata/vectors.json", import.meta.url), "utf8")) as {
  description: unknown;
};
const options = { timeout: 20_000 };
const deadlineError = { code: "deadline_exceeded" };

interface Fixture {
  client: Client;
  /** Its description is due for a refresh. */
  session: Session;
  /** Each answers one FDESCRIBE. */
  pendingReplies: (() => void)[];
  advanceClock: (durationMs: number) => Promise<void>;
}

async function createFixture(context: TestContext): Promise<Fixture> {
  let nowMs = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => nowMs);
  const advanceClock = async (durationMs: number): Promise<void> => {
    for (const endMs = nowMs + durationMs; nowMs < endMs; context.mock.timers.tick(100)) {
      await new Promise(setImmediate);
      nowMs += 100;
    }
  };
  const pendingReplies: (() => void)[] = [];
  const callBuffer = (): Promise<string> =>
    new Promise((resolve) => pendingReplies.push(() => resolve(JSON.stringify(description))));
  const redis = { callBuffer, sendCommand: () => new Promise(() => undefined) } as unknown as Redis;
  const client = new Client(redis, { http: { urls: ["http://127.0.0.1:1"] } });
  const creation = client.createSession();
  pendingReplies.pop()!();
  const session = await creation;
  await advanceClock(2000);
  return { client, session, pendingReplies, advanceClock };
}

await test("every call ends at its deadline, and FDESCRIBE is then not repeated", options, async (context) => {
  const { client, session, pendingReplies, advanceClock } = await createFixture(context);
  await Promise.all([
    assert.rejects(session.get("price:1"), deadlineError),
    assert.rejects(session.getRange("price:{a}"), deadlineError),
    assert.rejects(client.createSession(), deadlineError),
    assert.rejects(client.resumeSession(session.encodeToken()), deadlineError),
    assert.rejects(client.resumeCookies({}, { secrets: ["a"] }), deadlineError),
    assert.rejects(session.commit({ deletes: ["price:1"] }), UnknownOutcomeError),
    advanceClock(30_100),
  ]);
  const callCount = pendingReplies.length;
  await advanceClock(10_000);
  assert.equal(pendingReplies.length, callCount);
  const creation = client.createSession();
  pendingReplies.pop()!();
  await creation;
});

await test("the wait for the description counts toward a read's deadline", options, async (context) => {
  const { session, pendingReplies, advanceClock } = await createFixture(context);
  const refusal = assert.rejects(session.get("price:1"), deadlineError);
  await advanceClock(20_000);
  pendingReplies[0]();
  await advanceClock(10_100);
  await refusal;
});

await test("a watch without a description yields a refusal, and waits until its signal", options, async (context) => {
  const { session, advanceClock } = await createFixture(context);
  const controller = new AbortController();
  const items = session.watch({ keys: ["price:1"], signal: controller.signal });
  const [first] = await Promise.all([items.next(), advanceClock(3600)]);
  assert.ok(first.value instanceof StaleError);
  const reason = new Error("the page was closed");
  const ending = assert.rejects(items.next(), reason);
  await advanceClock(70_000);
  controller.abort(reason);
  await ending;
});

await test("a late reply gets the current budget", options, async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  for (const budgetMs of [600_000, 1000]) {
    const current = structuredClone(description) as { tables: Record<string, { budget_ms?: number }> };
    const label = Buffer.alloc(41);
    label.write("f");
    label.writeUInt32LE(600_000, 25);
    const sendCommand = (): Promise<Buffer[]> => {
      [nowMs, current.tables.stock.budget_ms] = [nowMs + 6000, budgetMs];
      return Promise.resolve([Buffer.from("old"), label]);
    };
    const redis = { callBuffer: () => Promise.resolve(JSON.stringify(current)), sendCommand } as unknown as Redis;
    const [result] = await (await new Client(redis).createSession()).getMany(["stock:a"]);
    assert.equal(result instanceof StaleError, budgetMs === 1000);
  }
});

await test("a late reply is refused if its view has another definition", options, async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  for (const definition of ["first", "second"]) {
    const current = structuredClone(description) as { tables: Record<string, { definition?: string }> };
    current.tables.stock.definition = "first";
    const label = Buffer.alloc(41);
    label.write("f");
    label.writeUInt32LE(600_000, 25);
    const sendCommand = (): Promise<Buffer[]> => {
      [nowMs, current.tables.stock.definition] = [nowMs + 6000, definition];
      return Promise.resolve([Buffer.from("old"), label]);
    };
    const redis = { callBuffer: () => Promise.resolve(JSON.stringify(current)), sendCommand } as unknown as Redis;
    const [result] = await (await new Client(redis).createSession()).getMany(["stock:a"]);
    assert.equal(result instanceof StaleError, definition === "second");
  }
});

await test("a late reply repeats an FDESCRIBE that is late too", options, async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const label = Buffer.alloc(41);
  label.write("f");
  label.writeUInt32LE(600_000, 25);
  const current = structuredClone(description) as { tables: Record<string, { budget_ms?: number }> };
  current.tables.stock.budget_ms = 600_000;
  const describeDelaysMs = [0, 8000, 0];
  const callBuffer = (): Promise<string> => {
    nowMs += describeDelaysMs.shift() ?? 0;
    return Promise.resolve(JSON.stringify(current));
  };
  const sendCommand = (): Promise<Buffer[]> => {
    nowMs += 4500;
    return Promise.resolve([Buffer.from("old"), label]);
  };
  const session = await new Client({ callBuffer, sendCommand } as unknown as Redis).createSession();
  assert.equal(String((await session.get("stock:a")).value), "old");
});
