import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { waitWithTimeout } from "./connection.js";
import { ForeignSessionError, InvalidError, StaleError, UnauthorizedError, type RefusalCode } from "./errors.js";
import {
  checkClusterHash, convertFailure, readEvents, replyTimeoutMs, sendRequest, type FailureFields, type HttpOptions,
} from "./event-stream.js";
import type { CommitIndex } from "./indexes.js";
import { decodeKey, type Row } from "./pages.js";
import { measureFreezeMs, Watermark, type ClockReading, type Label, type WatermarkFields } from "./watermarks.js";

const retryDelayMs = 250;
// A cache sends a watermark after half of the last one's TTL, and at least in each maxSilenceMs.
const [maxSilenceMs, silenceMarginMs] = [1000, 400];
// A stream that is not fresh is left after a time that doubles, so that an outage causes few reloads. If caches lag,
// it doubles after a round of all URLs, and one that refuses is left at once unless it ends the round.
const [minStaleMs, maxStaleMs] = [1000, 30_000];
// The clock is probed after probeBudgetCount budgets, because drift adds to every age since the last probe.
const [probeBudgetCount, maxProbeIntervalMs] = [10, 10_000];
// Behind a load balancer most probes reach another cache. Those are repeated after this part of the interval, and the
// stream is replaced once drift takes maxDriftBudgetShare of the budget.
const [missedProbeIntervalShare, maxDriftBudgetShare] = [0.1, 0.25];
// The readings of a cache's clock outlive a stream, which a freeze of that cache ends.
const maxReadingCount = 32;
// The delay of a stream's request adds to every age until the first probe, which is immediate after a slower reply.
const slowReplyMs = 100;
// A cache lowers a budget to the watermark's age plus this, because the budget can change.
const leaseMs = 5000;
// An event loop that is blocked for less keeps up with the watermarks that renew a lease.
const blockedLoopMs = 2000;
// A timer takes no longer delay.
const maxDelayMs = 2 ** 31 - 1;

/** All rows of a watch at asOf. The label is as in Result. */
export interface State extends Label {
  /** The rows that exist. The watch updates this map, so it is valid until the next iteration. */
  rows: ReadonlyMap<string, Row>;
  /** The differences from the previous State. Null stands for a row that no longer exists. */
  changes: ReadonlyMap<string, Row | null>;
  asOf: CommitIndex;
}

interface RowFields {
  key: string | null;
  key_base64?: string;
  found: boolean;
  value: string | null;
  value_base64?: string;
  version: CommitIndex;
}

interface RefusalFields {
  refusal_code: RefusalCode;
  reason: string;
}

class Changes extends Map<string, Row | null> {
  replacesAll = false;

  replaceAll(): this {
    this.clear();
    this.replacesAll = true;
    return this;
  }

  addEvent(name: string, data: unknown): void {
    if (name === "failure") throw convertFailure(data as FailureFields);
    if (name === "reset") this.replaceAll();
    if (name !== "row") return;
    const fields = data as RowFields;
    const key = fields.key ?? decodeKey(Buffer.from(fields.key_base64 ?? "", "base64"));
    const value = Buffer.from(fields.value_base64 ?? fields.value ?? "", fields.value_base64 ? "base64" : "utf8");
    this.set(key, fields.found ? { key, value, version: fields.version } : null);
  }

  takeChanges(later: Changes): void {
    if (later.replacesAll) this.replaceAll();
    later.forEach((row, key) => this.set(key, row));
    later.clear();
    later.replacesAll = false;
  }
}

function isSameRow(a: Row | null, b: Row | undefined): boolean {
  return a && b ? a.version === b.version && a.value.equals(b.value) : !a && !b;
}

/** Reads its stream also while the caller is busy, so that no watermark ages in a buffer. */
export class Watch {
  readonly #stopped = new AbortController();
  readonly #rows = new Map<string, Row>();
  /** The changes up to #latest that the caller has not seen. */
  readonly #received = new Changes();
  #latest: Watermark | undefined;
  #hasReportedInvalidFloor = false;
  #refusal = new StaleError("no cache has sent a watermark", "unavailable");
  #staleLimitMs = minStaleMs;
  #laggingCount = 0;
  readonly #readings: ClockReading[] = [];
  #announceNews = (): void => undefined;

  constructor(
    private readonly options: HttpOptions,
    private readonly clusterId: string,
    private readonly query: string,
    private floor: bigint | CommitIndex,
    private readonly maxDrift: number,
  ) {}

  async *iterateItems(
    raiseFloors: (asOf: CommitIndex) => void, signal?: AbortSignal,
  ): AsyncGenerator<State | StaleError, void> {
    const stop = (): void => this.#stopped.abort();
    signal?.throwIfAborted();
    signal?.addEventListener("abort", stop);
    let ending: { error?: unknown } | undefined;
    const end = (error?: unknown): void => {
      ending = { error };
      this.#announceNews();
    };
    this.#followCaches().then(end, end);
    let [news, turnedAt, unblockedAt] = [this.#expectNews(), performance.now(), 0];
    const recordLoopTurn = (): void => {
      if (performance.now() - turnedAt > blockedLoopMs) unblockedAt = performance.now();
      turnedAt = performance.now();
    };
    const recorder = setInterval(recordLoopTurn, blockedLoopMs / 2).unref();
    try {
      for (let expiresAt = performance.now() + replyTimeoutMs, renewalDeadline = 0; ; ) {
        await waitWithTimeout(news, Math.min(expiresAt - performance.now(), maxDelayMs));
        signal?.throwIfAborted();
        if (ending) throw ending.error;
        news = this.#expectNews();
        if (performance.now() < renewalDeadline && this.#hasExpiredLease()) {
          expiresAt = renewalDeadline;
          continue;
        }
        const state = this.#buildState(raiseFloors);
        // The caller must start a new session, so invalid_floor is reported even after another refusal.
        const isFirstInvalidFloor = !state && this.#refusal.code === "invalid_floor" && !this.#hasReportedInvalidFloor;
        this.#hasReportedInvalidFloor ||= isFirstInvalidFloor;
        const wasRefused = expiresAt === Infinity && !isFirstInvalidFloor;
        expiresAt = state ? performance.now() + this.#latest!.computeLifetimeMs(state) * (1 - this.maxDrift) : Infinity;
        const busySince = performance.now();
        if (state) yield state;
        else if (!wasRefused) {
          yield new StaleError(`the watch has no state in its budget: ${this.#refusal.message}`, this.#refusal.code);
        }
        // A caller that has blocked the event loop has left the later watermarks unread.
        recordLoopTurn();
        const busyMs = state?.isDegraded === false && unblockedAt > busySince ? performance.now() - busySince : 0;
        renewalDeadline = busyMs > leaseMs / 2 ? performance.now() + Math.min(busyMs, replyTimeoutMs) : 0;
      }
    } finally {
      clearInterval(recorder);
      signal?.removeEventListener("abort", stop);
      stop();
    }
  }

  #hasExpiredLease(): boolean {
    return !!this.#latest && this.#latest.budgetMs >= leaseMs && this.#latest.measureLabel()?.isDegraded !== false;
  }

  #expectNews(): Promise<void> {
    return new Promise((resolve) => (this.#announceNews = resolve));
  }

  /** Checks the age after the work that grows with the rows. */
  #buildState(raiseFloors: (asOf: CommitIndex) => void): State | undefined {
    if (!this.#latest?.measureLabel()) return undefined;
    const removed = this.#received.replacesAll ? [...this.#rows.keys()].map((key): [string, null] => [key, null]) : [];
    const changes = new Map(
      [...new Map([...removed, ...this.#received])].filter(([key, row]) => !isSameRow(row, this.#rows.get(key))),
    );
    raiseFloors(this.#latest.asOf);
    const label = this.#latest.measureLabel();
    if (!label) return undefined;
    changes.forEach((row, key) => (row ? this.#rows.set(key, row) : this.#rows.delete(key)));
    this.#received.clear();
    this.#received.replacesAll = false;
    return { rows: this.#rows, changes, asOf: this.#latest.asOf, ...label };
  }

  /** Rejects with the error that ends the watch. */
  async #followCaches(): Promise<void> {
    const { urls } = this.options;
    const { signal } = this.#stopped;
    for (let attempt = 1, start = Math.floor(Math.random() * urls.length); !signal.aborted; attempt++) {
      const url = urls[(start + attempt) % urls.length].replace(/\/$/, "");
      try {
        const watchUrl = `${url}/v1/watch?${this.query}&after=${this.floor}`;
        if (await this.#followStream(url, ...(await sendRequest(this.options, watchUrl, signal)))) continue;
      } catch (error) {
        if ([InvalidError, UnauthorizedError, ForeignSessionError].some((type) => error instanceof type)) throw error;
        this.#refusal =
          error instanceof StaleError ? error : new StaleError(`url=${url}: ${String(error)}`, "unavailable");
      }
      if (attempt % urls.length === 0) await sleep(retryDelayMs, undefined, { signal });
    }
  }

  /** Returns false if the stream ends or has not been fresh for too long, and true if drift requires another. */
  async #followStream(url: string, stream: ClockReading, reply: IncomingMessage): Promise<boolean> {
    const [pending, ended] = [new Changes().replaceAll(), new AbortController()];
    let [hasDrifted, continuesRound] = [false, false];
    this.#addReading(stream);
    this.#probeClock(url, stream, ended.signal).then(() => (hasDrifted = true), () => undefined);
    let staleSince: number | undefined;
    try {
      checkClusterHash(url, reply, this.clusterId);
      for await (const events of readEvents(reply)) {
        let timeoutMs = replyTimeoutMs;
        for (const [name, data] of events) {
          timeoutMs = replyTimeoutMs;
          pending.addEvent(name, data);
          if (name !== "watermark") continue;
          const fields = data as WatermarkFields & RefusalFields;
          const isFresh = this.#acceptWatermark(fields, pending, stream);
          if (isFresh && hasDrifted) return true;
          const isLagging = fields.status === "degraded" || fields.refusal_code === "budget_exceeded";
          continuesRound = isLagging && this.#laggingCount + 1 < this.options.urls.length;
          if (continuesRound && fields.status === "refused") {
            this.#laggingCount++;
            return false;
          }
          staleSince = isFresh ? undefined : (staleSince ?? performance.now());
          timeoutMs = Math.min(isFresh ? fields.ttl_ms / 2 : Infinity, maxSilenceMs) + silenceMarginMs;
        }
        if (staleSince !== undefined && performance.now() - staleSince >= this.#staleLimitMs) {
          if (continuesRound) this.#laggingCount++;
          else [this.#staleLimitMs, this.#laggingCount] = [Math.min(2 * this.#staleLimitMs, maxStaleMs), 0];
          return false;
        }
        reply.socket.setTimeout(timeoutMs);
      }
      return false;
    } finally {
      ended.abort();
      reply.destroy();
    }
  }

  /** Returns whether it is fresh by this process's clock. */
  #acceptWatermark(fields: WatermarkFields & RefusalFields, pending: Changes, stream: ClockReading): boolean {
    if (fields.status === "refused") {
      this.#refusal = new StaleError(fields.reason, fields.refusal_code);
      if (fields.refusal_code === "invalid_floor") this.#latest = undefined;
      // No policy degrades a failed row, so the last state ends with its budget.
      const hasFailedRow = fields.refusal_code === "row_failed";
      if (hasFailedRow) this.#latest?.forbidDegrading();
      if (!this.#latest || (hasFailedRow && !this.#latest.measureLabel())) this.#announceNews();
      return false;
    }
    this.#latest = new Watermark(fields, stream, this.#readings, this.maxDrift);
    [this.floor, this.#refusal] = [fields.as_of, new StaleError("no later watermark", "budget_exceeded")];
    this.#received.takeChanges(pending);
    this.#announceNews();
    const isFresh = this.#latest.measureLabel()?.isDegraded === false;
    if (isFresh) [this.#staleLimitMs, this.#laggingCount] = [minStaleMs, 0];
    return isFresh;
  }

  #addReading(reading: ClockReading): void {
    if (this.#readings.push(reading) > maxReadingCount) this.#readings.shift();
  }

  /** Returns once the probes have missed the stream's clock for too long, and rejects once signal is aborted. */
  async #probeClock(url: string, stream: ClockReading, signal: AbortSignal): Promise<void> {
    for (let intervalMs = stream.measureMs() > slowReplyMs ? 0 : maxSilenceMs, lastReading = stream; ; ) {
      await sleep(intervalMs, undefined, { signal });
      const [reading, reply] = await sendRequest(this.options, `${url}/v1/watch/clock`, signal).catch(() => []);
      reply?.destroy();
      const budgetMs = this.#latest?.budgetMs ?? 0;
      intervalMs = Math.min(probeBudgetCount * budgetMs || maxSilenceMs, maxProbeIntervalMs);
      if (reading?.clockId === stream.clockId) {
        // A time daemon may be slewing this host's clock, which adds ten times as much to an age as drift.
        if (measureFreezeMs(lastReading, reading, this.maxDrift) > 0) intervalMs *= missedProbeIntervalShare;
        this.#addReading((lastReading = reading));
      } else if (budgetMs > 0) {
        if (2 * this.maxDrift * lastReading.measureMs() > maxDriftBudgetShare * budgetMs) return;
        intervalMs *= missedProbeIntervalShare;
      }
    }
  }
}
