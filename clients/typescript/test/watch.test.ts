// TestClientLibraries in test/e2e runs these against a cluster.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { connect, createServer, type AddressInfo, type Server, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Redis } from "ioredis";

import { Client, ForeignSessionError, InvalidError, StaleError, type Session, type State } from "../src/index.js";
import { Watch } from "../src/watch.js";
import { Watermark, type ClockReading, type WatermarkFields } from "../src/watermarks.js";

const {
  FRESHPATH_TEST_ADDRESS: address = "", FRESHPATH_TEST_URLS: urlList = "",
  FRESHPATH_CA_FILE: caFile, FRESHPATH_TOKEN: token,
} = process.env;
const tls = caFile ? { ca: readFileSync(caFile) } : undefined;
const cacheUrls = urlList.split(",");

interface ClockFields {
  clock_id: string;
  clock_ms: number;
  sent_at_ms: number;
}

const { watermarks, streams } = JSON.parse(
  readFileSync(new URL("../../../testdata/watch_vectors.json", import.meta.url), "utf8"),
) as {
  watermarks: {
    name: string; earlier?: ClockFields; stream: ClockFields; probe?: ClockFields; watermark: WatermarkFields;
    received_at_ms: number; now_ms: number; expected: unknown;
  }[];
  streams: { name: string; url_count: number; max_drift: number; watermark: object; expected_stream_count: number }[];
};

for (const vector of watermarks) {
  await test(`watermark: ${vector.name}`, () => {
    let nowMs = vector.received_at_ms;
    const readClock = (fields: ClockFields): ClockReading =>
      ({ clockId: fields.clock_id, clockMs: fields.clock_ms, measureMs: () => nowMs - fields.sent_at_ms });
    const readings = [vector.earlier, vector.stream, vector.probe].flatMap((fields) => fields ? readClock(fields) : []);
    const watermark = new Watermark(vector.watermark, readClock(vector.stream), readings, 0.004);
    nowMs = vector.now_ms;
    const label = watermark.measureLabel();
    const status = label?.isDegraded ? "degraded" : "fresh";
    assert.deepEqual(
      label ? { status, age_ms: label.ageMs, ttl_ms: label.ttlMs } : { status: "refused" }, vector.expected,
    );
  });
}

// Each request reaches another clock, and each stream repeats the watermark.
for (const vector of streams) {
  await test(`stream: ${vector.name}`, { timeout: 20_000 }, async (context) => {
    let streamCount = 0;
    const server = createHttpServer((request, response) => {
      const arrivedAt = performance.now();
      response.setHeader("Freshpath-Clock-Id", arrivedAt).setHeader("Freshpath-Clock-Ms", 0).flushHeaders();
      if (request.url === "/v1/watch/clock") return void response.end();
      const timer = setInterval(() => {
        const fields = { ...vector.watermark, held_ms: Math.floor(performance.now() - arrivedAt) };
        response.write(`event: watermark\ndata: ${JSON.stringify(fields)}\n\n`);
      }, 100);
      response.on("close", () => clearInterval(timer));
      if (++streamCount === vector.expected_stream_count) server.emit("finished");
    }).listen(0, "127.0.0.1");
    const stopped = new AbortController();
    context.after(() => (stopped.abort(), server.close().closeAllConnections()));
    await once(server, "listening");
    const urls = Array<string>(vector.url_count).fill(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    const items = new Watch({ urls }, "", "key=a", 0, vector.max_drift).iterateItems(() => undefined, stopped.signal);
    items.next().catch(() => undefined);
    await once(server, "finished");
  });
}

function createWatch(server: Server): Watch {
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return new Watch({ urls: [url] }, "original", "key=a", 0, 0.004);
}

await test("a cache of another cluster ends the watch", { timeout: 20_000 }, async (context) => {
  const hashes = ["unknown", createHash("sha256").update("watch:original").digest("hex").slice(0, 16), "0123456789abcdef"];
  const server = createHttpServer((request, response) => {
    response.setHeader("Freshpath-Clock-Id", "a").setHeader("Freshpath-Clock-Ms", 0);
    if (request.url !== "/v1/watch/clock") response.setHeader("Freshpath-Cluster-Hash", hashes.shift() ?? "unknown");
    response.end();
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  await assert.rejects(async () => {
    for await (const item of createWatch(server).iterateItems(() => undefined, context.signal)) {
      assert.ok(item instanceof StaleError);
    }
  }, ForeignSessionError);
  assert.deepEqual(hashes, []);
});

// At the regular interval of 10 s, the fourth probe follows after 30 s.
await test("a faster local clock shortens the probe interval", { timeout: 25_000 }, async (context) => {
  const fields = { status: "fresh", as_of: 1, age_ms: 0, ttl_ms: 600_000, held_ms: 0 };
  let probeCount = 0;
  const server = createHttpServer((request, response) => {
    response.setHeader("Freshpath-Clock-Id", "a").setHeader("Freshpath-Clock-Ms", 0).flushHeaders();
    if (request.url === "/v1/watch/clock") {
      if (++probeCount === 4) server.emit("finished");
      return void response.end();
    }
    const timer = setInterval(() => response.write(`event: watermark\ndata: ${JSON.stringify(fields)}\n\n`), 100);
    response.on("close", () => clearInterval(timer));
  }).listen(0, "127.0.0.1");
  const stopped = new AbortController();
  context.after(() => (stopped.abort(), server.close().closeAllConnections()));
  await once(server, "listening");
  createWatch(server).iterateItems(() => undefined, stopped.signal).next().catch(() => undefined);
  await once(server, "finished");
});

// Each stream ends before its regular first probe.
await test("a slow reply causes a clock probe at once", { timeout: 20_000 }, async (context) => {
  const server = createHttpServer((request, response) => {
    response.setHeader("Freshpath-Clock-Id", "a").setHeader("Freshpath-Clock-Ms", 0);
    if (request.url === "/v1/watch/clock") return void server.emit("probe", response.end());
    setTimeout(() => response.flushHeaders(), 150);
    setTimeout(() => response.end(), 650);
  }).listen(0, "127.0.0.1");
  const stopped = new AbortController();
  context.after(() => (stopped.abort(), server.close().closeAllConnections()));
  await once(server, "listening");
  const watch = createWatch(server);
  const items = watch.iterateItems(() => undefined, stopped.signal);
  items.next().catch(() => undefined);
  await once(server, "probe");
});

await test("invalid_floor is reported after another refusal", { timeout: 20_000 }, async (context) => {
  let refusalCode = "unavailable";
  const server = createHttpServer((_, response) => {
    response.setHeader("Freshpath-Clock-Id", "a").setHeader("Freshpath-Clock-Ms", 0);
    const fields = { status: "refused", refusal_code: refusalCode, reason: "no state" };
    response.end(`event: watermark\ndata: ${JSON.stringify(fields)}\n\n`);
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  for await (const item of createWatch(server).iterateItems(() => undefined, context.signal)) {
    if (item instanceof StaleError && item.code === "invalid_floor") return;
    refusalCode = "invalid_floor";
  }
});

await test("a failed row is refused, and not degraded", { timeout: 20_000 }, async (context) => {
  const watermarks = [
    { status: "fresh", as_of: 1, age_ms: 0, ttl_ms: 100, held_ms: 0, max_stale_ms: 3_600_000 },
    { status: "refused", refusal_code: "row_failed", reason: "cents is a string" },
  ];
  const server = createHttpServer((_, response) => {
    response.setHeader("Freshpath-Clock-Id", "a").setHeader("Freshpath-Clock-Ms", 0);
    response.write(watermarks.map((fields) => `event: watermark\ndata: ${JSON.stringify(fields)}\n\n`).join(""));
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const watch = createWatch(server);
  for await (const item of watch.iterateItems(() => undefined, context.signal)) {
    if (item instanceof StaleError) return assert.equal(item.code, "row_failed");
  }
});

await test("a blocked event loop causes no refusal", { timeout: 20_000 }, async (context) => {
  const fields = { status: "fresh", as_of: 1, age_ms: 5000, ttl_ms: 1000, held_ms: 0 };
  const server = createHttpServer((_, response) => {
    response.setHeader("Freshpath-Clock-Id", "a").setHeader("Freshpath-Clock-Ms", Math.floor(performance.now()));
    response.end(`event: watermark\ndata: ${JSON.stringify(fields)}\n\n`);
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  let wasBlocked = false;
  for await (const item of createWatch(server).iterateItems(() => undefined, context.signal)) {
    if (wasBlocked) return assert.ok(!(item instanceof StaleError));
    wasBlocked = !(item instanceof StaleError);
    if (wasBlocked) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3000);
  }
});

await test("a busy caller with a running loop is refused at once", { timeout: 20_000 }, async (context) => {
  const fields = { status: "fresh", as_of: 1, age_ms: 5000, ttl_ms: 2000, held_ms: 0 };
  const server = createHttpServer((_, response) => {
    response.setHeader("Freshpath-Clock-Id", "a").setHeader("Freshpath-Clock-Ms", 0);
    response.end(`event: watermark\ndata: ${JSON.stringify(fields)}\n\n`);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const items = createWatch(server).iterateItems(() => undefined, context.signal);
  context.after(() => (server.close().closeAllConnections(), items.return()));
  while ((await items.next()).value instanceof StaleError);
  server.close().closeAllConnections();
  await sleep(3000);
  // Of two timers, the earlier one fires first, also on a slow machine.
  const item = await Promise.race([items.next(), sleep(2000, undefined, { ref: false })]);
  assert.ok(item?.value instanceof StaleError);
});

function createSession(context: TestContext, urls: string[]): Promise<Session> {
  const redis = new Redis({ host: address.split(":")[0], port: Number(address.split(":")[1]), tls, password: token });
  context.after(() => redis.disconnect());
  return new Client(redis, { http: { urls, token, tls } }).createSession();
}

async function waitForChanges(items: AsyncGenerator<State | StaleError, void>): Promise<State> {
  for (;;) {
    const { value } = await items.next();
    assert.ok(value);
    if (!(value instanceof StaleError) && value.changes.size > 0) return value;
  }
}

await test("a watch follows the session, and ends with its signal", { timeout: 60_000 }, async (context) => {
  const [session, other] = [await createSession(context, cacheUrls), await createSession(context, cacheUrls)];
  const [key, value, stopped] = [`price:${context.name} &?`, Buffer.from([0xff]), new AbortController()];
  const version = await session.commit({ sets: { [key]: value } });
  const items = session.watch({ keys: [key], signal: stopped.signal });
  assert.deepEqual([...(await waitForChanges(items)).rows.values()], [{ key, value, version }]);
  const index = await other.commit({ deletes: [key] });
  const state = await waitForChanges(items);
  assert.deepEqual([state.rows.size, [...state.changes]], [0, [[key, null]]]);
  assert.ok(session.getFloor("prices") >= index);
  stopped.abort();
  await assert.rejects(items.next(), { name: "AbortError" });
  await assert.rejects(session.watch({ prefixes: ["price:"] }).next(), InvalidError);
});

await test("a watch notices silence and resumes", { timeout: 60_000 }, async (context) => {
  const cache = new URL(cacheUrls[0]);
  const upstreams: Socket[] = [];
  let isForwarding = true;
  const proxy = createServer((socket) => {
    const upstream = connect(Number(cache.port), cache.hostname);
    for (const side of [socket, upstream]) side.on("error", () => undefined);
    socket.on("close", () => upstream.destroy()).pipe(upstream);
    if (isForwarding) upstreams.push(upstream.pipe(socket) && upstream);
  }).listen(0, "127.0.0.1");
  context.after(() => proxy.close());
  await once(proxy, "listening");
  const session = await createSession(context, [
    `${cache.protocol}//127.0.0.1:${(proxy.address() as AddressInfo).port}`,
  ]);
  const prefix = `price:{${context.name}}:`;
  const [kept, removed, added] = ["a", "b", "c"].map((name) => prefix + name);
  await session.commit({ sets: { [kept]: "1", [removed]: "2" } });
  const items = session.watch({ prefixes: [prefix], budgetMs: 1000 });
  context.after(() => items.return());
  assert.equal((await waitForChanges(items)).rows.size, 2);
  isForwarding = false;
  upstreams.forEach((upstream) => upstream.unpipe());
  const version = await session.commit({ sets: { [added]: "3" }, deletes: [removed] });
  for (let item = (await items.next()).value; !(item instanceof StaleError); item = (await items.next()).value) {
    assert.ok(item && item.asOf < version);
  }
  isForwarding = true;
  const state = await waitForChanges(items);
  assert.deepEqual(Object.fromEntries(state.changes), {
    [removed]: null, [added]: { key: added, value: Buffer.from("3"), version },
  });
  assert.deepEqual([...state.rows.keys()].sort(), [kept, added]);
});
