// Prints the CPU time of a read through this package and through bare ioredis, from the same cache.
// Usage: npm run benchmark -- [PORT] [CONCURRENCY]

import { Redis } from "ioredis";

import { Client, StaleError } from "../src/index.js";

const [port = 7001, concurrency = 32] = process.argv.slice(2).map(Number);
const [warmupRoundCount, roundCount, roundMs] = [8, 31, 50];
const value = "v".repeat(100);

async function measureMicroseconds(read: () => Promise<unknown>): Promise<number> {
  const [startUsage, endsAt] = [process.cpuUsage(), performance.now() + roundMs];
  let callCount = 0;
  const runCaller = async (): Promise<void> => {
    for (; performance.now() < endsAt; callCount++) await read();
  };
  await Promise.all(Array.from({ length: concurrency }, runCaller));
  const { user, system } = process.cpuUsage(startUsage);
  return (user + system) / callCount;
}

function findMedian(values: number[]): number {
  return values.sort((a, b) => a - b)[values.length >> 1];
}

async function printComparison(
  name: string, readBare: () => Promise<unknown>, readSession: typeof readBare,
): Promise<void> {
  const rounds: number[][] = [];
  for (let round = -warmupRoundCount; round < roundCount; round++) {
    rounds.push([await measureMicroseconds(readBare), await measureMicroseconds(readSession)]);
  }
  rounds.splice(0, warmupRoundCount);
  const [bare, wrapped] = [0, 1].map((i) => findMedian(rounds.map((round) => round[i])).toFixed(1));
  const ratio = findMedian(rounds.map(([bareTime, sessionTime]) => sessionTime / bareTime)).toFixed(2);
  console.log(`${name} ioredis=${bare}µs session=${wrapped}µs median_ratio=${ratio}`);
}

const redis = new Redis(port, "127.0.0.1");
const client = new Client(redis);
for (const keyCount of [1, 10, 100]) {
  const keys = Array.from({ length: keyCount }, (_, i) => `${i % 2 ? "stock" : "price"}:{s1}:sku${i}`);
  const session = await client.createSession();
  await session.commit({ sets: Object.fromEntries(keys.map((key) => [key, value])) });
  const readBare = keyCount === 1 ? () => redis.getBuffer(keys[0]) : () => redis.mgetBuffer(keys);
  const readSession = keyCount === 1 ? () => session.get(keys[0]) : () => session.getMany(keys);
  const results = await session.getMany(keys);
  if (results.some((result) => result instanceof StaleError || String(result.value) !== value)) {
    throw new Error(`a read of keyCount=${keyCount} was refused or has another value`);
  }
  await printComparison(`keys=${keyCount}`, readBare, readSession);
}
for (const limit of [1, 24, 1000]) {
  const [prefix, session] = [`order:{u${limit}}:`, await client.createSession()];
  const keys = Array.from({ length: limit }, (_, i) => prefix + String(i).padStart(4, "0"));
  await session.commit({ sets: Object.fromEntries(keys.map((key) => [key, value])) });
  const { rows } = await session.getRange(prefix, { limit });
  if (rows.map(({ key }) => key).join() !== keys.join()) throw new Error(`a page of limit=${limit} has other keys`);
  await printComparison(`rows=${limit}`, () => redis.mgetBuffer(keys), () => session.getRange(prefix, { limit }));
}
redis.disconnect();
