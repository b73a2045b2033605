// The reply to FMGET PACKED and FRANGE PACKED, and the last check of its ages.

import type { Freeze } from "./clock-monitor.js";
import type { Table } from "./connection.js";
import { StaleError, type RefusalCode } from "./errors.js";
import type { CommitIndex } from "./indexes.js";

/** The answer for one key. ageMs and ttlMs include the round trip. */
export interface Result {
  /** Null if the key is absent. */
  value: Buffer | null;
  version: CommitIndex;
  asOf: CommitIndex;
  ageMs: number;
  ttlMs: number;
  /** Past the budget. Only a degrade path gives such an answer. */
  isDegraded: boolean;
}

/** Each key's value and then their labels, or only a refused result for each key of a read that the cache has shed. */
export type ReadReply = (Buffer | null)[] | [status: Buffer, reason: Buffer][];

// The offsets in a label. Its first byte is the status.
const [versionOffset, asOfOffset, ageOffset, ttlOffset, maxStaleOffset, labelBytes] = [1, 9, 17, 25, 33, 41];
const [statusFresh, statusRefused] = ["f".charCodeAt(0), "r".charCodeAt(0)];

function readNumber(labels: DataView, offset: number): number {
  const [low, high] = [labels.getUint32(offset, true), labels.getUint32(offset + 4, true)];
  return high === 0 ? low : high * 2 ** 32 + low;
}

export function readIndex(labels: DataView, offset: number): CommitIndex {
  const index = readNumber(labels, offset);
  return index <= Number.MAX_SAFE_INTEGER ? index : (labels.getBigUint64(offset, true) as unknown as CommitIndex);
}

function createRefusal(key: string, reason: string): StaleError {
  return new StaleError(`key=${JSON.stringify(key)}: ${reason}`, reason.split(" ", 1)[0] as RefusalCode);
}

/** Returns the labels of reply, or undefined if the read was shed. */
export function findLabels(keys: readonly string[], reply: ReadReply): DataView | undefined {
  const labels = reply.length === keys.length + 1 ? (reply[keys.length] as Buffer) : undefined;
  return labels && new DataView(labels.buffer, labels.byteOffset, labels.length);
}

/** Returns 0 for a refused key. */
export function readAsOf(labels: DataView, keyIndex: number): CommitIndex {
  return readIndex(labels, keyIndex * labelBytes + asOfOffset);
}

/** Returns the reading of the cache's clock that follows the labels with WITHCLOCK. */
export function findClockReading(labels: DataView, keyCount: number): { clockId: number; clockMs: number } | undefined {
  const offset = keyCount * labelBytes;
  if (labels.byteLength === offset) return undefined;
  return { clockId: readNumber(labels, offset), clockMs: readNumber(labels, offset + 8) };
}

/** Sums the freezes that the age of a key may span. The cache measured that no earlier than earliestMs. */
export function sumFreezesMs(labels: DataView, keyIndex: number, freezes: readonly Freeze[], earliestMs: number): number {
  const watermarkMs = earliestMs - readNumber(labels, keyIndex * labelBytes + ageOffset);
  return Math.ceil(freezes.reduce((sum, each) => sum + (watermarkMs <= each.detectedAtMs ? each.lostMs : 0), 0));
}

export function listShedResults(keys: readonly string[], reply: ReadReply): StaleError[] {
  // The reply for a page is one refused result.
  const results = reply.length === keys.length ? reply : [reply];
  return keys.map((key, i) => createRefusal(key, String(results[i]?.[1])));
}

/** current has the limits for a late reply, and is null if those are unknown. */
export function checkAge(
  key: string,
  value: Buffer | null,
  labels: DataView,
  keyIndex: number,
  elapsedMs: number,
  current?: Table | null,
): Result | StaleError {
  const offset = keyIndex * labelBytes;
  const status = labels.getUint8(offset);
  if (status === statusRefused) return createRefusal(key, String(value));
  if (current === null) {
    return createRefusal(key, "deadline_exceeded the reply is late, and the configuration may have changed since");
  }
  const ageMs = readNumber(labels, offset + ageOffset) + elapsedMs;
  const ttlMs = Math.min(readNumber(labels, offset + ttlOffset) - elapsedMs, (current?.budget_ms ?? Infinity) - ageMs);
  const isFresh = status === statusFresh && ttlMs >= 0;
  if (!isFresh && ageMs > Math.min(readNumber(labels, offset + maxStaleOffset), current?.max_stale_ms ?? Infinity)) {
    const cause = `the answer expired in transit: ageMs=${ageMs} roundTripMs=${elapsedMs}`;
    return new StaleError(`key=${JSON.stringify(key)}: ${cause}`, "budget_exceeded");
  }
  const version = readIndex(labels, offset + versionOffset);
  return { value, version, asOf: readAsOf(labels, keyIndex), ageMs, ttlMs: Math.max(0, ttlMs), isDegraded: !isFresh };
}
