import { Commit } from "./commit.js";
import { checkText, getTable, getTableName, startStopwatch, waitWithTimeout, type Connection, type Description } from "./connection.js";
import type { CookieCodec } from "./cookies.js";
import { ConflictError, ForeignSessionError, InvalidError, StaleError, type RefusalCode } from "./errors.js";
import { allPaths, followDescription, pathWritePrefix, raiseFloor, writeFloorPrefix } from "./floors.js";
import { exportIndex, findHighestIndex, parseIndex, type CommitIndex, type IndexReply } from "./indexes.js";
import { encodeToken, type SessionState } from "./token.js";

// Ends a read that ioredis has lost. It is long enough to leave reconnections to ioredis.
const readTimeoutMs = 30_000;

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

export interface ReadOptions {
  /** Tightens the budget of the keys' paths. */
  budgetMs?: number;
  /** Gives all keys one asOf. Without it, the keys of each table have one. */
  snapshot?: boolean;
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

type Reply = [status: Buffer, value: Buffer | null, ...integers: IndexReply[]];

export function checkClusterId({ clusterId }: SessionState, description: Description): void {
  if (clusterId !== description.cluster_id) {
    throw new ForeignSessionError(`clusterId=${JSON.stringify(clusterId.slice(0, 80))}, expected "${description.cluster_id}"`);
  }
}

function checkAge(key: string, [status, value, ...integers]: Reply, elapsedMs: number): Result | StaleError {
  if (String(status) === "refused") {
    return new StaleError(`key=${JSON.stringify(key)}: ${String(value)}`, String(value).split(" ", 1)[0] as RefusalCode);
  }
  const [version, asOf] = integers.slice(0, 2).map((index) => exportIndex(parseIndex(index)));
  const [reportedAgeMs, ttlMs, maxStaleMs] = integers.slice(2).map(Number);
  const ageMs = reportedAgeMs + elapsedMs;
  const isFresh = String(status) === "fresh" && elapsedMs <= ttlMs;
  if (!isFresh && ageMs > maxStaleMs) {
    const message = `key=${JSON.stringify(key)}: the answer expired in transit: ageMs=${ageMs} roundTripMs=${elapsedMs}`;
    return new StaleError(message, "budget_exceeded");
  }
  return { value, version, asOf, ageMs, ttlMs: Math.max(0, ttlMs - elapsedMs), isDegraded: !isFresh };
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
    const description = await this.#loadDescription(keys);
    const tables = keys.map((key) => getTable(description, key));
    const paths = [...new Set(tables.map(({ path }) => path))];
    const floors = ["PATHS", description.floor_names.paths_version, ...paths.flatMap((path) => ["FLOOR", path, String(this.getFloor(path))])];
    floors.push(...this.#listWriteFloorOptions());
    // The description can be from a cache that lacks a change of max_stale_ms.
    const options = ["WITHMAXSTALE", "TEXTINDEXES", ...(budgetMs === undefined ? [] : ["BUDGET", budgetMs])];
    if (snapshot) options.push("SNAPSHOT");
    const measureMs = startStopwatch();
    const call = this.connection.callRead(keys, [...floors, ...options]) as Promise<Reply[]>;
    const replies = await waitWithTimeout(call, readTimeoutMs);
    if (!replies) return keys.map((key) => new StaleError(`key=${JSON.stringify(key)}: no reply within timeoutMs=${readTimeoutMs}`, "deadline_exceeded"));
    replies.forEach((reply, i) => this.#raisePathFloor(tables[i].path, parseIndex(reply[3]), description));
    const elapsedMs = Math.ceil(measureMs() / (1 - description.max_drift));
    return replies.map((reply, i) => checkAge(keys[i], reply, elapsedMs));
  }

  /**
   * Applies a transaction atomically, and returns the commit index once it is saved. However it settles, the
   * transaction cannot be ordered after a commit that starts afterwards.
   */
  async commit({ sets = {}, deletes = [], ifVersions = {}, requestId }: Transaction): Promise<CommitIndex> {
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
      const description = await commit.waitForDescription(this.#loadDescription([...writtenKeys, ...guardedKeys]));
      const listPaths = (keys: string[]): string[] =>
        keys.flatMap((key) => [...getTable(description, key).affected_paths, writeFloorPrefix + getTableName(key)]);
      const [writtenPaths, guardedPaths] = [listPaths(writtenKeys), listPaths(guardedKeys)];
      try {
        const index = await commit.sendOperations(description, [
          ...Object.entries(ifVersions).flatMap(([key, version]) => ["IFVERSION", key, String(version)]),
          ...Object.entries(sets).flatMap((write) => ["SET", ...write]),
          ...deletes.flatMap((key) => ["DEL", key]),
        ]);
        writtenPaths.forEach((path) => this.#raisePathFloor(path, index, description));
        return exportIndex(index);
      } catch (error) {
        if (error instanceof ConflictError) {
          const index = parseIndex(error.asOf);
          guardedPaths.forEach((path) => this.#raisePathFloor(path, index, description));
        }
        throw error;
      }
    });
  }

  /** Lets the cache derive floors, because any table can have moved or become a view since the description. */
  #listWriteFloorOptions(): string[] {
    return [...this.state.floors]
      .filter(([name]) => name.startsWith(writeFloorPrefix))
      .flatMap(([name, index]) => ["WROTE", name.slice(writeFloorPrefix.length), String(index)]);
  }

  async #loadDescription(keys: readonly string[]): Promise<Description> {
    const description = await this.connection.loadDescription(keys);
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
