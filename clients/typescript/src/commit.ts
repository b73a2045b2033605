import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { startStopwatch, waitWithTimeout, type Argument, type ClockSample, type Connection, type Description } from "./connection.js";
import { ConflictError, FreshpathError, InvalidError, RepeatExpiredError, UnauthorizedError, UnknownOutcomeError } from "./errors.js";

const commitTimeoutMs = 5000;
// An attempt expires this long after it is sent, plus the time that the earlier attempts took, plus Connection.lastCommitMs.
const attemptLifetimeMs = 2000;
// The client's commits in flight extend both by their transfer at this rate, up to maxTransferMs.
const transferBytesPerMs = 64;
const maxTransferMs = 10_000;
// A working cache answers this long after an attempt's expiry at the latest.
const replyDelayMs = 750;
const retryDelayMs = 100;
// The drift allowance of an older sample would use too much of an attempt's lifetime.
const maxSampleAgeMs = 30_000;
// The source remembers a request ID for 100 s, so every attempt expires this long after the first at the latest.
const maxRepeatDelayMs = 90_000;
// Exceeds the minute within which an UnknownOutcomeError invites a repeat.
const unresolvedIdRetentionMs = 120_000;
const cacheTimePattern = /^UNKNOWN .*cache_time=([0-9a-f]+):(\d+)/;
const refusalPattern = /^UNKNOWN .*; this attempt wrote nothing/;
// A generated ID has the milliseconds since 1970 of its first attempt, for a repeat in another process.
const generatedIdPattern = /^freshpath\.(\d{1,16})\.[\w-]+$/;

/** The request IDs whose transaction may have committed without a reply, in the order of their last use. A repeat can use another Client. */
const unresolvedIds = new Map<string, { measureMs: () => number; usedAt: number }>();

/** Returns the stopwatch of the first attempt with requestId, if that may have committed. */
function findStopwatch(requestId: string): (() => number) | undefined {
  for (const [id, { usedAt }] of unresolvedIds) {
    if (performance.now() - usedAt < unresolvedIdRetentionMs) break;
    unresolvedIds.delete(id);
  }
  const match = generatedIdPattern.exec(requestId);
  return unresolvedIds.get(requestId)?.measureMs ?? (match ? startStopwatch(Number(match[1])) : undefined);
}

/** Returns a time on the cache's clock that is not later than expiresAt, which is a performance.now(). */
function convertExpiry({ time }: ClockSample, expiresAt: number, maxDrift: number): string {
  if (!time) return "0:0";
  const remainingMs = expiresAt - time.receivedAt;
  return `${time.clockId}:${Math.max(0, Math.floor(time.milliseconds + remainingMs - 2 * maxDrift * Math.abs(remainingMs)))}`;
}

/** The attempts of one call of Session.commit. */
export class Commit {
  readonly #measureMs = startStopwatch();
  readonly #hasOwnId: boolean;
  readonly #requestId: string;
  readonly #measureSinceFirstAttemptMs?: () => number;
  #byteCount = 0;
  #transferMs = 0;
  /** The performance.now() until which an attempt without a definite reply can take a position. */
  #validUntil?: number;

  constructor(
    private readonly connection: Connection,
    requestId: string | undefined,
  ) {
    this.#hasOwnId = Boolean(requestId);
    this.#requestId = requestId || `freshpath.${Date.now()}.${randomUUID()}`;
    this.#measureSinceFirstAttemptMs = findStopwatch(requestId ?? "");
  }

  #measureRepeatMs(): number {
    return maxRepeatDelayMs - (this.#measureSinceFirstAttemptMs ?? this.#measureMs)();
  }

  #measureRemainingMs(): number {
    return Math.min(commitTimeoutMs + this.#transferMs - this.#measureMs(), this.#measureRepeatMs());
  }

  #mayHaveCommitted(): boolean {
    return this.#measureSinceFirstAttemptMs !== undefined || this.#validUntil !== undefined;
  }

  /** Lets no error of run claim more than is known, or pass while an attempt can still overwrite a later commit. */
  async guardOutcome(run: () => Promise<number>): Promise<number> {
    let isResolved = true;
    try {
      if (this.#measureSinceFirstAttemptMs && this.#measureRepeatMs() <= 0) throw this.#describeUnknownOutcome("nothing was sent");
      return await run();
    } catch (error) {
      isResolved = error instanceof ConflictError;
      const isRefusal = error instanceof InvalidError || error instanceof UnauthorizedError;
      // A credential that is revoked now may have sent the caller's ID from another process.
      const isUnauthenticated = error instanceof UnauthorizedError && !error.message.startsWith("NOPERM ");
      throw (isRefusal && this.#mayHaveCommitted()) || (isUnauthenticated && this.#hasOwnId) ? this.#describeUnknownOutcome(error) : error;
    } finally {
      this.connection.commitBytesInFlight -= this.#byteCount;
      unresolvedIds.delete(this.#requestId);
      if (!isResolved && this.#mayHaveCommitted()) {
        unresolvedIds.set(this.#requestId, { measureMs: this.#measureSinceFirstAttemptMs ?? this.#measureMs, usedAt: performance.now() });
        while (performance.now() < (this.#validUntil ?? 0)) await sleep((this.#validUntil ?? 0) - performance.now());
      }
    }
  }

  #describeUnknownOutcome(cause: unknown): UnknownOutcomeError {
    if (this.#measureSinceFirstAttemptMs && this.#measureRepeatMs() <= 0) {
      return new RepeatExpiredError(this.#requestId, `${String(cause)}; the request ID is too old for a repeat: read the keys to learn the outcome`);
    }
    // Repeats of a transaction that was never written need no time limit.
    return new UnknownOutcomeError(this.#hasOwnId || this.#mayHaveCommitted() ? this.#requestId : randomUUID(), cause);
  }

  /** Waits for pending until the commit's timeout. */
  async waitForDescription(pending: Promise<Description>): Promise<Description> {
    const description = await waitWithTimeout(pending, this.#measureRemainingMs());
    if (!description) throw this.#describeUnknownOutcome("no cache has answered FDESCRIBE");
    return description;
  }

  /** Returns the commit index. It must run inside guardOutcome. */
  async sendOperations(description: Description, operations: Argument[]): Promise<number> {
    this.#byteCount = operations.reduce<number>((sum, argument) => sum + (typeof argument === "number" ? 0 : Buffer.byteLength(argument)), 0);
    this.connection.commitBytesInFlight += this.#byteCount;
    this.#transferMs = Math.min(this.connection.commitBytesInFlight / transferBytesPerMs, maxTransferMs);
    let sample = this.connection.commitSample;
    if (!sample?.time || performance.now() - sample.time.receivedAt > maxSampleAgeMs) sample = { node: this.connection.listNodes()[0] };
    let longestMs = 0;
    for (;;) {
      const startedAt = performance.now();
      try {
        const index = await this.#sendAttempt(description, sample, ["ID", this.#requestId, ...operations]);
        this.connection.lastCommitMs = performance.now() - startedAt;
        return index;
      } catch (error) {
        if (error instanceof FreshpathError) throw error;
        longestMs = Math.max(longestMs, performance.now() - startedAt);
        const match = cacheTimePattern.exec(error instanceof Error ? error.message : "");
        const delayMs = match && !sample.time ? 0 : retryDelayMs;
        const node: ClockSample["node"] = match ? sample.node : this.connection.listNodes(sample.node)[0];
        if (match) sample = { node, time: { clockId: match[1], milliseconds: Number(match[2]), receivedAt: performance.now() } };
        else if (node !== sample.node) sample = { node };
        this.connection.commitSample = sample;
        // An attempt that is open at the timeout would turn a certain refusal into an unknown outcome.
        const isRefused = !match && !this.#mayHaveCommitted() && error instanceof Error && refusalPattern.test(error.message);
        const refusalMs = isRefused ? performance.now() - startedAt : 0;
        if (this.#measureRemainingMs() <= delayMs + refusalMs) {
          this.connection.lastCommitMs = longestMs;
          throw this.#describeUnknownOutcome(error);
        }
        if (delayMs > 0) await sleep(delayMs);
      }
    }
  }

  async #sendAttempt(description: Description, sample: ClockSample, commandArguments: Argument[]): Promise<number> {
    const [now, remainingMs] = [performance.now(), this.#measureRemainingMs()];
    const lifetimeMs = attemptLifetimeMs + this.#transferMs + this.#measureMs() + this.connection.lastCommitMs;
    const [expiresAt, timeoutMs] = [now + Math.min(lifetimeMs, remainingMs), Math.min(lifetimeMs + replyDelayMs, remainingMs)];
    const expiry = description.accepts_expires ? ["EXPIRES", convertExpiry(sample, expiresAt, description.max_drift)] : [];
    const earlierValidUntil = this.#validUntil;
    if (sample.time || !description.accepts_expires) this.#validUntil = Math.max(expiresAt, earlierValidUntil ?? expiresAt);
    const { node } = sample;
    const socket = "stream" in node ? node.stream : undefined;
    try {
      const index = await waitWithTimeout(this.connection.callCommand("FCOMMIT", [...expiry, ...commandArguments], node), timeoutMs);
      if (index === undefined) throw new Error(`the cache has not answered within timeoutMs=${Math.round(timeoutMs)}`);
      return Number(index);
    } catch (error) {
      // After a reconnection, ioredis has sent the command again, and the refusal is only of that repeat.
      const isSameSocket = "stream" in node && node.stream === socket && node.status === "ready";
      const isRefusal = error instanceof FreshpathError || (error instanceof Error && refusalPattern.test(error.message));
      if (isSameSocket && isRefusal) this.#validUntil = earlierValidUntil;
      throw error;
    }
  }
}
