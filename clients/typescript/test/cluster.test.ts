// TestClientLibraries in test/e2e runs these against a cluster whose replicas lag.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { SpanKind, SpanStatusCode } from "@opentelemetry/api";
import { BasicTracerProvider, InMemorySpanExporter, SimpleSpanProcessor } from "@opentelemetry/sdk-trace-base";
import { createClient } from "@redis/client";
import { Cluster, Redis } from "ioredis";
import { createClient as createEarlierClient } from "redis-client-6.3";

import { Client, ConflictError, ForeignSessionError, FreshpathError, InvalidError, StaleError } from "../src/index.js";
import { decodeToken, encodeToken } from "../src/token.js";

const { FRESHPATH_TEST_ADDRESS: address = "", FRESHPATH_TEST_SESSION: goToken = "", FRESHPATH_CA_FILE: caFile } = process.env;
assert.ok(address, "FRESHPATH_TEST_ADDRESS is not set");
const seed = { host: address.split(":")[0], port: Number(address.split(":")[1]) };
const redisOptions = caFile ? { tls: { ca: readFileSync(caFile) }, password: process.env.FRESHPATH_TOKEN } : {};
const connectors = {
  standalone: () => new Redis({ ...seed, ...redisOptions }),
  cluster: () => new Cluster([seed], { redisOptions }),
};

/** Repeats a read that a busy machine refuses. */
async function retryWhileStale<Value>(read: () => Promise<Value>): Promise<Value> {
  for (const deadline = Date.now() + 60_000; ; ) {
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof StaleError) || Date.now() > deadline) throw error;
    }
  }
}

/** Runs replace for each call of the command name on any node of redis. send makes the original call. */
function replaceCalls(context: TestContext, redis: Redis | Cluster, name: string, replace: (send: () => Promise<unknown>, node: Redis | Cluster) => Promise<unknown>): void {
  for (const node of [redis, ...("nodes" in redis ? redis.nodes() : [])]) {
    const callBuffer = node.callBuffer.bind(node) as (name: string, commandArguments: unknown[]) => Promise<unknown>;
    context.mock.method(node, "callBuffer", (calledName: string, commandArguments: unknown[]) => {
      const send = () => callBuffer(calledName, commandArguments);
      return calledName === name ? replace(send, node) : send();
    });
  }
}

for (const [mode, connectRedis] of Object.entries(connectors)) {
  const setUp = async (context: TestContext) => {
    const redis = connectRedis();
    context.after(() => redis.disconnect());
    const client = new Client(redis);
    const [price, stock, card] = ["price", "stock", "card"].map((table) => `${table}:${context.name} 7`);
    const session = await client.createSession();
    const interceptReplies = (name: string, intercept: (reply: unknown) => void): void => {
      replaceCalls(context, redis, name, async (send) => {
        const reply = await send();
        intercept(reply);
        return reply;
      });
    };
    return { redis, client, session, price, stock, card, interceptReplies };
  };

  await test(`${mode}: reads have spans`, async (context) => {
    const { redis, price, stock } = await setUp(context);
    const exporter = new InMemorySpanExporter();
    const tracer = new BasicTracerProvider({ spanProcessors: [new SimpleSpanProcessor(exporter)] }).getTracer("shop");
    const session = await new Client(redis, { tracer }).createSession();
    const getLastSpan = () => exporter.getFinishedSpans().slice(-1)[0];
    await session.getMany([price, stock, price]);
    assert.deepEqual([getLastSpan().name, getLastSpan().kind], ["freshpath read", SpanKind.CLIENT]);
    assert.deepEqual(getLastSpan().attributes["freshpath.paths"], ["prices", "stock_levels"]);
    assert.equal(getLastSpan().attributes["freshpath.key_count"], 3);
    const { ageMs } = await retryWhileStale(() => session.get(price));
    const spanAgeMs = getLastSpan().attributes["freshpath.age_ms"] as number;
    assert.ok(spanAgeMs > 0 && spanAgeMs <= ageMs);
    assert.equal(getLastSpan().attributes["freshpath.status"], "fresh");
    assert.equal(getLastSpan().status.code, SpanStatusCode.UNSET);

    const refusal: unknown = await session.getRange("price:{a}:", { budgetMs: 1 }).catch((error: unknown) => error);
    assert.ok(refusal instanceof StaleError);
    const { name, attributes, status } = getLastSpan();
    assert.deepEqual([name, attributes["freshpath.status"]], ["freshpath range", "refused"]);
    assert.equal(attributes["freshpath.refusal_code"], refusal.code);
    assert.equal(status.code, SpanStatusCode.ERROR);

    context.mock.method(exporter, "export", () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 200));
    assert.ok((await retryWhileStale(() => session.get(price))).ageMs >= 200, "the age includes the end of the span");
  });

  await test(`${mode}: pages follow the session and their cursor`, async (context) => {
    const { client, session } = await setUp(context);
    const prefix = `price:{${context.name}}:`;
    const version = await session.commit({ sets: { [prefix + "a"]: "1", [prefix + "b"]: "2" } });
    const first = await retryWhileStale(() => session.getRange(prefix, { limit: 1, reverse: true }));
    assert.deepEqual(first.rows, [{ key: prefix + "b", value: Buffer.from("2"), version }]);
    const other = await client.createSession();
    const last = await retryWhileStale(() => other.getRange(prefix, { cursor: first.nextCursor, reverse: true }));
    assert.deepEqual([last.rows.map(({ key }) => key), last.nextCursor], [[prefix + "a"], null]);
    await assert.rejects(other.getRange(prefix, { cursor: first.nextCursor }), InvalidError);
  });

  await test(`${mode}: overlapping responses keep every floor`, async (context) => {
    const { client } = await setUp(context);
    const jar = new Map([["freshpath_session.0", "3.altered"], ["other", "kept"]]);
    const resumeJar = (...secrets: string[]) => client.resumeCookies(Object.fromEntries(jar), { secrets });
    let sessions = [await resumeJar("a", "b"), await resumeJar("b", "a")];
    sessions[0].raiseFloor("prices", 42);
    sessions[1].raiseFloor("order_status", 7);
    for (const expectedCount of [3, 2]) {
      for (const [name, value] of sessions.flatMap((session) => session.listCookieHeaders()).map((header) => header.split(/[=;]/))) {
        if (value) jar.set(name, value);
        else jar.delete(name);
      }
      assert.equal(jar.size, expectedCount);
      sessions = [await resumeJar("a", "b")];
      assert.deepEqual([sessions[0].getFloor("prices"), sessions[0].getFloor("order_status")], [42, 7]);
    }
    assert.equal((await resumeJar("c")).getFloor("prices"), 0);
  });

  await test(`${mode}: a response expires a bounded number of cookies`, async (context) => {
    const { client } = await setUp(context);
    const cookies = Object.fromEntries(Array.from({ length: 80 }, (_, i) => [`freshpath_session.${i}`, "3."]));
    assert.equal((await client.resumeCookies(cookies, { secrets: ["a"] })).listCookieHeaders().length, 16);
  });

  await test(`${mode}: cookie of the Go client`, async (context) => {
    const { client } = await setUp(context);
    const [name, value] = String(process.env.FRESHPATH_TEST_COOKIE).split("=");
    const session = await client.resumeCookies({ [name]: value }, { secrets: ["secret"] });
    assert.deepEqual([session.getFloor("prices"), session.getFloor("order_status"), session.listCookieHeaders()], [300, 0, []]);
  });

  await test(`${mode}: a floor follows its table to another path`, async (context) => {
    const { client, session } = await setUp(context);
    const { clusterId } = decodeToken(session.encodeToken());
    for (const floors of [{ renamed: 7n }, { order_status: 7n, "#1": 1n }]) {
      const resumed = await client.resumeSession(encodeToken({ clusterId, floors: new Map(Object.entries(floors) as [string, bigint][]) }));
      assert.equal(resumed.getFloor("prices"), 7);
    }
  });

  for (const name of ["FCOMMIT", "FMGET"]) {
    await test(`${mode}: the floor of ${name} follows a table that moves during it`, async (context) => {
      const { redis, session, stock } = await setUp(context);
      await session.commit({ deletes: [stock] });
      const moving = await new Client(redis).createSession();
      let hasMoved = false;
      for (const node of [redis, ...("nodes" in redis ? redis.nodes() : [])]) {
        const sendCommand = node.sendCommand.bind(node) as (...callArguments: unknown[]) => Promise<unknown>;
        const moveTableBeforeReply = async (command: { name: string }, ...others: unknown[]) => {
          const reply = await sendCommand(command, ...others);
          if (command.name === "FDESCRIBE" && hasMoved) (reply as Buffer).write(String(reply).replace('"paths_version":0', '"paths_version":7'));
          // A key of an unknown table makes another call of the session fetch the description.
          while (command.name === name && !decodeToken(moving.encodeToken()).floors.has("#7")) {
            hasMoved = true;
            await assert.rejects(moving.get("unknown:a"), InvalidError);
          }
          return reply;
        };
        context.mock.method(node, "sendCommand", (command: { name: string }, ...others: unknown[]) => {
          const reply = moveTableBeforeReply(command, ...others);
          // A Cluster discards the promise of its node, so an error reply would be an unhandled rejection.
          reply.catch(() => undefined);
          return reply;
        });
      }
      const index = name === "FCOMMIT" ? await moving.commit({ sets: { [stock]: "1" } }) : (await retryWhileStale(() => moving.get(stock))).asOf;
      assert.equal(moving.getFloor("order_status"), index);
    });
  }

  await test(`${mode}: a raised floor applies to a table that has just moved`, async (context) => {
    const { redis, price } = await setUp(context);
    // In the outdated description, the table price has yet to join the path of card.
    replaceCalls(context, redis, "FDESCRIBE", async (send) => Buffer.from(String(await send()).replace('"price":{"path":"prices"', '"price":{"path":"order_status"')));
    const session = await new Client(redis).createSession();
    await retryWhileStale(() => session.get(price));
    session.raiseFloor("prices", 2 ** 50);
    await assert.rejects(session.get(price), StaleError);
  });

  await test(`${mode}: the floor of a path is left to the cache`, async (context) => {
    const { session } = await setUp(context);
    session.raiseFloor("stock_levels", 7);
    assert.equal(decodeToken(session.encodeToken()).floors.get("_@stock_levels"), 7n);
  });

  await test(`${mode}: floor of a SQL commit`, async (context) => {
    const { session } = await setUp(context);
    for (const index of [7, "8", 9n]) {
      session.raiseFloor("stock_levels", index);
      assert.deepEqual([session.getFloor("stock_levels"), session.getFloor("prices")], [Number(index), Number(index)]);
    }
    assert.throws(() => session.raiseFloor("stock", 1), InvalidError);
    for (const index of ["", "0/16B3748", 2 ** 53, 2n ** 63n, null, undefined]) {
      assert.throws(() => session.raiseFloor("prices", index as number), RangeError);
    }
  });

  await test(`${mode}: an index from 2^53 stays exact`, async (context) => {
    const { redis, client, price } = await setUp(context);
    const [expected, options] = [2n ** 53n + 1n, { secrets: ["a"] }];
    const writer = await client.resumeCookies({}, options);
    replaceCalls(context, redis, "FCOMMIT", (send) => send().then(() => Buffer.from(String(expected))));
    const index = await writer.commit({ sets: { [price]: "1" } });
    assert.equal(index, expected);
    writer.raiseFloor("order_status", String(expected + 2n));
    const [name, value] = writer.listCookieHeaders()[0].split(/[=;]/);
    for (const session of [await client.resumeSession(writer.encodeToken()), await client.resumeCookies({ [name]: value }, options)]) {
      assert.deepEqual([session.getFloor("prices"), session.getFloor("order_status")], [expected, expected + 2n]);
    }
    await assert.rejects(writer.commit({ ifVersions: { [price]: index }, deletes: [price] }), ConflictError);
    await assert.rejects(writer.commit({ ifVersions: { [price]: 2 ** 53 }, deletes: [price] }), InvalidError);
    await assert.rejects(writer.commit({ ifVersions: new Map([[price, 1]]) as never, deletes: [price] }), /expected a plain object/);
  });

  await test(`${mode}: unmodified library`, async (context) => {
    const { redis, price } = await setUp(context);
    for (const value of "01234567") {
      assert.equal(await redis.set(price + value, value), "OK");
      assert.equal(await redis.get(price + value), value);
    }
    assert.deepEqual(await redis.multi().set(price, 1).del(price + "0").exec(), [[null, "OK"], [null, 1]]);
    await assert.rejects(redis.set(price, 1, "EX", 60), /do not expire/);
    await assert.rejects(redis.hset(price, "field", "value"), /hset/i);
  });

  await test(`${mode}: a resumed session reads its writes`, async (context) => {
    const { client, session, price, stock, card } = await setUp(context);
    const index = await session.commit({ sets: { [price]: "199", [stock]: Buffer.of(0xff) } });
    const resumed = await client.resumeSession(session.encodeToken());
    const { value, version, isDegraded } = await retryWhileStale(() => resumed.get(stock));
    assert.deepEqual([value, version, isDegraded], [Buffer.of(0xff), index, false]);
    assert.match(String((await retryWhileStale(() => resumed.get(card))).value), new RegExp(`"price_version":${index}`));
    await resumed.commit({ deletes: [price] });
    assert.equal((await retryWhileStale(() => resumed.get(price))).value, null);
  });

  await test(`${mode}: a view reflects a write despite an outdated description`, async (context) => {
    const { redis, client, stock, card, interceptReplies } = await setUp(context);
    interceptReplies("FDESCRIBE", (reply) => {
      const description = reply as Buffer;
      description.write(String(description).replace(/(?<="affected_paths":\[)[^\]]*/g, (paths) => " ".repeat(paths.length)));
    });
    const session = await new Client(redis).createSession();
    const index = await session.commit({ sets: { [stock]: "1" } });
    assert.equal(session.getFloor("prices"), 0);
    assert.ok((await retryWhileStale(() => session.get(card))).asOf >= index);
    // The cache may have had that write anyway, but it never has this one.
    const ahead = await client.resumeSession(encodeToken({ ...decodeToken(session.encodeToken()), floors: new Map([["_stock", 2n ** 50n]]) }));
    await retryWhileStale(() => ahead.get(`order:${context.name}`));
    await assert.rejects(ahead.get(card), StaleError);
  });

  await test(`${mode}: a view that is described as a table gets the write floors`, async (context) => {
    const { redis, session, card, interceptReplies } = await setUp(context);
    await retryWhileStale(() => session.get(card));
    interceptReplies("FDESCRIBE", (reply) => {
      const description = reply as Buffer;
      description.write(String(description).replace(/(?<="is_view":)true/g, "null"));
    });
    const token = encodeToken({ ...decodeToken(session.encodeToken()), floors: new Map([["_stock", 2n ** 50n]]) });
    const ahead = await new Client(redis).resumeSession(token);
    await assert.rejects(ahead.get(card), StaleError);
  });

  await test(`${mode}: a snapshot has one as-of`, async (context) => {
    const { session, stock, card } = await setUp(context);
    const keys = [stock, `order:${context.name}`, card];
    for (let round = 0; round < 3; round++) {
      const index = await session.commit({ sets: { [keys[0]]: "1" } });
      const asOfs = await retryWhileStale(async () =>
        (await session.getMany(keys, { snapshot: true })).map((result) => {
          if (result instanceof StaleError) throw result;
          return result.asOf;
        }),
      );
      assert.deepEqual(asOfs, Array(3).fill(Math.max(index, asOfs[0])));
    }
  });

  await test(`${mode}: a refusal has a code`, async (context) => {
    const { session, price } = await setUp(context);
    session.raiseFloor("prices", 2 ** 50);
    await retryWhileStale(async () => {
      const [refusal] = await session.getMany([price]);
      assert.ok(refusal instanceof StaleError);
      if (refusal.code !== "invalid_floor") throw refusal;
    });
  });

  await test(`${mode}: a conflict raises the floor`, async (context) => {
    const { client, session, price, stock } = await setUp(context);
    const index = await (await client.createSession()).commit({ sets: { [price]: "249" } });
    await assert.rejects(session.commit({ ifVersions: { [price]: 0 }, sets: { [stock]: "1" } }), { name: "ConflictError" });
    assert.ok(session.getFloor("prices") >= index);
  });

  await test(`${mode}: a lost reply commits once`, async (context) => {
    const { session, price, interceptReplies } = await setUp(context);
    const indexes: unknown[] = [];
    interceptReplies("FCOMMIT", (reply) => {
      if (indexes.push(reply) === 1) throw new Error("reset");
    });
    const index = await session.commit({ ifVersions: { [price]: 0 }, sets: { [price]: "1" } });
    assert.deepEqual(indexes, [index, index]);
  });

  await test(`${mode}: an attempt past its lifetime is refused`, async (context) => {
    const { session, price } = await setUp(context);
    let wallTime = Date.now();
    const clock = context.mock.method(Date, "now", () => (wallTime += 60_000));
    await assert.rejects(session.commit({ sets: { [price]: "1" } }), { name: "UnknownOutcomeError" });
    clock.mock.restore();
    await session.commit({ ifVersions: { [price]: 0 }, sets: { [price]: "2" } });
  });

  await test(`${mode}: an unanswered commit ends after its attempts`, async (context) => {
    const { redis, session, price } = await setUp(context);
    await session.commit({ deletes: [price] });
    const attempts: (() => Promise<unknown>)[] = [];
    let silentCount = Infinity;
    replaceCalls(context, redis, "FCOMMIT", (send) => (silentCount-- > 0 ? new Promise(() => attempts.push(send)) : send()));
    await assert.rejects(session.commit({ sets: { [price]: "1" } }), { name: "UnknownOutcomeError" });
    assert.ok(attempts.length > 0);
    for (const send of attempts) await assert.rejects(send(), /expired/);
    silentCount = 1;
    assert.ok((await session.commit({ sets: { [price]: "2" } })) > 0, "the next commit repeats a silent attempt");
  });

  await test(`${mode}: a commit survives a link that has just slowed`, async (context) => {
    const { redis, session, price } = await setUp(context);
    await session.commit({ deletes: [price] });
    let attemptCount = 0;
    replaceCalls(context, redis, "FCOMMIT", (send) => (++attemptCount > 1 ? new Promise(() => undefined) : sleep(3000).then(send)));
    for (const value of ["1", "2"]) {
      attemptCount = 0;
      assert.ok((await session.commit({ sets: { [price]: value } })) > 0);
    }
  });

  await test(`${mode}: a commit uses a clock sample that arrives after its hedge has left`, async (context) => {
    const { redis, session, price } = await setUp(context);
    let [attemptCount, sendFirstAttempt] = [0, (): void => undefined];
    replaceCalls(context, redis, "FCOMMIT", (send) => {
      if (++attemptCount === 1) return new Promise((resolve) => (sendFirstAttempt = () => resolve(send())));
      return attemptCount === 2 ? new Promise(sendFirstAttempt) : send();
    });
    assert.ok((await session.commit({ deletes: [price] })) > 0);
  });

  await test(`${mode}: the first commit repeats a silent attempt`, async (context) => {
    const { redis, session, price } = await setUp(context);
    let attemptCount = 0;
    replaceCalls(context, redis, "FCOMMIT", (send) => (++attemptCount > 1 ? send() : new Promise(() => undefined)));
    assert.ok((await session.commit({ deletes: [price] })) > 0);
  });

  await test(`${mode}: a commit after prompt failures repeats a silent attempt`, async (context) => {
    const { redis, session, price } = await setUp(context);
    await session.commit({ deletes: [price] });
    let [isFailing, attemptCount] = [true, 0];
    replaceCalls(context, redis, "FCOMMIT", (send) => {
      if (isFailing) return Promise.reject(new Error("reset"));
      return ++attemptCount > 1 ? send() : new Promise(() => undefined);
    });
    await assert.rejects(session.commit({ sets: { [price]: "1" } }), { name: "UnknownOutcomeError" });
    isFailing = false;
    assert.ok((await session.commit({ sets: { [price]: "2" } })) > 0);
  });

  await test(`${mode}: a refusal after a hidden resend is unknown, and a late repeat is refused`, async (context) => {
    const { redis, session, price } = await setUp(context);
    await session.commit({ deletes: [price] });
    let commitCount = 0;
    replaceCalls(context, redis, "FCOMMIT", async (send, node) => {
      await send();
      if (commitCount++ === 0 && node instanceof Redis) {
        node.options.retryStrategy = () => 1;
        node.stream.destroy();
        await new Promise((resolve) => node.once("ready", resolve));
      }
      throw new Error("NOPERM the table has moved");
    });
    const transaction = { sets: { [price]: "1" }, requestId: context.name };
    for (let round = 0; round < 2; round++) await assert.rejects(session.commit(transaction), { name: "UnknownOutcomeError" });
    const startedAt = Date.now();
    context.mock.method(Date, "now", () => startedAt + 95_000);
    for (const requestId of [context.name, `freshpath.${startedAt}.of-another-process`]) {
      await assert.rejects(session.commit({ ...transaction, requestId }), { name: "RepeatExpiredError" });
    }
    assert.equal(commitCount, 2);
  });

  await test(`${mode}: a failed FDESCRIBE of a commit is an unknown outcome`, async (context) => {
    const { redis, session } = await setUp(context);
    replaceCalls(context, redis, "FDESCRIBE", () => Promise.reject(new Error("Command timed out")));
    // An unknown table renews a description that is 100 ms old.
    await sleep(150);
    await assert.rejects(session.commit({ deletes: ["added:1"], requestId: "own" }), { name: "UnknownOutcomeError", requestId: "own" });
  });

  await test(`${mode}: an unanswered FDESCRIBE blocks no call`, { timeout: 60_000 }, async (context) => {
    const { redis } = await setUp(context);
    let callCount = 0;
    replaceCalls(context, redis, "FDESCRIBE", (send) => (callCount++ === 0 ? new Promise(() => {}) : send()));
    await new Client(redis).createSession();
  });

  await test(`${mode}: a late reply is not fresh, whichever max_stale_ms is described`, async (context) => {
    const { redis, price, stock } = await setUp(context);
    replaceCalls(context, redis, "FDESCRIBE", async (send) => String(await send()).replace(/(?<="max_stale_ms":)0/g, "3600000"));
    const session = await new Client(redis).createSession();
    await retryWhileStale(() => Promise.all([session.get(price), session.get(stock)]));
    const readMonotonic = performance.now.bind(performance);
    const sendCommand = redis.sendCommand.bind(redis) as (command: unknown) => Promise<unknown>;
    context.mock.method(redis, "sendCommand", async (command: { name: string }) => {
      const reply = await sendCommand(command);
      if (command.name === "FMGET") context.mock.method(performance, "now", () => readMonotonic() + 61_000);
      return reply;
    });
    const [refusal, degraded] = await session.getMany([price, stock]);
    assert.ok(refusal instanceof StaleError && !(degraded instanceof StaleError));
    assert.match(refusal.message, /expired in transit/);
    assert.deepEqual([degraded.isDegraded, degraded.ttlMs, degraded.ageMs > 61_000], [true, 0, true]);
  });

  await test(`${mode}: invalid requests`, async (context) => {
    const { session, price, card } = await setUp(context);
    await assert.rejects(session.get("constructor:a"), /InvalidError.*no known table/);
    await assert.rejects(session.commit({ sets: { [card]: "1" } }), /InvalidError.*view/);
    await assert.rejects(session.commit({ sets: { [price]: {} as string } }), /InvalidError.*type=object/);
    await assert.rejects(session.get(price + "\ud800"), /InvalidError.*lone surrogate/);
    for (const transaction of [{ deletes: [price + "\udc00"] }, { sets: { [price]: "\ud800" } }, { deletes: [price], requestId: "\ud800" }]) {
      await assert.rejects(session.commit(transaction), /InvalidError.*lone surrogate/);
    }
    await session.commit({ sets: { [price + "\u{1f6d2}"]: "\u{1f6d2}" } });
    if (caFile) await assert.rejects(session.commit({ sets: { "order:a": "1" } }), /UnauthorizedError.*no write access/);
  });

  await test(`${mode}: tokens`, async (context) => {
    const { client } = await setUp(context);
    const resumed = await client.resumeSession(goToken);
    assert.deepEqual([resumed.getFloor("prices"), resumed.encodeToken()], [1_799_000_000_000_001, goToken]);
    await assert.rejects(client.resumeSession("AQF4AA"), ForeignSessionError);
    for (let length = 1; length < goToken.length; length++) {
      await assert.rejects(client.resumeSession(goToken.slice(0, length)), InvalidError);
      await assert.rejects(client.resumeSession(goToken.slice(0, length) + "_".repeat(300)), FreshpathError);
    }
  });
}

// Releases before 6.4 store a reply that a null invalidation has overtaken.
for (const [release, create] of Object.entries({ current: createClient, earlier: createEarlierClient as unknown as typeof createClient })) {
  await test(`${release} node-redis keeps nothing in its client-side cache`, async (context) => {
    const socket = caFile ? { ...seed, tls: true as const, ca: readFileSync(caFile) } : seed;
    const redis = await create({ socket, password: redisOptions.password, RESP: 3, clientSideCache: {} }).connect();
    context.after(() => redis.destroy());
    const keys = ["a", "b", "c"].map((suffix) => `price:${release}-${suffix}`);
    for (const value of "123") {
      for (const key of keys) await redis.set(key, value);
      assert.deepEqual(await Promise.all([...keys.map((key) => redis.get(key)), redis.mGet(keys)]), [value, value, value, [value, value, value]]);
    }
  });
}

await test("cluster: a read goes to the owner of its key", async (context) => {
  const redis = connectors.cluster();
  context.after(() => redis.disconnect());
  const session = await new Client(redis).createSession();
  const spies = redis.nodes().map((node) => context.mock.method(node, "sendCommand"));
  for (let round = 0; round < 20; round++) await session.getMany(["price:a"]);
  await redis.get("price:a").catch(() => null);
  const listUsers = (name: string): boolean[] => spies.map((spy) => spy.mock.calls.some((call) => call.arguments[0].name === name));
  assert.deepEqual(listUsers("FMGET"), listUsers("get"));
});
