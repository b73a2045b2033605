import { Commit } from "./commit.js";
import {
  callTimeoutMs, checkText, createDescribeTimeoutError, getTable, getTableName, lateReplyMs, limitsLeaseMs, startStopwatch,
  translateError, waitWithTimeout,
} from "./connection.js";
import type { Connection, Description, Table } from "./connection.js";
import type { CookieCodec } from "./cookies.js";
import { ConflictError, ForeignSessionError, InvalidError, StaleError } from "./errors.js";
import { replyTimeoutMs } from "./event-stream.js";
import { allPaths, assignmentPrefix, followDescription, pathWritePrefix, raiseFloor, writeFloorPrefix } from "./floors.js";
import { exportIndex, findHighestIndex, indexLimit, parseIndex, type CommitIndex } from "./indexes.js";
import { decodePage, type Page } from "./pages.js";
import {
  checkAge, findClockReading, findLabels, listShedResults, readAsOf, sumFreezesMs, type ReadReply, type Result,
} from "./results.js";
import { encodeToken, type SessionState } from "./token.js";
import { traceRead } from "./tracing.js";
import { Watch, type State } from "./watch.js";

// The year 2001 in microseconds since 1970. An epoch starts above its own time in that unit.
const minEpochStart = 10n ** 15n;
// The least distance of a new epoch from earlier commit indexes.
const minEpochJump = 10n ** 6n;

export interface ReadOptions {
  /** Tightens the budget of the keys' paths. */
  budgetMs?: number;
  /** Gives all keys one asOf. Without it, the keys of each table have one. */
  snapshot?: boolean;
}

export interface RangeOptions extends Pick<ReadOptions, "budgetMs"> {
  /** The most rows of the page, from 1 to 1,000. The default is 100. */
  limit?: number;
  /** The nextCursor of the previous page. */
  cursor?: string | null;
  reverse?: boolean;
}

export interface WatchOptions extends Pick<ReadOptions, "budgetMs"> {
  keys?: readonly string[];
  prefixes?: readonly string[];
  /** Ends the watch with its reason, also while it waits. */
  signal?: AbortSignal;
}

export interface Transaction {
  sets?: Record<string, string | Buffer>;
  /** Applied after sets. */
  deletes?: readonly string[];
  /** Each key must have this version, or be absent for 0. */
  ifVersions?: Record<string, CommitIndex>;
  /** Shared by all retries. The default is random. */
  requestId?: string;
}

export function checkClusterId({ clusterId }: SessionState, description: Description): void {
  if (clusterId !== description.cluster_id) {
    throw new ForeignSessionError(`clusterId=${JSON.stringify(clusterId.slice(0, 80))}, expected "${description.cluster_id}"`);
  }
}

/**
 * One user's view: on each path its reads never go backwards, and they see its own commits.
 * Calls that overlap in time are not ordered.
 */
export class Session {
  constructor(
    private readonly connection: Connection,
    /** The one that the floors follow. */
    protected description: Description,
    protected readonly state: SessionState,
  ) {
    followDescription(state.floors, description);
  }

  /** Returns unsigned text, which Client.resumeSession and the other languages' clients accept. */
  encodeToken(): string {
    return encodeToken(this.state);
  }

  /** Returns the lowest as-of that the session accepts on path. */
  getFloor(path: string): CommitIndex {
    return exportIndex(findHighestIndex([this.state.floors.get(path), this.state.floors.get(allPaths)]));
  }

  /**
   * Makes later reads reflect a write to the tables of path at index, also in views on other paths.
   * index is another writer's commit index, or the floor of a SQL commit as the driver returns it.
   */
  raiseFloor(path: string, index: number | bigint | string): void {
    const floor = parseIndex(index);
    const tables = Object.values(this.connection.getKnownTables()).filter((table) => table.path === path);
    if (tables.length === 0) throw new InvalidError(`path=${JSON.stringify(path.slice(0, 80))} is unknown`);
    // A cache expands the write floor, because the description may lack a table of the path.
    for (const name of [...tables.flatMap((table) => table.affected_paths), writeFloorPrefix + pathWritePrefix + path]) this.#raisePathFloor(name, floor);
  }

  /** path comes from resolvedWith. A table may have left it if another call has followed a later description. */
  #raisePathFloor(path: string, index: bigint, resolvedWith = this.description): void {
    const hasMoved = resolvedWith.floor_names.paths_version !== this.description.floor_names.paths_version;
    raiseFloor(this.state.floors, hasMoved ? allPaths : path, index);
  }

  /** Reads key, or rejects with StaleError. */
  async get(key: string, options: ReadOptions = {}): Promise<Result> {
    const [result] = await this.getMany([key], options);
    if (result instanceof StaleError) throw result;
    return result;
  }

  /** Returns a Result, or the refusal, for each key in order. */
  async getMany(keys: readonly string[], { budgetMs, snapshot }: ReadOptions = {}): Promise<(Result | StaleError)[]> {
    if (keys.length === 0) return [];
    const commandArguments = [String(keys.length), ...keys];
    if (snapshot) commandArguments.push("SNAPSHOT");
    return await this.#callRead("FMGET", commandArguments, keys, budgetMs);
  }

  /**
   * Reads a page of the rows whose keys start with prefix, in byte order, or rejects with StaleError.
   * prefix must include a whole hash tag, or be the key of a group of a view with order_by.
   */
  async getRange(prefix: string, { limit, cursor, reverse, budgetMs }: RangeOptions = {}): Promise<Page> {
    const commandArguments = [prefix];
    if (limit !== undefined) commandArguments.push("LIMIT", String(limit));
    if (cursor) commandArguments.push("CURSOR", cursor);
    if (reverse) commandArguments.push("REVERSE");
    const [result] = await this.#callRead("FRANGE", commandArguments, [prefix], budgetMs);
    if (result instanceof StaleError) throw result;
    return decodePage(result);
  }

  /**
   * Yields the current rows of keys and prefixes, and then their state after each change and about once a second.
   * When the last State passes its budget by this process's clock, it yields a degraded one if the policy allows, and
   * otherwise a StaleError, and goes on. It rejects with InvalidError, UnauthorizedError or ForeignSessionError.
   * Leaving the loop ends it.
   */
  async *watch({ keys = [], prefixes = [], budgetMs, signal }: WatchOptions): AsyncGenerator<State | StaleError, void> {
    const { http } = this.connection;
    if (!http) {
      throw new InvalidError('a watch needs the option http of the Client, such as { urls: ["http://HOST:7002"] }');
    }
    const targets = [...keys, ...prefixes];
    let loaded = await this.#loadDescription(targets, replyTimeoutMs, signal);
    if (!loaded) yield createDescribeTimeoutError(replyTimeoutMs);
    while (!loaded) loaded = await this.#loadDescription(targets, callTimeoutMs, signal);
    const description = loaded;
    const paths = new Set(targets.map((target) => getTable(description, target).path));
    const query = new URLSearchParams(budgetMs === undefined ? {} : { budget_ms: String(budgetMs) });
    keys.forEach((key) => query.append("key", key));
    prefixes.forEach((prefix) => query.append("prefix", prefix));
    // Any written table can have become an input of a target since the description.
    const floors = [...this.state.floors]
      .filter(([name]) => paths.has(name) || name === allPaths || name.startsWith(writeFloorPrefix));
    const watch = new Watch(
      http, description.cluster_id, query.toString(), findHighestIndex(floors.map(([, index]) => index)),
      description.max_drift,
    );
    yield* watch.iterateItems(
      (asOf) => paths.forEach((path) => this.#raisePathFloor(path, BigInt(asOf), description)),
      signal,
    );
  }

  async #callRead(
    name: string,
    commandArguments: string[],
    keys: readonly string[],
    budgetMs: number | undefined,
  ): Promise<(Result | StaleError)[]> {
    let description = this.description;
    let tables = this.connection.findTables(description, keys);
    let timeoutMs = callTimeoutMs;
    if (!tables) {
      const deadline = performance.now() + callTimeoutMs;
      const loaded = await this.#loadDescription(keys, callTimeoutMs);
      if (!loaded) return keys.map(() => createDescribeTimeoutError(callTimeoutMs));
      [description, timeoutMs] = [loaded, deadline - performance.now()];
      tables = keys.map((key) => getTable(description, key));
    }
    commandArguments.push("PACKED");
    if (description.accepts_with_clock) commandArguments.push("WITHCLOCK");
    const paths = this.#addFloorOptions(commandArguments, description, tables);
    if (budgetMs !== undefined) commandArguments.push("BUDGET", String(budgetMs));
    const sentAtMs = performance.now();
    const measureMs = startStopwatch();
    const { tracer } = this.connection;
    if (!tracer) {
      const reply = await this.#sendRead(name, keys[0], commandArguments, timeoutMs, measureMs);
      return this.#finishRead(description, keys, tables, paths, reply, sentAtMs, measureMs);
    }
    const checkAges = await traceRead(tracer, name, paths, keys.length, async () => {
      const reply = await this.#sendRead(name, keys[0], commandArguments, timeoutMs, measureMs);
      return () => this.#finishRead(description, keys, tables, paths, reply, sentAtMs, measureMs);
    });
    return checkAges();
  }

  /** Resolves to undefined after timeoutMs. */
  async #sendRead(
    name: string, firstKey: string, commandArguments: string[], timeoutMs: number, measureMs: () => number,
  ): Promise<ReadReply | undefined> {
    const call = this.connection.callRead(name, firstKey, commandArguments) as Promise<ReadReply>;
    const reply = await waitWithTimeout(call, timeoutMs, translateError);
    if (reply && measureMs() > lateReplyMs) {
      // Only a pause of the process lets a reply pass the timeout. After a failure, #finishRead refuses the reply.
      const remainingMs = timeoutMs - measureMs();
      await this.connection.confirmLimits(remainingMs > 0 ? remainingMs : lateReplyMs).catch(() => undefined);
    }
    return reply;
  }

  /** Raises the floors, and makes the last check of the ages. It can be repeated. */
  #finishRead(
    description: Description,
    keys: readonly string[],
    tables: Table[],
    paths: string[],
    reply: ReadReply | undefined,
    sentAtMs: number,
    measureMs: () => number,
  ): (Result | StaleError)[] {
    if (!reply) {
      return keys.map((key) =>
        new StaleError(`key=${JSON.stringify(key)}: no reply within timeoutMs=${callTimeoutMs}`, "deadline_exceeded"));
    }
    const labels = findLabels(keys, reply);
    if (!labels) return listShedResults(keys, reply);
    for (const path of paths) {
      let highest = 0;
      for (let i = 0; i < tables.length; i++) {
        const asOf = tables[i].path === path ? readAsOf(labels, i) : 0;
        if (asOf > highest) highest = asOf;
      }
      this.#raisePathFloor(path, BigInt(highest), description);
    }
    const reading = findClockReading(labels, keys.length);
    const freezes = reading &&
      this.connection.clockMonitor.observeReading(reading.clockId, reading.clockMs, sentAtMs, description.max_drift);
    const elapsedMs = Math.ceil(measureMs() / (1 - description.max_drift));
    const current = elapsedMs > limitsLeaseMs ? this.connection.getCurrentTables() : undefined;
    return keys.map((key, i) => {
      const lostMs = reading && freezes?.length ? sumFreezesMs(labels, i, freezes, reading.clockMs - elapsedMs) : 0;
      let table = current && (current.get(getTableName(key)) ?? null);
      // The row of a late reply can be from the view's earlier definition.
      if (table && table.definition !== getTable(description, key).definition) table = null;
      return checkAge(key, reply[i] as Buffer | null, labels, i, elapsedMs + lostMs, table);
    });
  }

  /**
   * Applies a transaction atomically, and returns the commit index once it is saved. However it settles, the
   * transaction cannot be ordered after a commit that starts afterwards.
   */
  async commit({ sets = {}, deletes = [], ifVersions = {}, requestId }: Transaction): Promise<CommitIndex> {
    for (const [name, entries] of Object.entries({ sets, ifVersions })) {
      // Object.entries finds none in a Map.
      if (Symbol.iterator in entries) throw new InvalidError(`${name} is iterable, expected a plain object`);
    }
    for (const [key, value] of Object.entries(sets)) {
      // ioredis would store any other value as its String().
      if (typeof value !== "string" && !Buffer.isBuffer(value)) {
        throw new InvalidError(`the value of key=${JSON.stringify(key)} has type=${typeof value}, expected a string or a Buffer`);
      }
      if (typeof value === "string") checkText("value", value);
    }
    for (const [key, version] of Object.entries(ifVersions)) {
      if (typeof version === "number" && version > Number.MAX_SAFE_INTEGER) {
        throw new InvalidError(`the version of key=${JSON.stringify(key)} is a number from 2^53, which may have been rounded; expected a bigint`);
      }
    }
    checkText("requestId", requestId ?? "");
    const [writtenKeys, guardedKeys] = [[...Object.keys(sets), ...deletes], Object.keys(ifVersions)];
    const commit = new Commit(this.connection, requestId);
    return commit.guardOutcome(async () => {
      const description = await commit.waitForDescription((timeoutMs) => this.#loadDescription([...writtenKeys, ...guardedKeys], timeoutMs));
      const listPaths = (keys: string[]): string[] =>
        keys.flatMap((key) => [...getTable(description, key).affected_paths, writeFloorPrefix + getTableName(key)]);
      const [writtenPaths, guardedPaths] = [listPaths(writtenKeys), listPaths(guardedKeys)];
      try {
        const index = await commit.sendOperations(description, [
          ...Object.entries(ifVersions).flatMap(([key, version]) => ["IFVERSION", key, String(version)]),
          ...Object.entries(sets).flatMap((write) => ["SET", ...write]),
          ...deletes.flatMap((key) => ["DEL", key]),
        ]);
        await this.#invalidateIfLost(index);
        writtenPaths.forEach((path) => this.#raisePathFloor(path, index, description));
        return exportIndex(index);
      } catch (error) {
        if (error instanceof ConflictError) {
          const index = parseIndex(error.asOf);
          await this.#invalidateIfLost(index);
          guardedPaths.forEach((path) => this.#raisePathFloor(path, index, description));
        }
        throw error;
      }
    });
  }

  /** Replaces a floor that an epoch has lost, and that a raise to index would hide, by one that every cache refuses. */
  async #invalidateIfLost(index: bigint): Promise<void> {
    if (index < minEpochStart) return;
    const earlierFloors = [...this.state.floors]
      .filter(([name, floor]) => !name.startsWith(assignmentPrefix) && floor > 0n && floor + minEpochJump <= index);
    if (earlierFloors.length === 0) return;
    for (const [after, before] of await this.connection.loadEpochGaps(index)) {
      if (earlierFloors.some(([, floor]) => BigInt(after) < floor && floor < BigInt(before))) {
        raiseFloor(this.state.floors, allPaths, indexLimit - 1n);
      }
    }
  }

  /** Returns the paths of tables. */
  #addFloorOptions(commandArguments: string[], description: Description, tables: Table[]): string[] {
    commandArguments.push("PATHS", String(description.floor_names.paths_version));
    const { floors } = this.state;
    const commonFloor = floors.get(allPaths) ?? 0n;
    const paths: string[] = [];
    let lowestFloor = indexLimit;
    for (const { path } of tables) {
      if (paths.includes(path)) continue;
      const pathFloor = floors.get(path) ?? 0n;
      const floor = pathFloor > commonFloor ? pathFloor : commonFloor;
      if (floor < lowestFloor) lowestFloor = floor;
      paths.push(path);
      commandArguments.push("FLOOR", path, String(exportIndex(floor)));
    }
    // The cache derives floors from these, because any table can have moved or become a view since the description.
    // Every key already has lowestFloor.
    floors.forEach((index, name) => {
      if (index > lowestFloor && name.startsWith(writeFloorPrefix)) {
        commandArguments.push("WROTE", name.slice(writeFloorPrefix.length), String(index));
      }
    });
    return paths;
  }

  /** Resolves to undefined after timeoutMs. */
  async #loadDescription(keys: readonly string[], timeoutMs: number, signal?: AbortSignal): Promise<Description | undefined> {
    const description = await this.connection.loadDescription(keys, timeoutMs, signal);
    if (!description) return undefined;
    checkClusterId(this.state, description);
    followDescription(this.state.floors, (this.description = description));
    return description;
  }
}

/** A Session that the cookies of a browser carry. Get one from Client.resumeCookies. */
export class CookieSession extends Session {
  constructor(
    connection: Connection,
    description: Description,
    private readonly codec: CookieCodec,
  ) {
    super(connection, description, { clusterId: description.cluster_id, floors: codec.decodeFloors() });
  }

  /** Returns the values of the response's Set-Cookie headers. They cover the reads and commits so far. */
  listCookieHeaders(): string[] {
    followDescription(this.state.floors, this.description);
    return this.codec.listHeaders(this.description, this.state.floors);
  }
}
