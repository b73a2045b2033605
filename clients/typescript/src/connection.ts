import { Command, type Cluster, type Redis } from "ioredis";

import { ClockMonitor } from "./clock-monitor.js";
import { FreshpathError, InvalidError, StaleError, UnauthorizedError } from "./errors.js";
import type { HttpOptions } from "./event-stream.js";
import type { Tracer } from "./tracing.js";

// The deadline of a read or of a new session. It is long enough to leave reconnections to ioredis.
export const callTimeoutMs = 30_000;
const refreshIntervalMs = 2000;
// Limits the refreshes that keys of unknown tables cause.
const minRefreshIntervalMs = 100;
// FDESCRIBE goes to another cache after describeHedgeMs, and again to the first after describeRepeatMs.
const describeHedgeMs = 200;
const describeRepeatMs = 3000;
// Bounds the wait for a description that has the gap of a commit's epoch.
const epochGapTimeoutMs = 3000;
// After that timeout, a floor this far below the commit counts as lost. A lagging cache causes a timeout too.
const presumedEpochJump = 10n ** 9n;
const errorClasses = new Map([
  ["ERR", InvalidError],
  ["NOAUTH", UnauthorizedError],
  ["NOPERM", UnauthorizedError],
  ["WRONGPASS", UnauthorizedError],
]);

export type Argument = string | Buffer | number;

export interface Table {
  path: string;
  affected_paths: string[];
  /** An earlier release omits it. */
  budget_ms?: number;
  max_stale_ms?: number;
  /** Identifies a view and its configuration. An earlier release omits it. */
  definition?: string;
}

// A change of the configuration waits this long for the replies in transit. A later one needs the current limits.
export const limitsLeaseMs = 5000;
// A reply this slow can pass that lease before its last check.
export const lateReplyMs = 4000;

/** The reply to FDESCRIBE. */
export interface Description {
  cluster_id: string;
  max_drift: number;
  accepts_with_clock?: boolean;
  /** At most the start of any epoch that epoch_gaps omits. It is "0" for PostgreSQL, and an earlier release omits it. */
  epoch_limit?: string;
  /** The exclusive bounds of the indexes that each epoch has skipped or lost. */
  epoch_gaps?: [string, string][];
  tables: Record<string, Table>;
  floor_names: { paths_version: number; codes: Record<string, number> };
}

export function translateError(error: Error): Error {
  const errorClass = errorClasses.get(error instanceof Error ? error.message.split(" ", 1)[0] : "");
  return errorClass ? new errorClass(error.message, { cause: error }) : error;
}

export function createDescribeTimeoutError(timeoutMs: number): StaleError {
  return new StaleError(`no cache has answered FDESCRIBE within timeoutMs=${timeoutMs}`, "deadline_exceeded");
}

function throwTranslatedError(error: Error): never {
  throw translateError(error);
}

/** Refuses a lone surrogate, which would be encoded as U+FFFD, like every other. */
export function checkText(name: string, text: string): void {
  if (!text.isWellFormed()) {
    throw new InvalidError(
      `${name}=${JSON.stringify(text.slice(0, 80))} has a lone surrogate, expected well-formed Unicode`,
    );
  }
}

export function getTableName(key: string): string {
  return key.substring(0, key.indexOf(":"));
}

function findTable(description: Description, key: string): Table | undefined {
  const name = getTableName(key);
  return Object.hasOwn(description.tables, name) ? description.tables[name] : undefined;
}

export function getTable(description: Description, key: string): Table {
  checkText("key", key);
  const table = findTable(description, key);
  if (table === undefined) {
    const names = Object.keys(description.tables).join(", ");
    throw new InvalidError(`key=${JSON.stringify(key.slice(0, 80))} has no known table, expected table:rest with one of ${names}`);
  }
  return table;
}

/** Returns a function that measures the time since this call. The monotonic clock stops during a suspend, and the wall clock can step back. */
export function startStopwatch(wallStart = Date.now()): () => number {
  const monotonicStart = performance.now();
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}

/**
 * Settles as promise does, or resolves to undefined after timeoutMs. ioredis has no timeout by default, and never
 * settles a command that was in flight if it cannot authenticate again.
 */
export function waitWithTimeout<Value>(
  promise: Promise<Value>,
  timeoutMs: number,
  convertError = (error: Error) => error,
): Promise<Value | undefined> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(resolve, Math.max(0, timeoutMs), undefined);
    promise.then(
      (value) => {
        clearTimeout(timer);
        resolve(value);
      },
      (error: Error) => {
        clearTimeout(timer);
        reject(convertError(error));
      },
    );
  });
}

/** As waitWithTimeout, and rejects with the reason of signal once that is aborted. */
async function waitUnlessAborted<Value>(
  promise: Promise<Value>,
  timeoutMs: number,
  signal?: AbortSignal,
): Promise<Value | undefined> {
  let onAbort = (): void => undefined;
  const aborted = new Promise<undefined>((resolve) => (onAbort = () => resolve(undefined)));
  if (signal?.aborted) onAbort();
  signal?.addEventListener("abort", onAbort);
  try {
    const value = await waitWithTimeout(Promise.race([promise, aborted]), timeoutMs);
    signal?.throwIfAborted();
    return value;
  } finally {
    signal?.removeEventListener("abort", onAbort);
  }
}

/** A read with the slot of its first key. A Cluster does not know the command, and would pick a random cache. */
class ReadCommand extends Command {
  constructor(
    name: string,
    private readonly firstKey: string,
    commandArguments: string[],
  ) {
    // Strings need none of the constructor's conversions.
    super(name, [], { replyEncoding: null });
    this.args = commandArguments;
  }

  override getSlot(): ReturnType<Command["getSlot"]> {
    return new Command("get", [this.firstKey]).getSlot();
  }
}

/** The time of the cache that gets the commits, from before receivedAt. */
export interface ClockSample {
  node: Redis | Cluster;
  /** Missing until the cache has stated its time. */
  time?: { clockId: string; milliseconds: number; receivedAt: number };
}

/** A fetch of the description, and the number of calls that await it. */
interface Refresh {
  description: Promise<Description>;
  controller: AbortController;
  startedAt: number;
  waiterCount: number;
}

/** An ioredis client with the cluster's description. */
export class Connection {
  #known?: { description: Description; tables: Map<string, Table>; fetchedAt: number; measureMs: () => number };
  #refresh?: Refresh;
  commitSample?: ClockSample;
  commitBytesInFlight = 0;
  readonly clockMonitor = new ClockMonitor();

  constructor(
    private readonly redis: Redis | Cluster,
    readonly http?: HttpOptions,
    readonly tracer?: Tracer,
  ) {}

  /** Returns at least one cache, in random order, but for failedNode, which is last. */
  listNodes(failedNode?: Redis | Cluster): (Redis | Cluster)[] {
    const nodes = "nodes" in this.redis ? this.redis.nodes("master") : [];
    const ranked = nodes.map((node) => ({ node, rank: node === failedNode ? 1 : Math.random() }));
    return nodes.length === 0 ? [this.redis] : ranked.sort((a, b) => a.rank - b.rank).map(({ node }) => node);
  }

  callCommand(name: string, commandArguments: Argument[], node: Redis | Cluster): Promise<unknown> {
    return node.callBuffer(name, commandArguments).catch(throwTranslatedError);
  }

  /** Sends a read to the owner of firstKey. Its errors need translateError. */
  callRead(name: string, firstKey: string, commandArguments: string[]): Promise<unknown> {
    return this.redis.sendCommand(new ReadCommand(name, firstKey, commandArguments)) as Promise<unknown>;
  }

  /** Returns the table of each key, if loadDescription would return description and every key is valid. */
  findTables(description: Description, keys: readonly string[]): Table[] | undefined {
    const known = this.#known;
    if (known?.description !== description || performance.now() - known.fetchedAt >= refreshIntervalMs) {
      return undefined;
    }
    const tables = [];
    for (const key of keys) {
      const table = known.tables.get(getTableName(key));
      if (!table || !key.isWellFormed()) return undefined;
      tables.push(table);
    }
    return tables;
  }

  /** Returns the tables of a description that was requested within limitsLeaseMs, or none. */
  getCurrentTables(): ReadonlyMap<string, Table> {
    return this.#known && this.#known.measureMs() <= limitsLeaseMs ? this.#known.tables : new Map();
  }

  /** Returns the tables of the last description. */
  getKnownTables(): Description["tables"] {
    return this.#known?.description.tables ?? {};
  }

  /**
   * Returns a recent description, and a newer one if that lacks a table of keys, or undefined after timeoutMs.
   * Concurrent calls share a refresh and its error. The last of them to end aborts it.
   */
  async loadDescription(keys: readonly string[], timeoutMs: number, signal?: AbortSignal): Promise<Description | undefined> {
    if (this.#known) {
      const { description, fetchedAt } = this.#known;
      const hasTables = keys.every((key) => findTable(description, key));
      if (performance.now() - fetchedAt < (hasTables ? refreshIntervalMs : minRefreshIntervalMs)) return description;
    }
    return this.#awaitRefresh(timeoutMs, signal);
  }

  /** Refreshes the description until its request is recent, because FDESCRIBE can wait behind large replies. */
  async confirmLimits(timeoutMs: number): Promise<void> {
    const deadline = performance.now() + timeoutMs;
    while ((this.#known?.measureMs() ?? Infinity) > lateReplyMs && performance.now() < deadline) {
      if (!(await this.#awaitRefresh(deadline - performance.now()))) return;
    }
  }

  /** Returns the gaps of all epochs through index. After a timeout, the last one is presumed. */
  async loadEpochGaps(index: bigint): Promise<[string, string][]> {
    const deadline = performance.now() + epochGapTimeoutMs;
    const mayLackGap = (): boolean => {
      const limit = BigInt(this.#known?.description.epoch_limit ?? 0);
      return limit > 0n && limit <= index;
    };
    while (mayLackGap() && performance.now() < deadline) {
      // A failure must not fail the commit.
      await this.#awaitRefresh(deadline - performance.now()).catch(() => undefined);
      if (mayLackGap()) await new Promise((resolve) => setTimeout(resolve, minRefreshIntervalMs));
    }
    const gaps = this.#known?.description.epoch_gaps ?? [];
    return mayLackGap() ? [...gaps, [gaps.at(-1)?.[1] ?? "0", String(index - presumedEpochJump)]] : gaps;
  }

  async #awaitRefresh(timeoutMs: number, signal?: AbortSignal): Promise<Description | undefined> {
    // A pending promise retains every call that has awaited it, so a long outage needs new refreshes.
    if (!this.#refresh || performance.now() - this.#refresh.startedAt >= callTimeoutMs) this.#refresh = this.#startRefresh();
    const refresh = this.#refresh;
    refresh.waiterCount++;
    try {
      return await waitUnlessAborted(refresh.description, timeoutMs, signal);
    } finally {
      if (--refresh.waiterCount === 0) this.#endRefresh(refresh.controller);
    }
  }

  #startRefresh(): Refresh {
    const controller = new AbortController();
    const description = this.#fetchDescription(controller.signal).finally(() => this.#endRefresh(controller));
    return { description, controller, startedAt: performance.now(), waiterCount: 0 };
  }

  #endRefresh(controller: AbortController): void {
    controller.abort();
    if (this.#refresh?.controller === controller) this.#refresh = undefined;
  }

  /** Returns the first reply to FDESCRIBE, or throws once as many calls have failed as there are caches. */
  async #askCaches(signal: AbortSignal): Promise<unknown> {
    const nodes = this.listNodes();
    const pending = new Set<Promise<PromiseSettledResult<unknown>>>();
    for (let callCount = 0, failureCount = 0; ; ) {
      const call = Promise.allSettled([this.callCommand("FDESCRIBE", [], nodes[callCount++ % nodes.length])]).then(([result]) => {
        if (result.status === "rejected") pending.delete(call);
        return result;
      });
      pending.add(call);
      const result = await waitUnlessAborted(Promise.race(pending), callCount < nodes.length ? describeHedgeMs : describeRepeatMs, signal);
      if (result?.status === "fulfilled") return result.value;
      if (result && ++failureCount >= nodes.length) throw result.reason;
    }
  }

  async #fetchDescription(signal: AbortSignal): Promise<Description> {
    const measureMs = startStopwatch();
    const description = JSON.parse(String(await this.#askCaches(signal))) as Description;
    if (description.cluster_id === "") throw new FreshpathError("the cache has not joined its cluster yet");
    this.#known = { description, tables: new Map(Object.entries(description.tables)), fetchedAt: performance.now(), measureMs };
    return description;
  }
}
