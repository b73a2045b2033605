import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { startStopwatch, waitWithTimeout, type Argument, type ClockSample, type Connection, type Description } from "./connection.js";
import { ConflictError, FreshpathError, InvalidError, RepeatExpiredError, UnauthorizedError, UnknownOutcomeError } from "./errors.js";
import { exportIndex, parseIndex, type IndexReply } from "./indexes.js";
import { parseOutcome, type Outcome } from "./outcome.js";

const commitTimeoutMs = 5000;
// A working cache answers sooner. After this delay another cache gets an attempt too, and the first stays open.
const hedgeDelayMs = 2750;
// The client's commits in flight extend both by their transfer at this rate, up to maxTransferMs.
const transferBytesPerMs = 64;
const maxTransferMs = 10_000;
const retryDelayMs = 100;
// The drift allowance of an older sample would use too much of an attempt's lifetime.
const maxSampleAgeMs = 30_000;
// The source remembers a request ID for 100 s, so every attempt expires this long after the first at the latest.
const maxRepeatDelayMs = 90_000;
// Exceeds the minute within which an UnknownOutcomeError invites a repeat.
const unresolvedIdRetentionMs = 120_000;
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

interface Attempt {
  sample: ClockSample;
  startedAt: number;
  /** A performance.now(). Every attempt lasts until the commit's timeout, because the link can take that long. */
  expiresAt: number;
}

type AttemptResult = { attempt: Attempt } & ({ index: IndexReply } | { error: unknown });

/** The attempts of one call of Session.commit. */
export class Commit {
  readonly #measureMs = startStopwatch();
  readonly #hasOwnId: boolean;
  readonly #requestId: string;
  readonly #measureSinceFirstAttemptMs?: () => number;
  #byteCount = 0;
  #transferMs = 0;
  /** These have taken a position, or can until their expiry, for all that is known. */
  readonly #uncertainAttempts = new Set<Attempt>();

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
    return this.#measureSinceFirstAttemptMs !== undefined || this.#uncertainAttempts.size > 0;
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
        const validUntil = Math.max(0, ...[...this.#uncertainAttempts].map(({ expiresAt }) => expiresAt));
        while (performance.now() < validUntil) await sleep(validUntil - performance.now());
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
  async waitForDescription(loadDescription: (timeoutMs: number) => Promise<Description | undefined>): Promise<Description> {
    const description = await loadDescription(this.#measureRemainingMs()).catch((error: unknown) => {
      // An earlier call can have sent the caller's ID.
      throw error instanceof FreshpathError ? error : this.#describeUnknownOutcome(error);
    });
    if (!description) throw this.#describeUnknownOutcome("no cache has answered FDESCRIBE");
    return description;
  }

  /** Returns the commit index. It must run inside guardOutcome. */
  async sendOperations(description: Description, operations: Argument[]): Promise<bigint> {
    this.#byteCount = operations.reduce<number>((sum, argument) => sum + (typeof argument === "number" ? 0 : Buffer.byteLength(argument)), 0);
    this.connection.commitBytesInFlight += this.#byteCount;
    this.#transferMs = Math.min(this.connection.commitBytesInFlight / transferBytesPerMs, maxTransferMs);
    let sample = this.connection.commitSample;
    if (!sample?.time || performance.now() - sample.time.receivedAt > maxSampleAgeMs) sample = { node: this.connection.listNodes()[0] };
    const openAttempts = new Map<Attempt, Promise<AttemptResult>>();
    let latest: Attempt | undefined;
    let cause: unknown = "no cache has answered within the commit's timeout";
    for (let nextAttemptAt = 0; nextAttemptAt < Infinity || openAttempts.size > 0; ) {
      const [now, remainingMs] = [performance.now(), this.#measureRemainingMs()];
      if (remainingMs <= 0) break;
      if (now >= nextAttemptAt) {
        if (latest && openAttempts.has(latest)) sample = this.#selectOtherCache(sample);
        latest = { sample, startedAt: now, expiresAt: now + remainingMs };
        openAttempts.set(latest, this.#sendAttempt(description, latest, ["ID", this.#requestId, ...operations]));
        nextAttemptAt = now + hedgeDelayMs + this.#transferMs;
      }
      const result = await waitWithTimeout(Promise.race(openAttempts.values()), Math.min(remainingMs, nextAttemptAt - now));
      if (!result) continue;
      if ("index" in result) {
        // The hedge has discarded this sample, without which a slow link is crossed twice.
        if (result.attempt !== latest) this.connection.commitSample = result.attempt.sample;
        return parseIndex(result.index);
      }
      if (result.error instanceof FreshpathError) throw result.error;
      openAttempts.delete(result.attempt);
      cause = result.error;
      const outcome = parseOutcome(cause);
      if (outcome.conflictAsOf !== undefined) {
        throw new ConflictError(outcome.message, { cause, asOf: exportIndex(outcome.conflictAsOf) });
      }
      // A slow link states its time after the hedge has left, and the hedge's reply would come after the timeout.
      const isFirstSample = !sample.time && outcome.cacheTime !== undefined;
      if (result.attempt === latest || isFirstSample) {
        [sample, nextAttemptAt] = this.#scheduleRetry((latest = result.attempt), outcome);
      }
    }
    throw this.#describeUnknownOutcome(cause);
  }

  #selectOtherCache(sample: ClockSample): ClockSample {
    const [node] = this.connection.listNodes(sample.node);
    return (this.connection.commitSample = node === sample.node ? sample : { node });
  }

  /** Returns the sample and the performance.now() of the next attempt. That time is Infinity if there is none. */
  #scheduleRetry({ sample, startedAt }: Attempt, { cacheTime, isAttemptRefused }: Outcome): [ClockSample, number] {
    const now = performance.now();
    const delayMs = cacheTime && !sample.time ? 0 : retryDelayMs;
    // An attempt that is open at the timeout would turn a certain refusal into an unknown outcome.
    const refusalMs = !cacheTime && !this.#mayHaveCommitted() && isAttemptRefused ? now - startedAt : 0;
    const stated = cacheTime && { node: sample.node, time: { ...cacheTime, receivedAt: now } };
    const next = stated ? (this.connection.commitSample = stated) : this.#selectOtherCache(sample);
    return [next, this.#measureRemainingMs() > delayMs + refusalMs ? now + delayMs : Infinity];
  }

  async #sendAttempt(description: Description, attempt: Attempt, commandArguments: Argument[]): Promise<AttemptResult> {
    const { sample, expiresAt } = attempt;
    const options = ["EXPIRES", convertExpiry(sample, expiresAt, description.max_drift), "JSONERRORS", "TEXTINDEXES"];
    if (sample.time) this.#uncertainAttempts.add(attempt);
    const { node } = sample;
    const socket = "stream" in node ? node.stream : undefined;
    try {
      const index = await this.connection.callCommand("FCOMMIT", [...options, ...commandArguments], node);
      return { attempt, index: index as IndexReply };
    } catch (error) {
      // After a reconnection, ioredis has sent the command again, and the refusal is only of that repeat.
      const isSameSocket = "stream" in node && node.stream === socket && node.status === "ready";
      const isRefusal = error instanceof FreshpathError || parseOutcome(error).isAttemptRefused;
      if (isSameSocket && isRefusal) this.#uncertainAttempts.delete(attempt);
      return { attempt, error };
    }
  }
}
